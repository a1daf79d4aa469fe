/**
 * Keeps a worker's copies of the job's broadcast tables, and shows each call the version of its time.
 *
 * <p>No row is stored or committed. A range makes a call only once the copies have reached a confirmed end that was asked for after the
 * range began and after the call's event was read. {@code BroadcastGate} holds the range until then. {@code TableCopy} reads one topic
 * into a {@code RowIndex}, {@code TableHistory} keeps the rows that were replaced, and {@code DecodedRows} is what a call sees of them.
 *
 * <p>{@code RangeLookups} gives each call a {@code LookupTime}, and {@code VersionChoice} finds the rows of that time, or asks an operator.
 * Commits record how far a range's calls have come, so that a key never goes back to an older table.
 */
package dev.tidewater.engine.worker.broadcast;
