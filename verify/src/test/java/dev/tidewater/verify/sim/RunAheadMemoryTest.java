package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Service;
import dev.tidewater.api.ServiceException;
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
import dev.tidewater.verify.sim.world.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The budget's arithmetic has a test of its own. This shows that a worker charges its calls to it, and obeys it. */
class RunAheadMemoryTest {
    private static final ValueSpec<byte[]> VALUE = new ValueSpec<>("value", Codecs.BYTES);

    /** With the usual cache, calls that run ahead may hold 16 MiB, and one range's a quarter of that. */
    private static final long SHARE_BYTES = 4 << 20;

    /** Begins the keys whose calls hold no state. */
    private static final String IDLER = "idler";

    private static final int VALUE_BYTES = 500_000;
    private static final int CALLS_IN_A_SHARE = (int) Math.ceilDiv(SHARE_BYTES, VALUE_BYTES);

    private final World world = World.create(new Dice(1).fork());
    private final Set<String> started = new HashSet<>();
    private Cluster cluster;
    private Operator operator;
    private boolean headMayEnd;
    private int sent;

    @Test
    void callsBehindOneThatWaitsStopAtTheirShareOfMemoryAndGoOnWhenItEnds() {
        start(Settings.DEFAULTS);
        runAShareAhead();
    }

    /** A charge that outlived its call would leave every answer right, and the range unable to run ahead. */
    @Test
    void callsThatHaveEndedGiveBackWhatTheyAndTheirKeysHeld() {
        start(Settings.DEFAULTS);
        String padding = "-".repeat(10_000);
        for (long keyBytes = 0; keyBytes < 2 * SHARE_BYTES; keyBytes += 50L * padding.length()) {
            headMayEnd = false;
            send("head");
            IntStream.range(0, 50).forEach(_ -> send(IDLER + sent++ + padding));
            world.timeline().runFor(Timeline.SECONDS / 2);
            headMayEnd = true;
            world.timeline().runFor(Timeline.SECONDS / 2);
        }

        runAShareAhead();
        runAShareAhead();
    }

    /** A cache that they filled would hold every range of the worker to one commit for each flush. */
    @Test
    void theKeysOfCallsBehindOneThatWaitsLeaveRoomInTheCache() {
        int cacheBytes = 100_000;
        Settings usual = Settings.DEFAULTS;
        start(Sizes.settings(usual.commitBytes(), cacheBytes, usual.snapshotJournalBytes()));
        send("head");
        IntStream.range(0, 3000).forEach(n -> send(IDLER + n));

        world.timeline().runFor(5 * Timeline.SECONDS);
        assertThat(operator.status().orElseThrow().workers())
                .allSatisfy(worker -> assertThat(worker.counters().cacheBytes()).isLessThan(cacheBytes));
    }

    private void runAShareAhead() {
        started.clear();
        headMayEnd = false;
        int events = CALLS_IN_A_SHARE + 20;
        send("head");
        IntStream.range(0, events).forEach(_ -> send("k" + sent++));

        world.timeline().runFor(Timeline.SECONDS);
        assertThat(started.size()).isBetween(CALLS_IN_A_SHARE - 1, CALLS_IN_A_SHARE);

        headMayEnd = true;
        world.timeline().runUntil(() -> started.size() == events, 30 * Timeline.SECONDS);
        assertThat(started.size()).isEqualTo(events);
        world.timeline().runFor(Timeline.SECONDS);
    }

    private void start(Settings settings) {
        Trace.silence();
        Scenario scenario = Scenario.ofFleet(1, settings);
        cluster = new Cluster(world, scenario, _ -> job());
        operator = new Operator(world, scenario, cluster, Optional::empty);
        cluster.start();
        operator.watch();
        world.timeline().runFor(5 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(1), _ -> {});
        world.timeline().runFor(10 * Timeline.SECONDS);
    }

    private void send(String key) {
        byte[] bytes = Codecs.STRING.encode(key);
        cluster.kafka()
                .partitions("in")
                .getFirst()
                .produce(
                        List.of(new Entry(bytes, bytes, List.of())),
                        world.timeline().wallMillis(),
                        0);
    }

    private Job job() {
        Service<String, Boolean> gate =
                Service.<String, Boolean>of("gate", _ -> headMayEnd).withTimeout(Duration.ofMillis(50));
        return Job.reading("in", Codecs.STRING, Codecs.STRING).keeping(VALUE).process((key, _, context) -> {
            if (key.startsWith(IDLER)) {
                return;
            }
            if (!key.equals("head")) {
                started.add(key);
                context.state(VALUE).set(new byte[VALUE_BYTES]);
                return;
            }
            while (true) {
                try {
                    if (context.call(gate, key)) {
                        return;
                    }
                } catch (ServiceException _) {
                    // It asks again.
                }
            }
        });
    }
}
