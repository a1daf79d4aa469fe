package dev.tidewater.engine.worker.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.SourceTime.Dating;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.join.JoinState.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A join reads a backlog long after it arrived. A row is the number of changes that made it. */
class RowChoiceTest {
    private static final long READ_MILLIS = 10_000_000;
    private static final long LOAD_START_MILLIS = 1_000;
    private static final long TICK_MILLIS = 100;

    private final MemoryState state = new MemoryState();
    private final RowHistory history = RowHistory.of(state);
    private Optional<JoinOrder> order = Optional.empty();
    private long wallMillis = READ_MILLIS;
    private final JoinRule rule = new JoinRule(
            new ProgressClock(() -> wallMillis, () -> 0),
            () -> READ_MILLIS,
            () -> LOAD_START_MILLIS,
            () -> order,
            () -> true,
            new SweptDeletions(0, () -> true));
    private Summary summary = Summary.EMPTY;
    private byte row;

    @Test
    void soundStampsDecideWithinOneWindow() {
        change(seen(5_010, 5_010));
        change(seen(5_030, 5_030));

        assertThat(rowOf(seen(5_005, 5_005))).isZero();
        assertThat(rowOf(seen(5_010, 5_010))).isOne();
        assertThat(rowOf(seen(5_020, 5_020))).isOne();
    }

    @Test
    void aChangeThatSurelyCameFirstCountsIfTheStampsAreNearlyRight() {
        change(seen(5_050, 5_050));

        assertThat(rowOf(seen(4_950, 5_250))).isOne();
    }

    @Test
    void ifTheyAreFarOutOnlyAnOperatorCanChoose() {
        change(seen(5_050, 5_050));
        SourceTime event = seen(4_000, 5_250);

        assertThatThrownBy(() -> rowOf(event)).isInstanceOf(JoinOrderException.class);
        order = Optional.of(JoinOrder.STAMPS);
        assertThat(rowOf(event)).isZero();
        order = Optional.of(JoinOrder.ARRIVAL);
        assertThat(rowOf(event)).isOne();
    }

    @Test
    void aChangeMayHaveComeFirstThoughItsWindowEndsOverATickLater() {
        order = Optional.of(JoinOrder.ARRIVAL);
        change(within(5_090, 5_000, 5_220, Stamper.SENDER));

        assertThat(rowOf(within(2_000, 4_990, 5_100, Stamper.SENDER))).isOne();
    }

    @Test
    void aChangeThatCameLaterIsNoQuestionAndCountsOnlyByStamps() {
        change(seen(4_000, 8_000));
        SourceTime event = seen(5_000, 5_000);

        assertThat(rowOf(event)).isZero();
        order = Optional.of(JoinOrder.STAMPS);
        assertThat(rowOf(event)).isOne();
    }

    @Test
    void onlyALongLeapOfTheClockMakesTheOrderOfArrivalUnknown() {
        change(seen(4_000, 8_000));
        SourceTime event = seen(5_000, 5_000);

        wallMillis += 6;
        assertThat(rowOf(event)).isZero();
        wallMillis += 60_000;
        assertThat(rowOf(event)).isOne();
    }

    @Test
    void whatAnOutageHeldUpGoesByItsStampAmongTheChangesThatHadCome() {
        change(within(4_000, 7_900, 8_000, Stamper.HELD_UP));

        assertThat(rowOf(within(3_000, 8_900, 9_000, Stamper.HELD_UP))).isZero();
        assertThat(rowOf(within(5_000, 8_900, 9_000, Stamper.HELD_UP))).isOne();
        assertThat(rowOf(within(5_000, 6_900, 7_000, Stamper.HELD_UP))).isZero();
        assertThat(rowOf(seen(5_000, 5_000))).isZero();
    }

