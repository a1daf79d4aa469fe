/**
 * Lazy post-copy: how state follows a range that has already changed hands.
 *
 * <p>{@link dev.tidewater.engine.worker.migration.RangeState} is an epoch's state, wherever it is so far. Its misses go to the
 * old owner by {@code OnDemandFetcher}. Behind them {@code WorkingSetCopy}, {@code SpanCopy} and {@code SstCopy} bring the
 * rest, in the idle time that the {@code MigrationThrottle} finds. {@code MigrationSource} is the old owner's side. Whatever an old owner
 * cannot give is read from its durable twin, which makes failover the same path with no source.
 *
 * <p>For example, a worker is given a range with 10 GB, and starts on its input at once. The first event's key is fetched from the old
 * owner in one round trip. Within seconds the keys in use have come, and the files follow over the next minutes. Only then may the old
 * owner forget the range.
 */
package dev.tidewater.engine.worker.migration;
