package dev.tidewater.engine.time;

/**
 * How the time of day moves the watermark of a quiet partition.
 *
 * @param timeoutMillis how long it must have been quiet
 * @param behindMillis how far the watermark then stays behind
 */
public record Idleness(long timeoutMillis, long behindMillis) {}
