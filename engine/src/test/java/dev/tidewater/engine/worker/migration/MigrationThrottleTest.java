package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.cell.PackedKey;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The test plays a link with one queue that pieces and commits share. */
class MigrationThrottleTest {
    private static final long MILLI = 1_000_000;
    private static final int PIECE_BYTES = Settings.DEFAULTS.transferChunkBytes();
    private static final int SECONDS = 30;
    private static final long LARGE_MOVE_BYTES = 6L << 30;
    private static final Response.Pages ANSWER =
            new Response.Pages(List.of(new PackedKey(new byte[1], new byte[256 << 10])));

    private final ManualLoop loop = new ManualLoop();
    private final Random random = new Random(1);
    private final MigrationThrottle throttle = new MigrationThrottle(loop, Settings.DEFAULTS);
    private CopyRank rank = CopyRank.ofFiles(false, 0);
    private boolean overloaded = true;
    private long linkFreeAt;
    private long longestQueue;
    private long movedBytes;

    @ParameterizedTest
    @CsvSource({"20, 1", "20, 30", "120, 1", "120, 30"})
    void usesMostOfALinkAndKeepsItsQueueShort(int megabytesPerSecond, int answerMillis) {
        commit();
        tick(0);
        loop.runFor(2000 * MILLI);
        for (int piece = 0; piece < 64; piece++) {
            pull(megabytesPerSecond, answerMillis);
        }
        loop.runFor(SECONDS * 1000 * MILLI);

        assertThat(movedBytes / 1e6 / SECONDS).isGreaterThan(0.7 * megabytesPerSecond);
        assertThat(longestQueue / MILLI).isLessThan(60);
    }

    /** Events take 30% of the loop, and 100 MB/s would take the rest. Nothing queues, so only the idle time shows that. */
    @Test
    void leavesTheLoopAReserveThoughNothingQueues() {
        commit();
        tick(0);
        work(0.3, 0.7 / 100e6, 0);
        for (int piece = 0; piece < 64; piece++) {
            pull(1000, 1);
        }
        loop.runFor(SECONDS * 1000 * MILLI);

        assertThat(movedBytes / 1e6 / SECONDS).isBetween(20.0, 50.0);
    }

    @Test
    void missesAtTheStoreLetTheCopyGoOnThoughTheLoopHasNoReserve() {
        work(0.9, 0, 0);
        for (int piece = 0; piece < 64; piece++) {
            pull(1000, 1);
        }
        for (long tick = 1; tick <= 40; tick++) {
            loop.runFor(50 * MILLI);
            throttle.onStoreReads(20 * tick);
            throttle.tick(1L << 32, 0);
        }

        assertThat(movedBytes / 1e6 / 2).isBetween(170.0, 220.0);
    }

