/**
 * Keeps a node from trusting the wrong store. The control log names a {@link dev.tidewater.engine.protocol.StoreMarker}, an
 * empty object that only the job's own store has. Each node's {@link dev.tidewater.engine.protocol.store.StoreGuard} looks for it
 * after every upload, before every deletion and now and then, and says what is wrong when the store is another or does not
 * answer.
 *
 * <p>For example, a worker's mount fails, and leaves an empty directory in the store's place. Its next upload succeeds there, but the
 * marker is missing. So the upload does not count, and the journal keeps those commits.
 */
package dev.tidewater.engine.protocol.store;
