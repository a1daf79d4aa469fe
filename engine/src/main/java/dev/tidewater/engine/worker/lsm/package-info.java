/**
 * A range's committed state outside the cache, and its upkeep.
 *
 * <p>{@code RangeManifest} says where that state is, and {@code SstLoads} reads pages from it. {@code LsmMaintenance} keeps it short with
 * snapshots and {@code Compactor}. Every new run is a {@code SstDraft} until the store has it, and lies on the term's {@code LocalSstFiles}
 * for as long as anything holds it.
 */
package dev.tidewater.engine.worker.lsm;
