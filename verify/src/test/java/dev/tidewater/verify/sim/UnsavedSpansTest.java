package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A new owner holds its inherited spans in memory until the store has them. The bytes that it has brought stand for its heap. */
class UnsavedSpansTest {
    private static final ValueSpec<byte[]> VALUE = new ValueSpec<>("value", Codecs.BYTES);
    private static final int VALUE_BYTES = 5_000;
    private static final int SNAPSHOT_BYTES = 2_000_000;
    private static final String CHECK = "check";
    private static final int EVENTS = 10_000;

    private final World world = World.create(new Dice(1).fork());
    private boolean storeIsFull;

    @Test
    void restartsWhileTheStoreIsFullDoNotPileUpSpansWithoutEnd() {
        Fleet fleet = new Fleet(1);

        for (int restart = 0; restart < 8; restart++) {
            fleet.killAllAndStartOne();
        }

        assertThat(fleet.broughtBytes()).isBetween(2L * SNAPSHOT_BYTES, 6L * SNAPSHOT_BYTES);
        fleet.assertCatchesUpOnceTheStoreHasRoom();
    }

    @Test
    void aWorkerThatIsGivenTheRangesOfManyBringsOnlySomeOfTheirSpansAtATime() {
        Fleet fleet = new Fleet(8);

        fleet.killAllAndStartOne();

        assertThat(fleet.broughtBytes()).isBetween(1L, 5L * SNAPSHOT_BYTES);
        fleet.assertCatchesUpOnceTheStoreHasRoom();
    }

    @Test
    void aRangeThatIsJoinedFromThoseOfManyWorkersBringsOnlySomeOfTheirSpansAtATime() {
        Fleet fleet = new Fleet(12, true);
        long before = fleet.broughtBytes();
        fleet.operator.client().command(new Command.Merge(Optional.of(0L)), _ -> {});
        runSeconds(30);

        assertThat(fleet.broughtBytes() - before).isBetween(1L, 10L * SNAPSHOT_BYTES);
        fleet.assertCatchesUpOnceTheStoreHasRoom();
        fleet.assertEveryKeyHasItsValue();
    }

    @Test
    void aJoinedRangeThatMovesOnBeforeItHasSavedItsSpansLosesNothing() {
        Fleet fleet = new Fleet(12, true);
        fleet.operator.client().command(new Command.Merge(Optional.of(0L)), _ -> {});
        runSeconds(15);
        fleet.operator.client().command(new Command.Split(Optional.of("p0")), _ -> {});
        runSeconds(15);

        fleet.assertCatchesUpOnceTheStoreHasRoom();
        fleet.assertEveryKeyHasItsValue();
    }

    /** Its workers have stopped in a backlog, each with as many unsaved changes as it may have. */
    private final class Fleet {
        private final Cluster cluster;
        private final Operator operator;
        private final List<byte[]> keys = new ArrayList<>();
        private final Map<String, Integer> found = new HashMap<>();

        Fleet(int workers) {
            this(workers, false);
        }

        /** @param split whether all events are in the first partition, of which every worker has a part */
        Fleet(int workers, boolean split) {
            Trace.silence();
            Scenario scenario = Scenario.ofFleet(workers, Sizes.settings(50_000, 8_000_000, SNAPSHOT_BYTES));
            Job job = Job.reading("in", Codecs.STRING, Codecs.STRING)
                    .keeping(VALUE)
                    .process((key, value, context) -> {
                        if (value.equals(CHECK)) {
                            found.put(key, context.state(VALUE).orElse(new byte[0]).length);
                        } else {
                            context.state(VALUE).set(new byte[VALUE_BYTES]);
                        }
                    });
            cluster = new Cluster(world, scenario, _ -> job);
            operator = new Operator(world, scenario, cluster, Optional::empty);
            cluster.tap((machine, ports) -> machine.workerId() == null ? ports : withStoreThatFills(ports));
            cluster.start();
            operator.watch();
            runSeconds(5);
            operator.client().command(new Command.Rescale(workers), _ -> {});
            runSeconds(10);
            for (int parts = 1; split && parts < workers; parts++) {
                String widest = workers().stream()
                        .flatMap(worker -> worker.ranges().stream())
                        .map(RangeStatus::range)
                        .filter(range -> range.partition() == 0)
                        .max(Comparator.comparingLong(range -> range.slice().width()))
                        .orElseThrow()
                        .toString();
                operator.client().command(new Command.Split(Optional.of(widest)), _ -> {});
                runSeconds(5);
            }
            storeIsFull = true;
            for (int i = 0; i < (split ? workers : 1) * EVENTS; i++) {
                if (split && scenario.partitionOf("k" + i) != 0) {
                    continue;
                }
                byte[] key = Codecs.STRING.encode("k" + i);
                keys.add(key);
                cluster.kafka()
                        .partitions("in")
                        .get(scenario.partitionOf("k" + i))
                        .produce(
                                List.of(new Entry(key, key, List.of())),
                                world.timeline().wallMillis(),
                                0);
            }
            runSeconds(15);
        }

        void killAllAndStartOne() {
            cluster.workers().stream().filter(Machine::alive).forEach(Machine::kill);
            runSeconds(5);
            cluster.workers().stream().skip(1).forEach(Machine::retire);
            cluster.boot(cluster.workers().getFirst());
            runSeconds(15);
        }

        /** Only for a fleet whose keys are all in the first partition. */
        void assertEveryKeyHasItsValue() {
            for (byte[] key : keys) {
                cluster.kafka()
                        .partitions("in")
                        .getFirst()
                        .produce(
                                List.of(new Entry(key, Codecs.STRING.encode(CHECK), List.of())),
                                world.timeline().wallMillis(),
                                0);
            }
            runSeconds(30);
            assertThat(found).hasSameSizeAs(keys);
            assertThat(found.values()).containsOnly(VALUE_BYTES);
        }

        long broughtBytes() {
            return workers().stream()
                    .mapToLong(worker -> worker.counters().movedBytes())
                    .sum();
        }

        void assertCatchesUpOnceTheStoreHasRoom() {
            storeIsFull = false;
            runSeconds(90);
            assertThat(workers().stream().flatMap(worker -> worker.ranges().stream()))
                    .allMatch(range -> range.phase() == RangeStatus.Phase.SETTLED && range.lag() == 0)
                    .isNotEmpty();
        }

        private List<JobStatus.Worker> workers() {
            return operator.status().orElseThrow().workers();
        }
    }

    private Ports withStoreThatFills(Ports ports) {
        ObjectStore store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    if (storeIsFull && method.getName().equals("upload")) {
                        throw new IOException("No space left on device");
                    }
                    try {
                        return method.invoke(ports.store(), arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
        return ports.withStore(store);
    }

    private void runSeconds(int seconds) {
        world.timeline().runFor(seconds * Timeline.SECONDS);
    }
}
