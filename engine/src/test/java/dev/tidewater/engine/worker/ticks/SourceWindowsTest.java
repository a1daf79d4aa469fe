package dev.tidewater.engine.worker.ticks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.engine.controller.ticks.Ticker;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.time.ticks.Tick;
import dev.tidewater.engine.time.ticks.TopicEnds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a range takes a record to have arrived, and which changes of the table it puts before it. */
class SourceWindowsTest extends TickedJob {
    private final InputOrder order = InputOrder.of(ports, TOPICS, JOB, "this", () -> {});
    private final List<Long> sentMillis = new ArrayList<>();
    private long position;
    private SourceWindows windows = windowsOf(INPUT);

    @Test
    void aRangeThatKeepsUpReadsNoTicks() {
        lead();
        confirm();

        sendBetweenChanges(1, 20);

        assertWindowOf(0, 2);
        assertThat(tickReads).isZero();
    }

    @Test
    void aLeapOfTheProgressClockMakesNoGapForIt() {
        confirm();
        send(TABLE);
        send(INPUT);
        order.clock().observe(86_000);

        RecordWindow window = find(0);

        assertThat(window.isGap()).isFalse();
        assertThat(changesIn(window.cut())).isOne();
    }

    @Test
    void aRangeThatStandsStillNeedsNoController() {
        confirm();
        for (int step = 0; step < 4_000; step++) {
            sentMillis.add(nowMillis());
            send(TABLE);
            send(INPUT);
            pass(24);
            confirm();
        }

        for (int offset = 0; offset < 4_000; offset += 7) {
            RecordWindow window = find(offset);
            assertThat(window.isGap()).isFalse();
            assertThat(changesIn(window.cut())).isBetween(offset + 1L, offset + 16L);
        }
    }

    @Test
    void aNewOwnerFindsEachRecordOfItsBacklogInTheTicks() {
        lead();
        sendBetweenChanges(200, 300);

        for (int offset = 0; offset < 200; offset++) {
            assertWindowOf(offset, 2 * offset + 1);
            assertThat(changesIn(find(offset).cutBefore())).isEqualTo(2L * offset);
        }
    }

    @Test
    void theFirstRecordOfALongBacklogCostsAFewReadsAndTheNextOnesAPageForEach32Ticks() {
        lead();
        sendBetweenChanges(40_000, 100);

        position = 10_000;
        assertWindowOf(10_000, 20_001);
        assertThat(tickReads).isLessThan(30);

        tickReads = 0;
        for (int offset = 10_000; offset < 11_600; offset++) {
            assertWindowOf(offset, 2 * offset + 1);
        }
        assertThat(tickReads).isLessThan(2 * 1_600 / TickPages.TICKS_PER_PAGE + 10);
    }

    @Test
    void aRecordThatNobodySawArriveIsInAGapBetweenTwoCuts() {
        send(TABLE);
        lead();
        failing.put(TICKS, Result.Fault.UNAVAILABLE);
        sendBetweenChanges(1, 2_000);
        failing.clear();
        pass(500);
        send(TABLE);
        pass(500);

        RecordWindow window = find(0);

        assertThat(window.isGap()).isTrue();
        assertThat(sentMillis.getFirst()).isBetween(window.afterMillis(), window.byMillis());
        assertThat(changesIn(window.cutBefore())).isOne();
        assertThat(changesIn(window.cut())).isEqualTo(3);
    }

    @Test
    void aTickCoversNoRecordThatTookTheOffsetOfALostOne() {
        lead();
        sendBetweenChanges(1, 1_000);
        // The record stands for its successor, which a new leader takes after a further change.
        send(TABLE);
        leaderEpoch++;
        sentMillis.set(0, nowMillis());
        pass(1_000);

        assertWindowOf(0, 3);
    }

    @Test
    void theFirstRecordOfANewPartitionArrivedAfterTheLastDenial() {
        lead();
        pass(5_000);
        Partition added = new Partition(INPUT.topic(), 1);
        log.growTopic(INPUT.topic(), 2, _ -> {});
        sentMillis.add(nowMillis());
        send(added);
        pass(450);
        send(TABLE);
        pass(5_000);
        windows = windowsOf(added);

        assertWindowOf(0, 0);
    }

    @Test
    void theTicksOfAnEarlierJobDoNotCount() {
        lead(JOB, layoutOf("earlier"));
        sendBetweenChanges(1, 1_000);

        assertThat(find(0).isGap()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, 3_600_000})
    void aControllersClockDoesNotDecideACut(long aheadMillis) {
        order.clock().observe(Math.max(0, -aheadMillis));
        Ticker ticker = lead();
        ticker.lead().observe(nowMillis() + Math.max(0, aheadMillis));
        pass(300);
        confirm();
        long confirmedMillis = order.clock().nowMillis();
        sendBetweenChanges(1, 1_000);

        RecordWindow window = find(0);

        assertThat(window.isGap()).isFalse();
        assertThat(changesIn(window.cut())).isOne();
        assertThat(confirmedMillis + 1_000).isBetween(window.afterMillis(), window.byMillis());
    }

    @Test
    void ticksThatHaveExpiredOrAreAStrangersOnlyLeaveGaps() {
        lead();
        sendBetweenChanges(50, 300);
        long expired = written.size();
        log.add(TICKS, null, null, 0);
        log.add(TICKS, null, new byte[40]);
        sendBetweenChanges(50, 300);
        assertWindowOf(99, 199);
        log.trim(TICKS, expired, _ -> {});

        assertThat(find(0).isGap()).isTrue();
        assertWindowOf(51, 103);
    }

