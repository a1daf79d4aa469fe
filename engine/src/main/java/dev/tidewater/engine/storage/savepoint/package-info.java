/**
 * Savepoints as they lie in the store. Each is a set of objects that needs nothing from the
 * job that it was taken of: neither its runs, nor its journal, nor its control log.
 *
 * <pre>
 * savepoint.-pool.ID.tN.rN.run  a run that it has added to the pool, where later savepoints of its job may share it
 * savepoint.ID.pooled           it has joined that pool
 * savepoint.ID.tN.rN.run        a run of its own, if it was imported or taken at feature level 0
 * savepoint.ID.manifest         written last; without it there is no savepoint
 * savepoint.ID.INSTANCE.N.claim a job that was started from it, and still reads its runs
 * savepoint.ID.deleting         a deletion is under way, or was cut short
 * </pre>
 *
 * <p>Everything here blocks, so the engine calls it from tasks.
 */
package dev.tidewater.engine.storage.savepoint;
