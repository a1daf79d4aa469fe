package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.engine.protocol.Settings;
import java.util.Random;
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
    private static final double DEADLINE_SECONDS =
            Settings.DEFAULTS.moveDeadline().toSeconds();
    private static final double GRACE_SECONDS = DEADLINE_SECONDS / 12;

    /** Bytes are priced so that a quarter of the loop keeps a move's pace, and a full loop owes the move 15%. */
    private static final double PACE_ON_A_FULL_LOOP = 0.15 / 0.25;

    private final ManualLoop loop = new ManualLoop();
    private final Random random = new Random(1);
    private final MigrationThrottle throttle = new MigrationThrottle(loop, Settings.DEFAULTS);
    private CopyRank rank = CopyRank.ofFiles(false, 0);
    private long linkFreeAt;
    private long commitDelayNanos;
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
        assertThat(throttle.compressesFiles()).isEqualTo(megabytesPerSecond < 64);
    }

    @Test
    void slicesTakeHalfOfTheTimeThatEventsLeave() {
        absorbSlicesOfAMillisecond(CopyRank.READ_AHEAD);
        tickFor(2, LARGE_MOVE_BYTES);

        assertThat(movedBytes).isBetween(950L, 1050L);
    }

    @Test
    void onAFullLoopSlicesGetNothingUntilTheMoveIsBehindAndThenAFixedShare() {
        throttle.tick(LARGE_MOVE_BYTES, 0);
        loop.neverIdle(true);
        absorbSlicesOfAMillisecond(CopyRank.READ_AHEAD);
        tickFor(2, LARGE_MOVE_BYTES);
        assertThat(movedBytes).isLessThan(5);

        tickFor(12, LARGE_MOVE_BYTES);
        long before = movedBytes;
        tickFor(2, LARGE_MOVE_BYTES);
        assertThat(movedBytes - before).isBetween(280L, 320L);
    }

    @Test
    void briefsGetTheFixedShareOfAFullLoopFromAMovesFirstSecond() {
        throttle.tick(LARGE_MOVE_BYTES, 0);
        loop.neverIdle(true);
        absorbSlicesOfAMillisecond(CopyRank.WORKING_SET);
        tickFor(1, LARGE_MOVE_BYTES);

        assertThat(movedBytes).isBetween(140L, 160L);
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
    void aBusyLoopStillEndsTheMoveByItsDeadline() {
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
        throttle.answer(rank, PIECE_BYTES, this::countOnePiece);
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
    void onAFullLoopPrefetchesStop() {
        loop.neverIdle(true);
        tickFor(1, 0);
        assertThat(throttle.takePrefetchTurn()).isFalse();

        loop.neverIdle(false);
        tickFor(1, 0);
        assertThat(throttle.takePrefetchTurn()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 80})
    void onAFullLoopBriefsAreNotSlowedEvenIfItDelaysCommits(int delayMillis) {
        commit();
        tickFor(2, 0);
        loop.neverIdle(true);
        commitDelayNanos = delayMillis * MILLI;
        answerAgainAndAgain(CopyRank.WORKING_SET, () -> movedBytes += PIECE_BYTES);

        assertThat(megabytesPerSecondOver(1)).isGreaterThan(13);
        assertThat(megabytesPerSecondOver(4)).isGreaterThan(13);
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
        throttle.answer(rank, PIECE_BYTES, this::countOnePiece);
        loop.runFor(1000 * MILLI);
        assertThat(movedBytes).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyThatIsAheadOfItsPaceStopsForAFullLoopAndResumesAfterwards(boolean isSource) {
        transfer(isSource);
        tickFor(5, LARGE_MOVE_BYTES);

        loop.neverIdle(true);
        tickFor(1, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(2)).isLessThan(0.5);

        loop.neverIdle(false);
        assertThat(megabytesPerSecondOver(1)).isGreaterThan(40);
    }

    /** After its grace it has the 12 MiB a second that no worker feels. */
    @Test
    void aSmallMoveUnderABacklogLandsLongBeforeItsDeadline() {
        long moveBytes = 330 << 20;
        transfer(false);
        loop.neverIdle(true);
        while (movedBytes < moveBytes) {
            throttle.tick(moveBytes - movedBytes, 0);
            loop.runFor(50 * MILLI);
            assertThat(loop.nanos() / 1e9).isLessThan(GRACE_SECONDS + 330.0 / 12 + 0.2);
        }
    }

    /** It falls behind for 90.1 s after its grace, until its pace has doubled. The 46.5% that are left then take 58.1 s. */
    @Test
    void aTrueShareLandsAtMostElevenSecondsLateOnALoopThatIsNeverIdle() {
        transfer(false);
        loop.neverIdle(true);

        assertThat(moveUntil(LARGE_MOVE_BYTES) / 1e9).isLessThan(DEADLINE_SECONDS + 11);
    }

    @Test
    void aFullLoopSlowsACopyThatIsBehindOnlyToItsShareOfThePace() {
        transfer(false);
        loop.neverIdle(true);
        tickFor(15, LARGE_MOVE_BYTES);
        double pace = LARGE_MOVE_BYTES / 1e6 / (DEADLINE_SECONDS - GRACE_SECONDS - 17.5);

        assertThat(megabytesPerSecondOver(5)).isCloseTo(PACE_ON_A_FULL_LOOP * pace, withinPercentage(2));
    }

    @Test
    void aMoveOfFiftyGigabytesKeepsItsPaceOnALoopThatIsHalfIdle() {
        long moveBytes = 33L << 30;
        work(0.5, 0, 0);
        transfer(false);
        while (movedBytes < moveBytes) {
            throttle.tick(moveBytes - movedBytes, 0);
            loop.runFor(50 * MILLI);
            assertThat(loop.nanos()).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos());
        }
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
    void theDeadlineOfASourceThatExitsEarnsTheFixedShareIfItCanBeMet() {
        transfer(false);
        loop.neverIdle(true);
        throttle.onSourceLeaving(100_000);
        assertThat(megabytesPerSecondOver(4)).isBetween(30.0, 45.0);

        throttle.onSourceLeaving(10_000);
        tickFor(1, LARGE_MOVE_BYTES);
        assertThat(megabytesPerSecondOver(4)).isLessThan(0.5);
    }

    @Test
    void thatShareGivesThreeFifthsOfThePaceThatTheDeadlineNeeds() {
        transfer(false);
        loop.neverIdle(true);
        throttle.onSourceLeaving(100_000);
        tickFor(1, LARGE_MOVE_BYTES);
        double pace = LARGE_MOVE_BYTES / 1e6 / (100 - 3);

        assertThat(megabytesPerSecondOver(4)).isCloseTo(PACE_ON_A_FULL_LOOP * pace, withinPercentage(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 100, 120})
    void thatDeadlineIsMetOnALoopThatIsAQuarterIdle(int seconds) {
        work(0.75, 0, 0);
        transfer(false);
        throttle.onSourceLeaving(1000L * seconds);

        assertThat(moveUntil(LARGE_MOVE_BYTES) / 1e9).isLessThanOrEqualTo(seconds);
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

    private boolean countOnePiece() {
        movedBytes++;
        return false;
    }

    /** Counts them as bytes. */
    private void absorbSlicesOfAMillisecond(CopyRank slices) {
        throttle.absorb(slices, () -> {
            loop.spend(MILLI);
            absorbSlicesOfAMillisecond(slices);
            return countOnePiece();
        });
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
            return false;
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
        long latency = commitDelayNanos
                + Math.max(0, linkFreeAt - loop.nanos())
                + (long) ((6 + 6 * random.nextExponential()) * MILLI);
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
