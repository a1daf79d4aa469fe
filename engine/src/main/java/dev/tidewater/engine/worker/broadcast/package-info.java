/**
 * Keeps a worker's copies of the job's broadcast tables.
 *
 * <p>Nothing of them is stored or committed. A range makes a call only once the copies have reached a confirmed end that was asked for
 * after the range began and after the call's event was read. Whatever an earlier owner had seen lies before that end, so a key never
 * goes back to an older table. {@code BroadcastGate} holds the range until then, {@code TableCopy} reads one topic into a
 * {@code RowIndex}, and {@code DecodedRows} is what a call sees of that.
 */
package dev.tidewater.engine.worker.broadcast;
