package dev.tidewater.engine.worker.migration;

import dev.tidewater.engine.port.Loop;
import java.time.Duration;

/**
 * Tells whether a byte on the network costs this machine more than compressing it would. Through a plain network card it does not. Through a
 * tunnel or a sidecar it does, and that shows as processor time outside this process, which rises with the copy. A wrong answer costs about
 * a nanosecond a byte. See journal/decisions/files-as-they-lie.md.
 */
final class WireCost {
    private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

    /** Compressing costs each end about 1.3 ns a byte, and halves the bytes. */
    private static final double DEAR_NANOS_PER_BYTE = 2.6;

    private static final double COMPRESSED_SHARE = 0.5;

    /** What fewer bytes in a period cost is lost in the noise. */
    private static final long TELLING_BYTES = 8 << 20;

    private static final double PERIODS_REMEMBERED = 8;

    private final Loop loop;
    private long startNanos;
    private long outsideAtStartNanos;
    private long bytes;
    private double restingCores = Double.NaN;
    private double nanosPerByte;

    WireCost(Loop loop, long nowNanos) {
        this.loop = loop;
        this.startNanos = nowNanos;
        this.outsideAtStartNanos = loop.outsideCpuNanos();
    }

    boolean isDear() {
        return nanosPerByte > DEAR_NANOS_PER_BYTE;
    }

    void onCopied(int pieceBytes, boolean isCompressed) {
        bytes += isCompressed ? (long) (COMPRESSED_SHARE * pieceBytes) : pieceBytes;
    }

    void tick(long nowNanos) {
        long nanos = nowNanos - startNanos;
        if (nanos < PERIOD_NANOS) {
            return;
        }
        long outsideNanos = loop.outsideCpuNanos();
        double cores = (double) (outsideNanos - outsideAtStartNanos) / nanos;
        if (bytes == 0) {
            restingCores =
                    Double.isNaN(restingCores) ? cores : restingCores + (cores - restingCores) / PERIODS_REMEMBERED;
        } else if (bytes >= TELLING_BYTES && !Double.isNaN(restingCores)) {
            nanosPerByte += ((cores - restingCores) * nanos / bytes - nanosPerByte) / PERIODS_REMEMBERED;
        }
        startNanos = nowNanos;
        outsideAtStartNanos = outsideNanos;
        bytes = 0;
    }
}
