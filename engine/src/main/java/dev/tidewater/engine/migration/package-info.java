/**
 * Lazy post-copy: how state follows a range that has already changed hands.
 *
 * <p>{@link dev.tidewater.engine.migration.RangeState} is an epoch's state, wherever it is so far. Its misses go to the
 * old owner by {@code FirstTouch}. Behind them {@code WorkingSetCopy}, {@code SpanCopy} and {@code RunCopy} bring the
 * rest, at the rate that the {@code Pacer} allows. {@code Departures} is the old owner's side. Whatever an old owner
 * cannot give is read from its durable twin, which makes failover the same path with no source.
 */
package dev.tidewater.engine.migration;
