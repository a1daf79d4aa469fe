/**
 * The names of things: keys and their hashes, ranges, epochs and terms.
 *
 * <p>For example, the key {@code m17} lies in partition 3, and has a hash by {@code Keys}. Partition 3 with the lower half of the hashes
 * is a {@code Range}. When a plan gives that range to a worker's {@code Term}, that is a new {@code Epoch}. If the worker restarts it has
 * another term, so the range needs another epoch.
 */
package dev.tidewater.engine.keyspace;
