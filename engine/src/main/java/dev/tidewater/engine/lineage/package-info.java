/**
 * A range's committed state outside the cache, and its upkeep.
 *
 * <p>{@code Lineage} says where that state is, and {@code RunLoads} reads pages from it. {@code Upkeep} keeps it short with
 * snapshots and {@code Merges}. Every new run is a {@code RunDraft} until the store has it, and lies on the term's {@code RunShelf}
 * for as long as anything holds it.
 */
package dev.tidewater.engine.lineage;
