package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When state takes minutes to move, a plan needs evidence in proportion, and touches only the workers that it is about. */
class PassingBacklogTest extends StagedFleet {
    private static final int WORKERS = 8;

    /** So many that none is hot in a burst. A hot key is cheap to move. */
    private static final int KEYS = 100 * WORKERS;

    /** The planner counts a partition as 64 KiB at least, so it expects each worker's one partition to take a minute. */
    private static final int BYTES_PER_SECOND = 1100;

    private Map<Range, String> atFirst = Map.of();
    private long firstPlan;

    PassingBacklogTest() {
        super(WORKERS, Sizes.transferring(BYTES_PER_SECOND));
    }

    @BeforeEach
    void start() {
        cluster.operate(
                new Scaling(false, Optional.empty(), Optional.empty(), true, Duration.ofMinutes(1)), Duration.ZERO);
        roundNanos = SECONDS;
        startUnderLoad(WORKERS, 1, KEYS);
        eventNanos = 3 * MILLIS;
        pass(12);
        atFirst = owners();
        firstPlan = status().plan().number();
    }

    @Test
    void burstsThatBeginSecondsApartMoveNothing() {
        for (int partition = 0; partition < 3; partition++) {
            eventsPerRound.put(partition, 6);
            pass(4);
        }
        assertThat(takeLongestWaitMillis()).as("how far behind the job is").isGreaterThan(3_000);
        eventsPerRound.clear();
        pass(30);

        assertThat(partitionsMovedSince(atFirst)).isEmpty();
        assertEveryEventIsAnswered();
    }

    @Test
    void theFirstWorkerToWarmUpIsNotGivenTheKeysOfTheOthers() {
        eventNanos = 15 * MILLIS;
        pass(20);
        eventNanosOf.put(0, 3 * MILLIS);
        pass(30);
        assertThat(takeLongestWaitMillis()).as("how far behind the job is").isGreaterThan(10_000);
        eventNanos = 3 * MILLIS;

        assertEveryEventIsAnswered();
        assertThat(partitionsMovedSince(atFirst)).isEmpty();
    }

    @Test
    void anOverloadThatLastsIsTakenFromItsWorkerAlone() {
        eventsPerRound.put(0, 5);
        world.timeline().runUntil(() -> status().plan().number() > firstPlan, 45 * SECONDS);
        pass(30);

        assertThat(partitionsMovedSince(atFirst)).containsOnlyKeys(atFirst.get(Range.whole(0)));
        takeLongestWaitMillis();
        pass(2);
        assertThat(takeLongestWaitMillis()).as("how far behind the job is").isLessThan(1_000);
        assertEveryEventIsAnswered();
    }

    @Test
    void aMoveBetweenOtherWorkersDoesNotHoldUpAHotKey() {
        beginAMoveThatLasts();

        aHotKeyStillGetsItsOwnRangeWithinSeconds();
    }

    @Test
    void burstsBesideAMoveStillMoveNothing() {
        beginAMoveThatLasts();

        burstsThatBeginSecondsApartMoveNothing();
    }

    @Test
    void aRescueBesideAMoveNeitherTakesFromItsNewOwnerNorGivesToIt() {
        Range moving = beginAMoveThatLasts();
        String newOwner = atFirst.get(moving);
        eventsPerRound.put(moving.partition(), 5);
        pass(45);
        assertThat(status().plan().number()).isEqualTo(firstPlan);
        eventsPerRound.put(moving.partition(), 0);
        pass(60);

        anOverloadThatLastsIsTakenFromItsWorkerAlone();

        assertThat(owners().values()).containsOnlyOnce(newOwner);
    }

    /** The spare replaces a worker, and copies so slowly that it takes many minutes. */
    private Range beginAMoveThatLasts() {
        Range moving = Range.whole(scenario.partitionOf(HOT_KEY) == 7 ? 6 : 7);
        Machine spare = cluster.workers().stream()
                .filter(worker -> !atFirst.containsValue(worker.workerId()))
                .findFirst()
                .orElseThrow();
        spare.kill();
        cluster.configureWorkers(Sizes.transferring(5));
        cluster.boot(spare);
        pass(5);
        order(new Command.Drain(atFirst.getOrDefault(moving, "")));
        pass(12);
        assertThat(status().plan().finished()).isFalse();
        atFirst = owners();
        firstPlan = status().plan().number();
        return moving;
    }

    @Test
    void aHotKeyStillGetsItsOwnRangeWithinSeconds() {
        eventNanos = 0;
        roundNanos = 100 * MILLIS;
        IntStream.range(1, KEYS).filter(key -> key % 10 != 0).forEach(key -> quietKeys.add("k" + key));
        Runnable calm = overloadOneKey();
        pass(12);

        assertThat(owners().keySet())
                .filteredOn(range -> scenario.isIn(range, HOT_KEY))
                .singleElement()
                .matches(range -> range.slice().width() == 1);
        calm.run();
        assertEveryEventIsAnswered();
    }

    @Test
    void aSpareGetsExactlyTheRangesOfTheWorkerThatItReplacesThoughThoseHaveMostOfTheLoad() {
        eventNanos = 0;
        eventsPerRound.put(7, 40);
        pass(30);
        String leaver = atFirst.getOrDefault(Range.whole(7), "");
        order(new Command.Drain(leaver));
        pass(5);

        assertThat(partitionsMovedSince(atFirst)).containsOnlyKeys(leaver);
        assertThat(owners()).containsOnlyKeys(atFirst.keySet());
        assertThat(owners().values()).doesNotHaveDuplicates();
        assertEveryEventIsAnswered();
    }

    @Test
    void replacingOneWorkerMovesLittleMoreThanItsShareThoughMostPartitionsHaveFallenSilent() {
        eventNanos = 0;
        List.of(0, 1).forEach(partition -> eventsPerRound.put(partition, 12));
        List.of(2, 3, 4, 5, 6, 7).forEach(partition -> eventsPerRound.put(partition, 0));
        pass(45);
        order(new Command.Drain(atFirst.getOrDefault(Range.whole(7), "")));
        pass(5);

        assertThat(status().plan().number()).isEqualTo(firstPlan + 1);
        Map<Range, String> now = owners();
        assertThat(now)
                .allSatisfy((range, owner) -> assertThat(range.partition() == 7
                                || !atFirst.containsValue(owner)
                                || owner.equals(atFirst.get(Range.whole(range.partition()))))
                        .as("whether %s was the leaver's, went to the newcomer or stayed, in %s", range, now)
                        .isTrue());
        assertEveryEventIsAnswered();
    }
}