    @ParameterizedTest
    @EnumSource(names = {"REFUSED", "DENIED"})
    void ticksThatKafkaWillNotEvenDescribeDelayNobodyAndCountAgainOnceItDoes(Result.Fault fault) {
        lead();
        sendBetweenChanges(3, 1_000);
        failing.put(TICKS, fault);
        long askedMillis = nowMillis();
        assertThat(find(0).isGap()).isTrue();
        assertThat(nowMillis() - askedMillis).isLessThan(10);

        failing.clear();

        assertWindowOf(1, 3);
    }

    @Test
    void aRangeWaitsForTicksThatAreOfflineAndSaysSo() {
        lead();
        sendBetweenChanges(1, 1_000);
        failing.put(TICKS, Result.Fault.UNAVAILABLE);
        assertThat(windows.find(0, leaderEpoch, 1)).isNull();
        pass(10);
        assertThat(windows.find(0, leaderEpoch, 1)).isNull();
        pass(600_000);
        assertThat(windows.problem()).get().asString().contains(TICKS.topic());

        failing.clear();

        assertWindowOf(0, 1);
        assertThat(windows.problem()).isEmpty();
    }

    @Test
    void soItDoesForABrokerThatHangs() {
        lead();
        sendBetweenChanges(1, 1_000);
        silent.add(TICKS);

        for (int minute = 0; minute < 10; minute++) {
            assertThat(windows.find(0, leaderEpoch, 1)).isNull();
            pass(60_000);
        }

        assertThat(windows.problem()).get().asString().contains(TICKS.topic(), "does not answer");
    }

    @Test
    void aTableThatHangsDelaysOneRecordBriefly() {
        confirm();
        send(INPUT);
        silent.add(TABLE);
        long askedMillis = nowMillis();

        assertThat(changesIn(find(0).cut())).isEqualTo(-1);
        assertThat(changesIn(find(send(INPUT)).cut())).isEqualTo(-1);

        assertThat(nowMillis() - askedMillis).isLessThan(SourceTime.PROMPT_MILLIS);
    }

    /** A controller writes the last tick of a quiet time only with its next one, so that may lie behind another controller's later ticks. */
    @Test
    void aTickFromBeforeAStallDoesNotEndIt() {
        lead();
        Tick quiet = written.getLast();
        failing.put(TABLE, Result.Fault.UNAVAILABLE);
        for (int i = 0; i < 4 * TickPages.TICKS_PER_PAGE; i++) {
            pass(100);
            send(INPUT);
            if (written.size() == TickPages.TICKS_PER_PAGE + 1) {
                log.append(TICKS, Tick.FORMAT.encode(quiet), _ -> {});
            }
        }
        send(TABLE);
        failing.clear();
        pass(2_000);
        send(TABLE);
        pass(2_000);

        assertThat(written).filteredOn(quiet::equals).hasSize(2);
        for (int offset = 0; offset < 4 * TickPages.TICKS_PER_PAGE; offset++) {
            assertThat(changesIn(find(offset).cut())).as("offset %d", offset).isOne();
        }
    }

    @Test
    void anotherControllerProvesTheOrderOfARecordWhoseFirstWitnessDiedAtTheEndOfAPage() {
        for (int number = 1; number < TickPages.TICKS_PER_PAGE; number++) {
            append(1, number, 0);
        }
        append(1, TickPages.TICKS_PER_PAGE, 1);
        append(2, 1, 1);
        append(2, 2, 1);

        assertThat(windows.ticksAfter(0, leaderEpoch)).isNull();
        pass(100);

        assertThat(windows.ticksAfter(0, leaderEpoch))
                .extracting(Tick::writer, Tick::number)
                .containsExactly(tuple(2L, 2L));
    }

    private void append(long writer, long number, long end) {
        pass(50);
        TopicEnds ends =
                new TopicEnds(INPUT.topic(), TopicId.UNKNOWN, List.of(end), List.of(leaderEpoch), List.of(), true);
        Tick tick =
                new Tick("this", nowMillis(), nowMillis(), List.of(ends), TableCut.NONE, 0, 0, writer, number, 0, 0);
        log.append(TICKS, Tick.FORMAT.encode(tick), _ -> {});
    }

    private SourceWindows windowsOf(Partition partition) {
        return new SourceWindows(order, partition, true, () -> position, () -> WatermarkRule.NONE, _ -> Long.MIN_VALUE);
    }

    /** Each record follows a change at once, and is followed by another after a pause. */
    private void sendBetweenChanges(int records, long pauseMillis) {
        for (int i = 0; i < records; i++) {
            pass(pauseMillis);
            send(TABLE);
            sentMillis.add(nowMillis());
            send(INPUT);
            pass(pauseMillis);
            send(TABLE);
        }
    }

    private void confirm() {
        Reading asked = order.asking();
        log.confirmPosition(INPUT, end -> windows.onConfirmed(((Result.Ok<Position>) end).value(), asked, 0));
        pass(1);
    }

    private RecordWindow find(long offset) {
        for (int waited = 0; waited < 60_000; waited++) {
            RecordWindow window = windows.find(offset, leaderEpoch, offset + 1);
            if (window != null) {
                return window;
            }
            pass(1);
        }
        throw new AssertionError("offset " + offset + " has no window after a minute");
    }

    private void assertWindowOf(int offset, long changes) {
        RecordWindow window = find(offset);
        assertThat(window.isGap()).as("%s is a gap", window).isFalse();
        assertThat(sentMillis.get(offset)).isBetween(window.afterMillis(), window.byMillis());
        assertThat(window.byMillis() - window.afterMillis()).isLessThanOrEqualTo(SourceTime.PROMPT_MILLIS);
        assertThat(changesIn(window.cut())).isEqualTo(changes);
    }
}