    @Test
    void aLoopThatHasNoReserveStillEndsTheMoveByItsDeadline() {
        long moveBytes = 4L << 30;
        work(0.9, 0, 0);
        for (int piece = 0; piece < 64; piece++) {
            pull(1000, 1);
        }
        while (movedBytes < moveBytes) {
            throttle.tick(moveBytes - movedBytes, 0);
            loop.runFor(Settings.DEFAULTS.tickInterval().toNanos());
            assertThat(loop.nanos()).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos());
        }
    }

    @Test
    void workThatCanWaitDoesSoOnlyInTheFirstSecondsOfABusyMove() {
        work(0.9, 0, 0);
        assertThat(isPressedAfter(5, 0)).isFalse();
        assertThat(isPressedAfter(5, 1 << 30)).isTrue();
        assertThat(isPressedAfter(10, 1 << 30)).isFalse();
    }

    @Test
    void nothingWaitsForAMoveOnALoopWithTimeToSpare() {
        work(0.3, 0, 0);
        assertThat(isPressedAfter(5, 1 << 30)).isFalse();
    }

    @Test
    void aPieceIsAnsweredBeforeItsAskerGivesUpThoughOthersAlwaysGoFirst() {
        work(0.9, 0, 0);
        for (int piece = 0; piece < 8; piece++) {
            answerAgainAndAgain(CopyRank.SPANS, () -> {});
        }
        throttle.answer(rank, PIECE_BYTES, () -> movedBytes++);
        tickFor(4, 1 << 30);
        assertThat(movedBytes).isOne();
        assertThat(loop.nanos())
                .isLessThan(PreviousOwners.bulkTimeout(Settings.DEFAULTS).toNanos());
    }

    @Test
    void aQueuedPieceGoesAtOnceWhenItsSourceIsLostAndEventsWaitForIt() {
        for (int piece = 0; piece < 64; piece++) {
            throttle.ask(() -> CopyRank.SPANS, PIECE_BYTES, ended -> {});
        }
        throttle.ask(() -> rank, PIECE_BYTES, ended -> movedBytes++);
        throttle.hurryLostWorkingSets();
        throttle.tick(1 << 30, 0);
        loop.runFor(50 * MILLI);
        assertThat(movedBytes).isZero();

        rank = CopyRank.LOST_WORKING_SET;
        throttle.hurryLostWorkingSets();
        throttle.tick(1 << 30, 0);
        loop.runFor(MILLI);
        assertThat(movedBytes).isOne();
    }

    @Test
    void onAFullCorePrefetchesStopButBriefsAreNotSlowed() {
        overload(0.3);
        answerAgainAndAgain(CopyRank.WORKING_SET, () -> movedBytes += PIECE_BYTES);
        assertThat(megabytesPerSecondOver(5)).isGreaterThan(13);
        assertThat(throttle.takePrefetchTurn()).isFalse();

        overloaded = false;
        tickFor(1, 0);
        assertThat(throttle.takePrefetchTurn()).isTrue();
    }

    @Test
    void noFileIsAskedForWhileABriefIsOnItsWay() {
        throttle.ask(() -> CopyRank.WORKING_SET, PIECE_BYTES, ended -> loop.schedule(80 * MILLI, ended));
        throttle.ask(() -> rank, PIECE_BYTES, ended -> movedBytes++);

        loop.runFor(75 * MILLI);
        assertThat(movedBytes).isZero();
        loop.runFor(10 * MILLI);
        assertThat(movedBytes).isOne();
    }

    @Test
    void answersGoOutWhileAsksWaitForTheirOwn() {
        for (int piece = 0; piece < 64; piece++) {
            throttle.ask(() -> CopyRank.WORKING_SET, PIECE_BYTES, ended -> {});
        }
        throttle.answer(rank, PIECE_BYTES, () -> movedBytes++);
        loop.runFor(1000 * MILLI);
        assertThat(movedBytes).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCopyYieldsToLateEventsOnAFullCoreWhateverItsDeadlineAndResumesAfterwards(boolean isSource) {
        transfer(isSource);
        tickFor(100, LARGE_MOVE_BYTES);

        overload(0.3);
        tickFor(1, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(100)).isBetween(3.0, 5.0);

        overloaded = false;
        tickFor(1, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(1)).isGreaterThan(40);
    }

    /** The loop has time to spare, since it is the source or the network that is full. */
    @Test
    void theCopyYieldsToFetchesThatQueueThoughEventsWaitForIt() {
        rank = CopyRank.ofFiles(true, 0);
        transfer(false);
        fetchInAQueue(() -> 9000 * MILLI - loop.nanos() / 4);
        tickFor(1, LARGE_MOVE_BYTES);

        assertThat(megabytesPerSecondOver(30)).isBetween(3.0, 5.0);
    }

    @Test
    void theCopyStopsYieldingForAWhileIfEventsFallBehindAllTheSame() {
        rank = CopyRank.ofFiles(true, 0);
        transfer(false);
        fetchInAQueue(() -> 100 * MILLI + loop.nanos() / 4);
        tickFor(11, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(8)).isGreaterThan(25);

        tickFor(3, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(7)).isLessThan(5);
    }

    @Test
    void pastItsDeadlineACopyThatWouldEndMissesKeepsAnEvenPaceUntilEventsAreFarBehind() {
        long[] ageNanos = {1000 * MILLI};
        transfer(false);
        fetchInAQueue(() -> onAndOff(ageNanos[0]));
        assertThat(megabytesPerSecondOver(150)).isLessThan(5);

        assertThat(megabytesPerSecondOver(20)).isCloseTo(LARGE_MOVE_BYTES / 150e6, withinPercentage(15));

        ageNanos[0] = 3000 * MILLI;
        assertThat(megabytesPerSecondOver(20)).isLessThan(LARGE_MOVE_BYTES / 150e6 / 3);
    }

    @Test
    void aCopyEndsOnTimeThoughEventsAreOftenALittleLate() {
        transfer(false);
        fetchInAQueue(() -> onAndOff(100 * MILLI));
        tickFor(20, LARGE_MOVE_BYTES);
        assertThat(movedBytes / 20e6).as("MB/s while it can still catch up").isLessThan(5);

        assertThat(moveUntil(LARGE_MOVE_BYTES) / 1e9).isLessThan(155);
    }

    @Test
    void aCopyThatWouldEndLateStillYieldsToEventsThatAreBehind() {
        transfer(false);
        fetchInAQueue(() -> onAndOff(200 * MILLI));

        assertThat(moveUntil(LARGE_MOVE_BYTES / 6) / 1e9)
                .as("at a third of its pace")
                .isGreaterThan(75);
    }

    @Test
    void anOverloadedSourceGivesTheCopyAsMuchAsMissesTakeForHalfOfTheTime() {
        transfer(true);
        overload(0.3);
        serveMisses();

        assertThat(megabytesPerSecondOver(40)).isBetween(12.0, 18.0);
    }

    /** The collector stops the loop for a third of the time. At its deadline's pace, this move would take minutes. */
    @Test
    void aSmallMoveUnderABacklogLandsInSecondsIfACoreIsIdle() {
        loop.leaveACoreIdle();
        transfer(false);
        overload(0.3);
        serveMisses();
        tickFor(8, 330 << 20);

        assertThat(movedBytes).isBetween(330L << 20, 420L << 20);
    }

    @Test
    void aFullLoopThatHasACoreToItselfDoesNotSlowTheCopy() {
        transfer(false);
        overload(0);
        tickFor(15, LARGE_MOVE_BYTES);

        assertThat(megabytesPerSecondOver(5)).isGreaterThan(45);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theCopyThatEventsWaitForHurriesFromAMovesFirstSecond(boolean isSource) {
        work(0.7, 0, 0);
        rank = CopyRank.ofFiles(true, 0);
        transfer(isSource);

        assertThat(megabytesPerSecondOver(1)).isGreaterThan(100);
    }

    @Test
    void theDeadlineOfASourceThatExitsOutranksEventsIfItCanBeMet() {
        transfer(false);
        overload(0.3);
        throttle.onSourceLeaving(120_000);
        assertThat(megabytesPerSecondOver(5)).isGreaterThan(50);

        throttle.onSourceLeaving(10_000);
        tickFor(1, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(5)).isLessThan(5);
    }

    @Test
    void theLastTenthOfAMoveIsNoSlowerThanTheRestThoughAnswersAreSlow() {
        work(0.7, 0, 0);
        for (int piece = 0; piece < 64; piece++) {
            pull(1000, 50);
        }
        long nineTenthsNanos = moveUntil(LARGE_MOVE_BYTES / 10 * 9);
        long allNanos = moveUntil(LARGE_MOVE_BYTES);

        assertThat(allNanos - nineTenthsNanos).isLessThan(allNanos / 10);
        assertThat(allNanos).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos());
    }

    @Test
    void aSourceThatKeepsPiecesWaitingDoesNotHoldUpTheOthers() {
        for (int piece = 0; piece < 8; piece++) {
            throttle.ask(() -> rank, PIECE_BYTES, ended -> {});
        }
        transfer(false);

        assertThat(megabytesPerSecondOver(2)).isGreaterThan(10);
    }

    private void transfer(boolean isSource) {
        for (int piece = 0; piece < 16; piece++) {
            if (isSource) {
                answerAgainAndAgain(rank, () -> movedBytes += PIECE_BYTES);
            } else {
                pull(1000, 1);
            }
        }
    }

    private void fetchInAQueue(LongSupplier ageNanos) {
        throttle.onFetched(ANSWER, true);
        throttle.onEventWaiting(ageNanos.getAsLong());
        loop.schedule(10 * MILLI, () -> fetchInAQueue(ageNanos));
    }

    private long onAndOff(long ageNanos) {
        return loop.nanos() / (500 * MILLI) % 8 == 0 ? 0 : ageNanos;
    }

    private void serveMisses() {
        throttle.onMissesAnswered(ANSWER);
        loop.schedule(10 * MILLI, this::serveMisses);
    }

    private long moveUntil(long bytes) {
        while (movedBytes < bytes) {
            throttle.tick(LARGE_MOVE_BYTES - movedBytes, 0);
            loop.runFor(50 * MILLI);
        }
        return loop.nanos();
    }

    private double megabytesPerSecondOver(int seconds) {
        long before = movedBytes;
        tickFor(seconds, LARGE_MOVE_BYTES);
        return (movedBytes - before) / 1e6 / seconds;
    }

    /** Keeps the loop from being idle and events late, for as long as {@link #overloaded} stays set. */
    private void overload(double shareWithoutACore) {
        if (overloaded) {
            loop.wasBusyFor(MILLI);
            loop.waitedForACore((long) (shareWithoutACore * MILLI));
            throttle.onEventWaiting(1000 * MILLI);
            loop.schedule(MILLI, () -> overload(shareWithoutACore));
        }
    }

    private void pull(int megabytesPerSecond, int answerMillis) {
        throttle.ask(
                () -> rank,
                PIECE_BYTES,
                ended -> loop.schedule(answerMillis * MILLI, () -> {
                    linkFreeAt = Math.max(linkFreeAt, loop.nanos()) + PIECE_BYTES * 1000L / megabytesPerSecond;
                    longestQueue = Math.max(longestQueue, linkFreeAt - loop.nanos());
                    loop.schedule(linkFreeAt - loop.nanos(), () -> {
                        movedBytes += PIECE_BYTES;
                        ended.run();
                        pull(megabytesPerSecond, answerMillis);
                    });
                }));
    }

    private void answerAgainAndAgain(CopyRank rank, Runnable onAnswered) {
        throttle.answer(rank, PIECE_BYTES, () -> {
            onAnswered.run();
            loop.schedule(10 * MILLI, () -> answerAgainAndAgain(rank, onAnswered));
        });
    }

    private void tickFor(int seconds, long bytesToMove) {
        for (int ticks = 0; ticks < 20 * seconds; ticks++) {
            loop.runFor(50 * MILLI);
            throttle.tick(bytesToMove, 0);
        }
    }

    private boolean isPressedAfter(int seconds, long bytesToMove) {
        tickFor(seconds, bytesToMove);
        return throttle.isPressed();
    }

    private void work(double shareForEvents, double secondsPerByte, long chargedBytes) {
        long bytes = movedBytes;
        loop.wasBusyFor((long) (shareForEvents * MILLI + secondsPerByte * 1e9 * (double) (bytes - chargedBytes)));
        loop.schedule(MILLI, () -> work(shareForEvents, secondsPerByte, bytes));
    }

    private void commit() {
        long latency = Math.max(0, linkFreeAt - loop.nanos()) + (long) ((6 + 6 * random.nextExponential()) * MILLI);
        loop.schedule(latency, () -> {
            throttle.onCommit(latency);
            commit();
        });
    }

    private void tick(long bytesToMove) {
        throttle.tick(bytesToMove, 0);
        loop.schedule(Settings.DEFAULTS.tickInterval(), () -> tick(movedBytes > 0 ? 1 << 30 : 0));
    }
}
