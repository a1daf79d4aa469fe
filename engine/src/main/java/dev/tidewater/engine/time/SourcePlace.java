package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;

/**
 * What a record of an input has from its own partition, even if its range reads several.
 *
 * @param watermark that partition's, just before the record
 * @param generation how often the topic had grown when the record's key was given that partition
 */
public record SourcePlace(Watermark watermark, int generation) {
    /** A record with this place gets no mark. */
    public static final SourcePlace UNKNOWN = new SourcePlace(Watermark.NONE, 0);

    /** Knows the places of the records that one range has queued. */
    public interface Finder {
        /** @param ofRange the watermark that the record's call has */
        SourcePlace placeOf(Records records, int index, Watermark ofRange);
    }
}
