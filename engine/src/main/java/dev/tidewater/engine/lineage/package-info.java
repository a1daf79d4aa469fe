/** A range's committed state outside the cache, and its upkeep: snapshots, merges, and the files on this worker's disk. */
package dev.tidewater.engine.lineage;
