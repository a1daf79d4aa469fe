package dev.tidewater.engine.worker.lsm;

import dev.tidewater.engine.port.Ports;
import java.io.IOException;
import java.time.Duration;

/**
 * Spreads uploads over time. At full speed a merged run fills a small link for seconds, and commits queue behind it. A few
 * times the rate at which state changes is enough to keep up; the more runs wait to be merged, the faster it goes.
 */
public final class UploadPace {
    private static final double MIN_BYTES_PER_SECOND = 8 << 20;
    private static final double TIMES_RATE_OF_CHANGE = 8;
    private static final int USUAL_LAYERS = 10;
    private static final int LAYERS_PER_DOUBLING = 3;
    private static final long PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    private final Ports ports;
    private long periodStartNanos;
    private long periodBytes;
    private double changedBytesPerSecond;

    /** Written on the loop and read by uploads. */
    private volatile double nanosPerByte = 1e9 / MIN_BYTES_PER_SECOND;

    UploadPace(Ports ports) {
        this.ports = ports;
        this.periodStartNanos = ports.loop().nanos();
    }

    public void onChanges(int bytes) {
        periodBytes += bytes;
    }

    /** @param urgent whether processing will soon have to wait for a snapshot */
    public void tick(int mostLayers, boolean urgent) {
        long elapsedNanos = ports.loop().nanos() - periodStartNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            changedBytesPerSecond = periodBytes * 1e9 / elapsedNanos;
            periodStartNanos += elapsedNanos;
            periodBytes = 0;
        }
        double rate = Math.max(MIN_BYTES_PER_SECOND, TIMES_RATE_OF_CHANGE * changedBytesPerSecond);
        nanosPerByte =
                urgent ? 0 : Math.scalb(1e9 / rate, -Math.max(0, mostLayers - USUAL_LAYERS) / LAYERS_PER_DOUBLING);
    }

    /** Called by an upload before it takes some more bytes. */
    void await(int bytes) throws IOException {
        ports.tasks().pause((long) (bytes * nanosPerByte));
    }
}
