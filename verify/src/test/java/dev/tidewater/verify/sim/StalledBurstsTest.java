package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One worker gets bursts of large results for three stalled partitions. */
class StalledBurstsTest {
    private static final Output<String, byte[]> RESULTS = Output.appends("results", Codecs.STRING, Codecs.BYTES);
    private static final int HEALTHY = 3;

    private final Scenario scenario = Scenario.ofFleet(HEALTHY + 1, Settings.DEFAULTS);
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(
            world,
            scenario,
            _ -> Job.reading("sizes", Codecs.STRING, Codecs.INT)
                    .writing(RESULTS)
                    .process((key, size, context) -> context.emit(RESULTS, key, new byte[size])));

    @Test
    void aRangeThatWritesOnlyToTheFourthGoesOn() {
        Trace.silence();
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(1);
        world.timeline().runFor(10 * SECONDS);
        new Operator(world, scenario, cluster, Optional::empty).client().command(new Command.Rescale(1), _ -> {});
        world.timeline().runFor(2 * SECONDS);
        for (int partition = 0; partition < HEALTHY; partition++) {
            cluster.kafka().stalls().fail(new Partition(RESULTS.topic(), partition));
            send(partition, 200, 100_000);
            world.timeline().runFor(SECONDS);
        }

        send(HEALTHY, 30, 10);
        world.timeline().runFor(2 * SECONDS);

        assertThat(cluster.kafka().partitions(RESULTS.topic()).get(HEALTHY).writtenEnd())
                .isEqualTo(30);
    }

    private void send(int partition, int events, int resultBytes) {
        String key = Stream.iterate("k", last -> last + "k")
                .filter(each -> scenario.partitionOf(each) == partition)
                .findFirst()
                .orElseThrow();
        Entry event = new Entry(Codecs.STRING.encode(key), Codecs.INT.encode(resultBytes), Collections.emptyList());
        cluster.kafka()
                .partitions("sizes")
                .get(partition)
                .produce(Collections.nCopies(events, event), world.timeline().wallMillis(), 0);
    }
}
