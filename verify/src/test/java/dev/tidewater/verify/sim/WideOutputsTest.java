package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Trace;
import java.lang.reflect.Proxy;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/** What a controller keeps for each output partition of each fenced term grows with the square of the job. */
class WideOutputsTest extends StagedCounts {
    private static final int WORKERS = 12;
    private static final int PARTITIONS = 1_000;

    private long searches;

    @Test
    void aFleetThatRestartsWhileItsOutputIsOfflineDoesNotFillTheControlLog() {
        IntSummaryStatistics recordBytes = new IntSummaryStatistics();
        cluster.kafka().observe((partition, _, record) -> {
            if (partition.topic().equals(Cluster.TOPICS.control())) {
                recordBytes.accept(record.value().length);
            }
        });
        startFleet();

        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        restart(cluster.workers());
        pass(12);
        assertThat(operator.status().orElseThrow().workers())
                .hasSize(WORKERS)
                .allMatch(worker -> worker.term().number() > WORKERS);
        // A leader restates when a stranger trims its log.
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(5);
        bringBack.run();
        pass(15);

        assertThat(recordBytes.getMax()).isLessThan(300_000);
        assertThat(problems()).isEmpty();
    }

    @Test
    void anOfflineOutputIsNotAskedAgainAndAgainForEveryFencedTerm() {
        cluster.tap((_, ports) -> countingSearches(ports));
        startFleet();
        cluster.workers().forEach(Machine::kill);
        cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        Runnable bringBack = cluster.kafka().takeOffline(COUNTS.topic());
        cluster.workers().forEach(cluster::boot);
        pass(8);

        searches = 0;
        pass(2);
        long perSecond = searches / 2;
        bringBack.run();
        pass(8);

        assertThat(perSecond).isBetween(1L, 3L * PARTITIONS);
        assertThat(problems()).isEmpty();
    }

    private Ports countingSearches(Ports ports) {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, arguments) -> {
                    searches += method.getName().equals("traceProducer") ? 1 : 0;
                    return method.invoke(ports.log(), arguments);
                });
        return new Ports(
                ports.loop(),
                log,
                ports.network(),
                ports.tasks(),
                ports.disk(),
                ports.store(),
                ports.random(),
                ports.witness());
    }

    private void startFleet() {
        Trace.silence();
        cluster.kafka().grow(INPUT, WORKERS);
        cluster.kafka().grow(COUNTS.topic(), PARTITIONS);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(WORKERS);
        operator.watch();
        pass(5);
        operator.client().command(new Command.Rescale(WORKERS), _ -> {});
        pass(5);
        assertThat(problems()).isEmpty();
    }
}
