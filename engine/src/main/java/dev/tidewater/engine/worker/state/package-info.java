/**
 * How the rest of a worker uses state in memory, whatever its layout there.
 *
 * <p>A term has one {@code StateMemory}, which makes a {@code StateBackend} for each epoch. The backend opens a key as a {@code KeyHandle}.
 * A call reads and writes that key through a {@code CallState}, which keeps its {@code WriteSet} apart. {@code worker.cache} implements all
 * four, and no other package but {@code worker.term} may name it. {@code StateBackendContract} tests what these interfaces promise.
 *
 * <p>For example, an event adds one to a count that memory lacks. The read misses, so the call is parked and the backend loads a page from
 * its {@code PageSource}. The call goes on and writes 8. At its turn that write is applied, as part of commit 41. The backend must now keep
 * the count until it hears that commit 41 has been flushed. After that it may evict it, and a later read loads the 8 again.
 */
package dev.tidewater.engine.worker.state;
