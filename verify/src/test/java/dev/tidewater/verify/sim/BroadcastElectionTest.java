package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Machine;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** A worker loads a broadcast table, and another replica takes the lead after its first read. Each replica is compacted by itself. */
class BroadcastElectionTest extends StagedPrices {
    private boolean hasElected;

    BroadcastElectionTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get(key)))));
    }

    @Test
    void aDeletedRowDoesNotStayIfTheNewLeaderHasLostItsTombstone() {
        price("withdrawn", "7");
        for (int filler = 0; filler < 8; filler++) {
            price("filler" + filler, "0".repeat(100_000));
        }
        write(ROWS, "withdrawn", null, 0);
        price("last", "2");
        pass(30);
        cluster.tap((machine, ports) -> ports.withLog(electingAfterTheFirstRead(machine, ports.log())));
        restart(cluster.workers());
        pass(30);
        use("withdrawn");
        use("last");
        pass(10);

        assertThat(hasElected).isTrue();
        assertHealthyWith(0L, 2L);
    }

    private Log electingAfterTheFirstRead(Machine machine, Log log) {
        return (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, args) -> {
                    if (!hasElected
                            && cluster.workers().contains(machine)
                            && method.getName().equals("read")
                            && ((Partition) args[0]).topic().equals(ROWS)
                            && (long) args[1] > 0) {
                        hasElected = true;
                        only(ROWS).electCleanedReplica(Long.MAX_VALUE);
                    }
                    return method.invoke(log, args);
                });
    }
}
