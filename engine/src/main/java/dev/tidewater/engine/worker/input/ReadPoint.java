package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.time.Watermark;

/**
 * A place in a source from which a range could read on.
 *
 * @param watermark the source's, before the record at that offset
 * @param ofPartition the same by its partition's records alone, without the floor of a growth
 */
public record ReadPoint(long offset, Watermark watermark, Watermark ofPartition) {}
