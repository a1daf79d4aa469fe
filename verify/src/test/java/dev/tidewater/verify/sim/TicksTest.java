package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.verify.sim.check.TickChecker;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What two controllers write to the topic of ticks, and what a job does without it. */
class TicksTest extends StagedPrices {
    private record Written(Tick tick, long trueMillis) {}

    private final List<Written> ticks = new ArrayList<>();

    TicksTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .readingBroadcast(PRICES)
                .writing(COUNTS)
                .process((key, _, context) ->
                        context.emit(COUNTS, key, priceOf(context.rows(PRICES).get("key")))));
    }

    @BeforeEach
    void watch() {
        cluster.kafka().observe(new TickChecker(cluster));
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(Cluster.TOPICS.ticks())) {
                ticks.add(new Written(
                        Tick.FORMAT.decode(entry.value()), world.timeline().wallMillis()));
            }
        });
    }

    @Test
    void aTicksCutHasEveryChangeBeforeItsRecords() {
        for (int i = 0; i < 10_000; i++) {
            produce(ROWS, 1, 0);
            produce(INPUT, 0, 0);
            world.timeline().runFor(MILLIS / 5);
        }

        assertThat(ticks).hasSizeGreaterThan(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theTicksGoOnWhenAControllerDiesWithTheWorker(int controller) {
        sendFor(1);
        cluster.controllers().get(controller).losePower();
        cluster.workers().forEach(Machine::losePower);

        sendFor(30);

        assertNoPauseInTheTicks();
    }

    @Test
    void soTheyDoWhileNobodyCanTakeItsPlace() {
        sendFor(1);
        var _ = cluster.kafka().takeOffline(Cluster.TOPICS.control());
        cluster.controllers().getFirst().losePower();

        sendFor(60);

        assertNoPauseInTheTicks();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -900, 900, 3_600_000})
    void aControllerThatHasHeardNoLeaderDatesItsTicksByTheBrokers(long skewMillis) {
        cluster.machines().forEach(Machine::kill);
        pass(30);
        Machine controller = cluster.controllers().getFirst();
        cluster.boot(controller);
        controller.loop().setWallSkewMillis(skewMillis);
        world.timeline().runFor(500 * MILLIS);
        ticks.clear();

        sendFor(1);

        assertThat(ticks).hasSizeGreaterThan(8);
        assertNoTickIsMisdated();
    }

    private void assertNoTickIsMisdated() {
        assertThat(ticks)
                .allMatch(
                        each -> Math.abs(each.tick().answeredMillis() - each.trueMillis()) < SourceTime.PROMPT_MILLIS);
    }

    private void assertNoPauseInTheTicks() {
        for (int i = 1; i < ticks.size(); i++) {
            assertThat(ticks.get(i).trueMillis() - ticks.get(i - 1).trueMillis())
                    .isLessThan(SourceTime.PROMPT_MILLIS / 2);
        }
        assertThat(world.timeline().wallMillis() - ticks.getLast().trueMillis()).isLessThan(SourceTime.PROMPT_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aStandbysTimeOfDayMisdatesNoTick(long skewMillis) {
        Machine standby = cluster.controllers().getLast();
        standby.kill();
        pass(30);
        cluster.boot(standby);
        standby.loop().setWallSkewMillis(skewMillis);
        pass(5);

        sendFor(10);

        assertThat(ticks).hasSizeGreaterThan(190);
        assertNoTickIsMisdated();
    }

    @Test
    void aBacklogWhoseTicksAreOfflineWaitsAndSaysSo() {
        Runnable mend = cluster.kafka().takeOffline(Cluster.TOPICS.ticks());
        during(Outage.FAILOVER, () -> {
            use("key");
            price("key", "2");
            use("key");
        });
        assertThat(laterResults()).isEmpty();
        assertThat(problems())
                .anyMatch(problem -> problem.contains("waits until it can read topic " + Cluster.TOPICS.ticks()));
        assertThat(problems()).anyMatch(problem -> problem.contains("cannot record the order"));

        mend.run();
        pass(20);

        assertHealthyWith(1L, 2L);
    }

    /** The worker cannot tell the jump from a suspension, in which it would have missed the event's arrival. */
    @ParameterizedTest
    @ValueSource(longs = {700, 86_000})
    void aJumpOfTheWorkersClockHidesNoChangeFromASlowSender(long skewMillis) {
        pass(30);
        produce(ROWS, 2, 0);
        produce(INPUT, 0, 150);
        cluster.workers().getFirst().loop().setWallSkewMillis(skewMillis);
        pass(30);

        assertHealthyWith(2L);
    }

    /** The record's window then seems long past, so nothing else has the worker wait for its tick. */
    @ParameterizedTest
    @ValueSource(longs = {500, 1_000, 2_000, 4_000})
    void norDoesAJumpBetweenTheReadOfTheEventAndThatOfItsCut(long laterMicros) {
        pass(5);
        produce(ROWS, 2, 0);
        produce(INPUT, 0, 150);
        world.timeline().runFor(laterMicros * MILLIS / 1_000);
        cluster.workers().getFirst().loop().setWallSkewMillis(86_000);
        pass(5);

        assertHealthyWith(2L);
    }

    private void sendFor(int seconds) {
        for (int i = 0; i < 20 * seconds; i++) {
            produce(INPUT, 0, 0);
            world.timeline().runFor(50 * MILLIS);
        }
    }
}
