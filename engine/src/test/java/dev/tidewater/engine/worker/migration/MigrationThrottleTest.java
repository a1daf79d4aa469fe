package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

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

    private final ManualLoop loop = new ManualLoop();
    private final Random random = new Random(1);
    private final MigrationThrottle pacer = new MigrationThrottle(loop, Settings.DEFAULTS);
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
    void aLoopThatHasNoReserveStillEndsTheMoveByItsDeadline() {
        long moveBytes = 4L << 30;
        work(0.9, 0, 0);
        for (int piece = 0; piece < 64; piece++) {
            pull(1000, 1);
        }
        while (movedBytes < moveBytes) {
            pacer.tick(moveBytes - movedBytes, 0);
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
            answerAgainAndAgain(MigrationThrottle.RUNS, () -> {});
        }
        pacer.answer(MigrationThrottle.RUNS + 1, PIECE_BYTES, () -> movedBytes++);
        tickFor(4, 1 << 30);
        assertThat(movedBytes).isOne();
        assertThat(loop.nanos())
                .isLessThan(PreviousOwners.bulkTimeout(Settings.DEFAULTS).toNanos());
    }

    @Test
    void aPieceThatStandsAsideGoesAtOnceWhenItsSourceIsLostAndEventsWaitForIt() {
        int[] rank = {MigrationThrottle.RUNS};
        pacer.tick(1 << 30, 0);
        pacer.onQueueing(1000 * MILLI, true);
        pacer.ask(() -> rank[0], PIECE_BYTES, ended -> movedBytes++);
        pacer.hurry();
        loop.runFor(10 * MILLI);
        assertThat(movedBytes).isZero();

        rank[0] = MigrationThrottle.LOST_WORKING_SET;
        pacer.hurry();
        assertThat(movedBytes).isOne();
    }

    @Test
    void aWorkingSetIsNotSlowedForAFullLoop() {
        work(0.9, 0, 0);
        answerAgainAndAgain(MigrationThrottle.WORKING_SET, () -> movedBytes += PIECE_BYTES);
        tickFor(5, 1 << 30);
        assertThat(movedBytes / 1e6 / 5).isGreaterThan(18);
    }

    @Test
    void answersGoOutWhileAsksWaitForTheirOwn() {
        for (int piece = 0; piece < 64; piece++) {
            pacer.ask(MigrationThrottle.WORKING_SET, PIECE_BYTES, ended -> {});
        }
        pacer.answer(MigrationThrottle.RUNS, PIECE_BYTES, () -> movedBytes++);
        loop.runFor(1000 * MILLI);
        assertThat(movedBytes).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runsStandAsideForEventsThatAreFarBehindForAFifthOfTheDeadlineAtMost(boolean couldRun) {
        pacer.tick(1 << 30, 0);
        pacer.onQueueing(1000 * MILLI, couldRun);
        pull(120, 1);
        while (movedBytes == 0) {
            loop.runFor(Settings.DEFAULTS.tickInterval().toNanos());
            pacer.onQueueing(1000 * MILLI, couldRun);
            pacer.tick(1 << 30, 0);
            assertThat(loop.nanos()).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos() / 5 + 1000 * MILLI);
        }
        assertThat(loop.nanos()).isGreaterThan(5000 * MILLI);
    }

    @Test
    void runsStandAsideForEventsThatAreFarBehindButStillEndByTheDeadline() {
        long moveBytes = 6L << 30;
        pacer.tick(moveBytes, 0);
        pacer.onQueueing(1000 * MILLI, true);
        for (int piece = 0; piece < 64; piece++) {
            pull(120, 1);
        }
        while (movedBytes < moveBytes) {
            loop.runFor(Settings.DEFAULTS.tickInterval().toNanos());
            pacer.onQueueing(1000 * MILLI, true);
            pacer.tick(Math.max(0, moveBytes - movedBytes), 0);
            assertThat(movedBytes == 0 || loop.nanos() > 5000 * MILLI).isTrue();
            assertThat(loop.nanos()).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos());
        }
    }

    private void pull(int megabytesPerSecond, int answerMillis) {
        pacer.ask(
                MigrationThrottle.RUNS,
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

    private void answerAgainAndAgain(int rank, Runnable onAnswered) {
        pacer.answer(rank, PIECE_BYTES, () -> {
            onAnswered.run();
            answerAgainAndAgain(rank, onAnswered);
        });
    }

    private void tickFor(int seconds, long bytesToMove) {
        for (int ticks = 0; ticks < 20 * seconds; ticks++) {
            loop.runFor(50 * MILLI);
            pacer.tick(bytesToMove, 0);
        }
    }

    private boolean isPressedAfter(int seconds, long bytesToMove) {
        tickFor(seconds, bytesToMove);
        return pacer.isPressed();
    }

    private void work(double shareForEvents, double secondsPerByte, long chargedBytes) {
        long bytes = movedBytes;
        loop.wasBusyFor((long) (shareForEvents * MILLI + secondsPerByte * 1e9 * (double) (bytes - chargedBytes)));
        loop.schedule(MILLI, () -> work(shareForEvents, secondsPerByte, bytes));
    }

    private void commit() {
        long latency = Math.max(0, linkFreeAt - loop.nanos()) + (long) ((6 + 6 * random.nextExponential()) * MILLI);
        loop.schedule(latency, () -> {
            pacer.onCommit(latency);
            commit();
        });
    }

    private void tick(long bytesToMove) {
        pacer.tick(bytesToMove, 0);
        loop.schedule(Settings.DEFAULTS.tickInterval(), () -> tick(movedBytes > 0 ? 1 << 30 : 0));
    }
}
