package dev.tidewater.engine.time;

import dev.tidewater.engine.keyspace.Range;

/** A range's word that nothing more will come from its keys with a timestamp at or before the watermark. */
public record RangeWatermark(Range range, long watermark) {}