    @Test
    void inAGapStampsDecideUnlessTheEventsIsFromBeforeIt() {
        change(within(6_000, 5_000, 9_000, Stamper.SENDER));

        assertThat(rowOf(within(5_500, 5_000, 9_000, Stamper.SENDER))).isZero();
        assertThatThrownBy(() -> rowOf(within(4_000, 5_000, 9_000, Stamper.SENDER)))
                .isInstanceOf(JoinOrderException.class);
    }

    @Test
    void aStampIsNotEarlyIfItsReaderFoundItSoundByAClockThatHasBeenForgotten() {
        change(within(6_000, 5_000, 9_000, Stamper.SENDER));
        SourceTime event = new SourceTime(4_000, 5_000, READ_MILLIS, false, Stamper.SENDER, 9_000, Dating.BY_WINDOW);

        assertThat(rowOf(event)).isZero();
    }

    @Test
    void aBackfillSeesTheRowOfItsArrivalAndIsNoQuestion() {
        change(seen(5_000, 5_000));
        change(seen(7_000, 7_000));

        assertThat(rowOf(seen(LOAD_START_MILLIS - 1, 6_000))).isOne();
    }

    @Test
    void changesOfOneMillisecondShareAnEntry() {
        for (int i = 0; i < 50; i++) {
            change(seen(5_000, 5_010));
        }

        assertThat(state.size()).isOne();
        assertThat(rowOf(seen(5_000, 5_000))).isEqualTo((byte) 50);
    }

    @Test
    void changesInAnyOrderOfStampsGiveEachEventTheLastByStampsOrTheLastToArrive() {
        for (int seed = 0; seed < 100; seed++) {
            new RowChoiceTest().judgeRandomChanges(new Random(seed));
        }
    }

    /** Changes arrive two seconds apart, and a third of them are stamped up to 20 s early or late. */
    private void judgeRandomChanges(Random random) {
        List<Long> stamps = new ArrayList<>();
        for (long arrival = 100_000; arrival < 160_000; arrival += 2_000) {
            stamps.add(arrival + (random.nextInt(3) == 0 ? 2_000L * random.nextInt(-10, 11) : 0));
            change(seen(stamps.getLast(), arrival));
        }
        for (int before = 0; before <= stamps.size(); before++) {
            long millis = 99_000 + 2_000L * before;
            int byStamps = stamps.size();
            while (byStamps > 0 && stamps.get(byStamps - 1) > millis) {
                byStamps--;
            }
            order = Optional.of(JoinOrder.STAMPS);
            assertThat(rowOf(seen(millis, millis))).as("by stamps").isEqualTo((byte) byStamps);
            order = Optional.of(JoinOrder.ARRIVAL);
            assertThat(rowOf(seen(millis, millis))).as("by arrival").isEqualTo((byte) before);
        }
        assertThat(history.sweep(_ -> false, _ -> {})).isEmpty();
        assertThat(state.size()).as("cells after a sweep").isZero();
    }

    private static SourceTime seen(long stampMillis, long arrivalMillis) {
        long afterMillis = arrivalMillis - arrivalMillis % TICK_MILLIS;
        return within(stampMillis, afterMillis, afterMillis + TICK_MILLIS, Stamper.SENDER);
    }

    private static SourceTime within(long stampMillis, long afterMillis, long byMillis, Stamper stamper) {
        Dating dating = SourceTime.isEarly(stampMillis, afterMillis) ? Dating.BY_WINDOW_AFTER_STAMP : Dating.BY_WINDOW;
        return new SourceTime(stampMillis, afterMillis, READ_MILLIS, false, stamper, byMillis, dating);
    }

    private void change(SourceTime change) {
        rule.onChange(change);
        Summary after = history.add(change, summary, () -> new byte[] {row}, () -> _ -> false);
        summary = MemoryState.throughCodec(JoinState.SUMMARY.codec(), after);
        row++;
    }

    private byte rowOf(SourceTime event) {
        return new RowChoice(rule, history, summary, event, WatermarkRule.NONE)
                .choose("joined", () -> new byte[] {row})
                .map(unseen -> unseen.getValue().value()[0])
                .orElse(row);
    }
}
