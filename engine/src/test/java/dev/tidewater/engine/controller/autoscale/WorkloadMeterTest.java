package dev.tidewater.engine.controller.autoscale;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.engine.controller.autoscale.Workload.Condition;
import dev.tidewater.engine.controller.autoscale.WorkloadMeter.Reading;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A call takes a millisecond, and each stage has one range on a worker of its own. */
class WorkloadMeterTest {
    private static final long MILLISECOND = 1_000_000;

    private final WorkloadMeter meter = new WorkloadMeter(Duration.ofMinutes(1));

    @Test
    void aLaterStageCountsWhatItWillGetOnceTheEarlierKeepsUpAndHasCaughtUp() {
        Workload load = measure(0, reading(0, 1000, 2000, 10_000, Wait.TURN), reading(1, 300, 300, 0, Wait.COMMIT));

        assertThat(load.work()).isCloseTo(2 + 0.6, within(1e-9));
        assertThat(load.backlog()).isCloseTo(10 + 3, within(1e-9));
        assertThat(load.eventsPerSecond()).isEqualTo(2600);
    }

    @Test
    void whatAnEarlierStageSendsWhileItCatchesUpIsNoLastingLoad() {
        Workload load = measure(0, reading(0, 1000, 100, 10_000, Wait.TURN), reading(1, 500, 500, 0, Wait.COMMIT));

        assertThat(load.work()).isCloseTo(0.1 + 0.05, within(1e-9));
    }

    @ParameterizedTest
    @EnumSource(
            names = {"TURN", "TIMERS", "STATE", "SERVICE"},
            mode = EnumSource.Mode.EXCLUDE)
    void aBacklogThatWaitsForAnythingElseThanItsWorkerIsNoWork(Wait wait) {
        Workload load = measure(0, reading(0, 100, 500, 1_000_000, wait));

        assertThat(load.backlog()).isZero();
        assertThat(load.fullShare()).isZero();
    }

    @Test
    void whatArrivesForABlockedRangeIsNoWork() {
        Reading starved = reading(0, 100, 5000, 1_000_000, Wait.TURN);

        Workload load = measure(
                0, new Reading(0, starved.worker(), Readings.blocked(starved.status()), starved.demand(), false));

        assertThat(load).isEqualTo(new Workload(0, 0, 0, 0, 0, Condition.BEHIND));
    }

    @Test
    void aHotKeyAsksForOneWorkerAndPassesOnNoMoreThanThatCanDo() {
        Demand hot = new Demand(
                new Epoch(1), List.of(0L), 0, List.of(new Demand.HotKey(7, 60_000, MILLISECOND)), 600_000, 1_000_000);
        RangeStatus status = reading(0, 1, 1, 1_000_000, Wait.TURN).status();

        Workload load = measure(
                0, new Reading(0, new Term(1), status, Optional.of(hot), false), reading(1, 100, 100, 0, Wait.COMMIT));

        assertThat(load.work()).isCloseTo(LoadPolicy.BUSY_SHARE + 0.1, within(1e-9));
        assertThat(load.backlog()).isZero();
    }

    @Test
    void aWorkerThatOneKeyFillsDoesNotMakeMostWorkersFull() {
        Reading full = reading(0, 600, 2000, 1_000_000, Wait.TURN);
        Reading other = reading(1, 900, 1000, 10_000, Wait.TURN);
        assertThat(measure(0, full, other).fullShare()).isCloseTo(0.75, within(1e-9));

        Reading ofOneKey = new Reading(0, full.worker(), full.status(), full.demand(), true);

        assertThat(measure(1, ofOneKey, other).fullShare()).isZero();
    }

    @Test
    void aRangeIsBehindOnceARecordHasWaitedForAWindow() {
        Reading held = reading(0, 100, 100, 5, Wait.TRANSACTION);

        assertThat(measure(0, held).condition()).isEqualTo(Condition.KEEPING_UP);
        assertThat(measure(61, held).condition()).isEqualTo(Condition.BEHIND);
    }

    @Test
    void aMovesDearerCallsAreNoLoad() {
        Reading settled = reading(0, 500, 500, 0, Wait.COMMIT);
        measure(0, settled);
        Demand dearer = new Demand(new Epoch(1), List.of(36_000L), 3 * MILLISECOND / 2, List.of(), 36_000, 0);

        Workload load =
                measure(1, new Reading(0, new Term(1), Readings.landing(settled.status()), Optional.of(dearer), false));

        assertThat(load.work()).isCloseTo(0.6, within(1e-9));
    }

    private Workload measure(long seconds, Reading... readings) {
        return meter.measure(
                Duration.ofSeconds(seconds).toNanos(),
                List.of(readings),
                List.of(List.of(), List.of(0)),
                Condition.KEEPING_UP);
    }

    private static Reading reading(int stage, long callsPerSecond, long arrivalsPerSecond, long lag, Wait wait) {
        Epoch epoch = new Epoch(1 + stage);
        return new Reading(
                stage,
                new Term(1 + stage),
                Readings.status(Range.whole(stage), epoch, 0, lag, Optional.of(wait), RangeStatus.Reading.WELL),
                Optional.of(new Demand(
                        epoch, List.of(60 * callsPerSecond), MILLISECOND, List.of(), 60 * arrivalsPerSecond, lag)),
                false);
    }
}
