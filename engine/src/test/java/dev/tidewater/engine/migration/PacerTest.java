package dev.tidewater.engine.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Settings;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays the loop, and a link with one queue that pieces and commits share. */
class PacerTest implements Loop {
    private static final long MILLI = 1_000_000;
    private static final int PIECE_BYTES = Settings.DEFAULTS.transferChunkBytes();
    private static final int SECONDS = 30;

    private final TreeMap<Long, Runnable> due = new TreeMap<>();
    private final Random random = new Random(1);
    private final Pacer pacer = new Pacer(this, Settings.DEFAULTS);
    private long now;
    private long linkFreeAt;
    private long longestQueue;
    private long movedBytes;

    @ParameterizedTest
    @CsvSource({"20, 1", "20, 30", "120, 1", "120, 30"})
    void usesMostOfALinkAndKeepsItsQueueShort(int megabytesPerSecond, int answerMillis) {
        commit();
        tick(0);
        runUntil(2000 * MILLI);
        for (int piece = 0; piece < 64; piece++) {
            pull(megabytesPerSecond, answerMillis);
        }
        runUntil(now + SECONDS * 1000 * MILLI);

        assertThat(movedBytes / 1e6 / SECONDS).isGreaterThan(0.7 * megabytesPerSecond);
        assertThat(longestQueue / MILLI).isLessThan(60);
    }

    @Test
    void answersGoOutWhileAsksWaitForTheirOwn() {
        for (int piece = 0; piece < 64; piece++) {
            pacer.ask(Pacer.WORKING_SET, PIECE_BYTES, ended -> {});
        }
        pacer.answer(Pacer.RUNS, PIECE_BYTES, () -> movedBytes++);
        runUntil(1000 * MILLI);
        assertThat(movedBytes).isOne();
    }

    @Test
    void runsStandAsideForEventsThatAreFarBehindButNotForEver() {
        pacer.tick(1 << 30, 0);
        pacer.onQueueing(1000 * MILLI, false);
        pull(120, 1);
        while (movedBytes == 0) {
            runUntil(now + Settings.DEFAULTS.tickInterval().toNanos());
            pacer.onQueueing(1000 * MILLI, false);
            pacer.tick(1 << 30, 0);
            assertThat(now).isLessThan(Settings.DEFAULTS.moveDeadline().toNanos() / 10);
        }
        assertThat(now).isGreaterThan(5000 * MILLI);
    }

    private void pull(int megabytesPerSecond, int answerMillis) {
        pacer.ask(
                Pacer.RUNS,
                PIECE_BYTES,
                ended -> schedule(answerMillis * MILLI, () -> {
                    linkFreeAt = Math.max(linkFreeAt, now) + PIECE_BYTES * 1000L / megabytesPerSecond;
                    longestQueue = Math.max(longestQueue, linkFreeAt - now);
                    schedule(linkFreeAt - now, () -> {
                        movedBytes += PIECE_BYTES;
                        ended.run();
                        pull(megabytesPerSecond, answerMillis);
                    });
                }));
    }

    private void commit() {
        long latency = Math.max(0, linkFreeAt - now) + (long) ((6 + 6 * random.nextExponential()) * MILLI);
        schedule(latency, () -> {
            pacer.onCommit(latency);
            commit();
        });
    }

    private void tick(long bytesToMove) {
        pacer.tick(bytesToMove, 0);
        schedule(Settings.DEFAULTS.tickInterval(), () -> tick(movedBytes > 0 ? 1 << 30 : 0));
    }

    private void runUntil(long end) {
        while (!due.isEmpty() && due.firstKey() < end) {
            now = due.firstKey();
            due.remove(now).run();
        }
        now = end;
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        long at = now + delayNanos;
        while (due.putIfAbsent(at, action) != null) {
            at++;
        }
    }

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
