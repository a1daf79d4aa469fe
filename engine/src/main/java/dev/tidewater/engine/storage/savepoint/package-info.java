/**
 * Savepoints as they lie in the store. Each is a set of objects under a prefix of its own, which needs nothing from the
 * job that it was taken of: neither its runs, nor its journal, nor its control log.
 *
 * <pre>
 * savepoint.ID.tN.rN.run        at most two runs for each range
 * savepoint.ID.manifest         written last; without it there is no savepoint
 * savepoint.ID.INSTANCE.N.claim a job that was started from it, and still reads its runs
 * savepoint.ID.deleting         a deletion is under way, or was cut short
 * </pre>
 *
 * <p>Everything here blocks, so the engine calls it from tasks.
 */
package dev.tidewater.engine.storage.savepoint;
