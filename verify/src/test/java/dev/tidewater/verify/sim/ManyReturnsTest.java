package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Weather;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that are lost for a while and come back with their disks get exactly what they had, also where they share files with a neighbour. */
class ManyReturnsTest extends StagedFleet {
    private static final int PARTITIONS = 8;
    private static final int WORKERS = 6;
    private static final int KEYS = 3000;

    /** A partition's 6 kB then count as much state, and take half a minute to copy. */
    private static final Settings SMALL = Sizes.transferring(
            200, Sizes.settings(Settings.DEFAULTS.commitBytes(), Settings.DEFAULTS.cacheBytes(), 1024));

    private Map<Range, String> atFirst = Map.of();

    ManyReturnsTest() {
        super(PARTITIONS, SMALL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void aThirdOfTheWorkersAndBrokersAreAwayForTwentySeconds(int spares) {
        startWithSharedFiles(spares);
        List<Machine> lost = ownersOfParts().subList(0, WORKERS / 3);
        Runnable brokerReturns = cluster.kafka().broker(0).lose();
        lost.forEach(Machine::kill);
        pass(20);
        brokerReturns.run();
        for (Machine worker : lost) {
            cluster.boot(worker);
            pass(2);
        }
        pass(5);
        takeLongestWaitMillis();
        pass(1);

        assertThat(takeLongestWaitMillis())
                .as("ten seconds after Kafka's return")
                .isLessThan(1_000);
        assertAllAreHome();
    }

    @Test
    void oneWorkerComesBackAndCannotReachKafkaAtFirst() {
        startWithSharedFiles(0);
        Machine worker = ownersOfParts().getFirst();
        worker.kill();
        pass(4);
        Runnable mend = world.weather().cut(Set.of(worker.host()), Set.of(Weather.KAFKA));
        cluster.boot(worker);
        pass(12);
        mend.run();
        pass(8);

        assertAllAreHome();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldOwnerThatComesBackInMidMoveDoesNotGetWhatItHadGivenAway(boolean mayHaveGained) {
        startWithSharedFiles(1);
        Map<Range, String> beforeTheGrow = atFirst;
        growByOne();
        pass(2);
        atFirst = owners();
        Machine source = activeWorkers().stream()
                .filter(worker -> partitionsMovedSince(beforeTheGrow).containsKey(worker.workerId()))
                .filter(worker -> mayHaveGained || !hasGained(worker, beforeTheGrow))
                .findFirst()
                .orElseThrow();
        source.kill();
        pass(3);
        cluster.boot(source);
        pass(5);

        assertThat(hasGained(source, beforeTheGrow)).isEqualTo(mayHaveGained);
        assertAllAreHome();
    }

    @Test
    void aWorkerThatWasStoppedInOrderGetsWhatItHandedOver() {
        startWithSharedFiles(0);
        Machine worker = ownersOfParts().getFirst();
        worker.terminate(Duration.ofSeconds(8), _ -> {});
        world.timeline().runUntil(() -> !worker.alive(), 30 * SECONDS);
        pass(2);
        assertThat(owners()).doesNotContainValue(worker.workerId());
        cluster.boot(worker);
        pass(10);

        assertAllAreHome();
    }

    @Test
    void aWholeRestartLeavesAnUnevenJobAsItWas() {
        startWithSharedFiles(0);
        atFirst.keySet().stream()
                .filter(range -> range.equals(Range.whole(range.partition())))
                .sorted()
                .limit(1)
                .forEach(range -> order(new Command.Split(Optional.of(range.toString()))));
        awaitLanding();
        atFirst = owners();
        cluster.machines().forEach(Machine::kill);
        cluster.machines().forEach(cluster::boot);
        pass(20);

        assertThat(status().plan().reason()).endsWith("workers are here");
        assertAllAreHome();
    }

    /** The files are written before any partition is cut. */
    private void startWithSharedFiles(int spares) {
        roundNanos = 6 * SECONDS;
        startUnderLoad(4, WORKERS - 4 + spares, KEYS);
        IntStream.range(0, KEYS).forEach(key -> quietKeys.add("k" + key));
        roundNanos = 900 * MILLIS;
        order(new Command.Rescale(WORKERS));
        awaitLanding();
        pass(12);
        IntStream.range(0, 40).forEach(key -> quietKeys.remove("k" + key));
        pass(2);
        atFirst = owners();
    }

    private void awaitLanding() {
        pass(5);
        world.timeline()
                .runUntil(
                        () -> status().ranges().stream().allMatch(range -> range.phase() == RangeStatus.Phase.SETTLED),
                        300 * SECONDS);
    }

    private List<Machine> ownersOfParts() {
        return activeWorkers().stream()
                .filter(worker -> atFirst.entrySet().stream()
                        .anyMatch(owned -> owned.getValue().equals(worker.workerId())
                                && !owned.getKey()
                                        .equals(Range.whole(owned.getKey().partition()))))
                .toList();
    }

    /** A grow may also shift keys between old workers. Those are not on their new owner's disk yet, so that is not their home. */
    private boolean hasGained(Machine worker, Map<Range, String> earlier) {
        String id = worker.workerId();
        return atFirst.entrySet().stream()
                .filter(now -> now.getValue().equals(id))
                .anyMatch(now -> earlier.entrySet().stream()
                        .anyMatch(was -> was.getKey().overlaps(now.getKey())
                                && !was.getValue().equals(id)));
    }

    private void assertAllAreHome() {
        assertThat(partitionsMovedSince(atFirst))
                .as("after the plan %s, from %s to %s", status().plan(), atFirst, owners())
                .isEmpty();
        assertEveryEventIsAnswered();
    }
}
