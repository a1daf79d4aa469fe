/**
 * Lazy post-copy: how state follows a range that has already changed hands.
 *
 * <p>{@link dev.tidewater.engine.worker.migration.RangeState} is an epoch's state, wherever it is so far. Its misses go to the
 * old owner by {@code OnDemandFetcher}. Behind them {@code WorkingSetCopy}, {@code SpanCopy} and {@code SstCopy} bring the
 * rest, at the rate that the {@code MigrationThrottle} allows. {@code MigrationSource} is the old owner's side. Whatever an old owner
 * cannot give is read from its durable twin, which makes failover the same path with no source.
 */
package dev.tidewater.engine.worker.migration;
