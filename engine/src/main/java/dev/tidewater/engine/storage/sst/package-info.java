/**
 * Runs: immutable sorted files of cells, which read the same from a worker's disk and from the snapshot store.
 *
 * <pre>
 * run     = segment..., root
 * segment = data block..., index
 * </pre>
 *
 * <p>Data blocks hold groups in the order of (hash, key); a big key goes on over several groups and blocks. An index
 * says where its segment's blocks start, and has a filter of its keys and perhaps one of its map entries. The root says where the segments start. So a cold read costs
 * a root, an index and a block however big the file is, and the keys of a slice lie in one stretch of it. Where indexes are small
 * the root repeats them, so that a read from the store costs only its block once the root is known.
 *
 * <p>{@link dev.tidewater.engine.storage.sst.SstFiles} writes and reads runs. It blocks, so it is called from tasks. {@link
 * dev.tidewater.engine.storage.sst.CompactionPolicy} says which runs to merge, {@code Purge} frees dead bytes, and
 * {@code CompactionPlanner} cuts both into pieces.
 */
package dev.tidewater.engine.storage.sst;
