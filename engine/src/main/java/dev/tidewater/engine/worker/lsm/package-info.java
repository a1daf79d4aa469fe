/**
 * A range's committed state outside the cache, and its upkeep.
 *
 * <p>{@code RangeManifest} says where that state is, and {@code SstLoads} reads pages from it. {@code LsmMaintenance} keeps it short with
 * snapshots and {@code Compactor}. Every new run is a {@code SstDraft} until the store has it, and lies on the term's {@code LocalSstFiles}
 * for as long as anything holds it.
 *
 * <p>For example, a range's commits 1 to 500 are written to a new run. Once the store has that, the manifest names the run in place of
 * those commits, and the journal can be trimmed. Later the compactor merges it with its neighbours.
 */
package dev.tidewater.engine.worker.lsm;
