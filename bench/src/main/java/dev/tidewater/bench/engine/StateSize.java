package dev.tidewater.bench.engine;

/**
 * One worker's state.
 *
 * @param storedBytes as encoded, with old versions and deletions that are yet to be compacted away
 * @param cachedBytes the memory that holds some of it now
 */
public record StateSize(long storedBytes, long cachedBytes) {}
