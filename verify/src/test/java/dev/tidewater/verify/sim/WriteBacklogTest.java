package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** One range whose backlog writes far more than its worker's cache can hold, so that flushes set its pace. */
class WriteBacklogTest {
    private static final ValueSpec<byte[]> VALUE = new ValueSpec<>("value", Codecs.BYTES);
    private static final int VALUE_BYTES = 5_000;
    private static final int COMMIT_BYTES = 50_000;
    private static final int CACHE_BYTES = 100_000;
    private static final int EVENTS = 8_000;

    private final World world = World.create(new Dice(1).fork());
    private int calls;
    private long mostCacheBytes;

    @Test
    void aRangeThatWaitsForFlushesOverlapsThemAndStaysWithinItsMemory() {
        Trace.silence();
        Scenario scenario = Scenario.ofFleet(1, settings());
        Cluster cluster = new Cluster(world, scenario, _ -> job());
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        cluster.start();
        operator.watch();
        world.timeline().runFor(5 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(1), _ -> {});
        world.timeline().runFor(10 * Timeline.SECONDS);

        long startNanos = world.timeline().now();
        for (int i = 0; i < EVENTS; i++) {
            byte[] key = Codecs.STRING.encode("k" + i);
            cluster.kafka()
                    .partitions("in")
                    .getFirst()
                    .produce(
                            List.of(new Entry(key, key, List.of())),
                            world.timeline().wallMillis(),
                            0);
        }
        while (calls < EVENTS && world.timeline().now() - startNanos < 60 * Timeline.SECONDS) {
            world.timeline().runFor(10 * Timeline.MILLIS);
            operator.status()
                    .orElseThrow()
                    .workers()
                    .forEach(worker -> mostCacheBytes =
                            Math.max(mostCacheBytes, worker.counters().cacheBytes()));
        }

        // With one flush at a time it takes about 14 s.
        assertThat(world.timeline().now() - startNanos).isLessThan(11 * Timeline.SECONDS);
        assertThat(mostCacheBytes).isBetween((long) CACHE_BYTES, 2L * CACHE_BYTES + 2L * COMMIT_BYTES);
    }

    @Test
    void aFullCacheDoesNotWaitForTheStore() {
        Trace.silence();
        Scenario scenario = Scenario.ofFleet(1, settings());
        Cluster cluster = new Cluster(world, scenario, _ -> job());
        Operator operator = new Operator(world, scenario, cluster, Optional::empty);
        cluster.start();
        world.timeline().runFor(5 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(1), _ -> {});
        world.timeline().runFor(10 * Timeline.SECONDS);
        cluster.workers().forEach(worker -> world.weather().cut(Set.of(worker.host()), Set.of(Weather.STORE)));

        int events = 10 * CACHE_BYTES / VALUE_BYTES;
        for (int i = 0; i < events; i++) {
            byte[] key = Codecs.STRING.encode("k" + i);
            cluster.kafka()
                    .partitions("in")
                    .getFirst()
                    .produce(
                            List.of(new Entry(key, key, List.of())),
                            world.timeline().wallMillis(),
                            0);
        }
        world.timeline().runFor(2 * Timeline.SECONDS);

        assertThat(cluster.store().runs()).isEmpty();
        assertThat(calls).isEqualTo(events);
    }

    private Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING).keeping(VALUE).process((_, _, context) -> {
            calls++;
            context.state(VALUE).set(new byte[VALUE_BYTES]);
        });
    }

    private static Settings settings() {
        Settings usual = Settings.DEFAULTS;
        return Sizes.settings(COMMIT_BYTES, CACHE_BYTES, usual.snapshotJournalBytes());
    }
}
