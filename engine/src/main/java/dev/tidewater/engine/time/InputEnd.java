package dev.tidewater.engine.time;

import java.util.Optional;

/**
 * Where one partition ends for a job that was created with {@code --until}.
 *
 * @param lastWatermark empty if the job ends at offsets alone, and so closes only the windows that the records themselves close
 * @param dropsLaterEvents whether an event whose time is above that watermark is passed over
 * @param watermarkAtOffset what the watermark rises to at that offset, unless it is higher
 */
public record InputEnd(
        long offset, Optional<Long> lastWatermark, boolean dropsLaterEvents, Optional<Long> watermarkAtOffset) {
    boolean drops(long eventMillis) {
        return dropsLaterEvents && lastWatermark.isPresent() && eventMillis > lastWatermark.get();
    }

    long cap(long watermark) {
        return lastWatermark.isPresent() ? Math.min(watermark, lastWatermark.get()) : watermark;
    }

    long watermarkAt(long readOffset) {
        return readOffset >= offset ? watermarkAtOffset.orElse(WatermarkRule.NONE) : WatermarkRule.NONE;
    }
}
