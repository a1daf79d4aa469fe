package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays a source with one queue, and a range that always has more to fetch. */
class FetchWindowTest {
    private static final long MILLI = 1_000_000;
    private static final int MESSAGE_BYTES = 128 << 10;

    private final ManualLoop loop = new ManualLoop();
    private final FetchWindow window = new FetchWindow();
    private long sourceFreeAt;
    private long lastQueue;
    private long fetchedBytes;

    @ParameterizedTest
    @CsvSource({"10, 2", "100, 2", "100, 50"})
    void keepsASourceBusyAndItsQueueShort(int megabytesPerSecond, int roundTripMillis) {
        fetch(megabytesPerSecond, roundTripMillis);
        loop.runFor(5000 * MILLI);

        assertThat(fetchedBytes / 1e6 / 5).isGreaterThan(0.9 * megabytesPerSecond);
        assertThat(lastQueue / MILLI).isLessThan(100);
    }

    private void fetch(int megabytesPerSecond, int roundTripMillis) {
        while (window.hasRoom()) {
            window.onAsked(MESSAGE_BYTES);
            sourceFreeAt = Math.max(sourceFreeAt, loop.nanos()) + MESSAGE_BYTES * 1000L / megabytesPerSecond;
            lastQueue = sourceFreeAt - loop.nanos();
            long tookNanos = lastQueue + roundTripMillis * MILLI;
            loop.schedule(tookNanos, () -> {
                fetchedBytes += MESSAGE_BYTES;
                window.onAnswered(MESSAGE_BYTES, tookNanos);
                window.onEnded(MESSAGE_BYTES);
                fetch(megabytesPerSecond, roundTripMillis);
            });
        }
    }
}
