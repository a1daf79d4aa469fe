/**
 * Keeps a worker's copies of the job's broadcast tables, and shows each call the version that its event found.
 *
 * <p>No row is stored or committed. A range makes a call only once the copies have reached a confirmed end that was asked for after the
 * range began and after the call's event was read. {@code BroadcastGate} holds the range until then. {@code TableCopy} reads one topic
 * into a {@code RowIndex}, {@code TableHistory} keeps the rows that were replaced, and {@code DecodedRows} is what a call sees of them.
 * {@code DroppedVersions} reads those again that the history has had no room for.
 *
 * <p>{@code RangeTurns} gives each call a turn, which names the tables' offsets. {@code InputTurns} finds those in the windows of an
 * input's records. {@code SentTurns} reads them from envelopes, and makes a record wait until all senders have come as far.
 * {@code RangeLookups} raises the cut to what the call's key has seen, so that a key never goes back to an older table.
 *
 * <p>{@code StampRule} decides where there is no recorded order: in a gap, after an operator's answer, and below feature level 3. It gives
 * a call a {@code LookupTime}, and {@code VersionChoice} finds the rows of that time.
 */
package dev.tidewater.engine.worker.broadcast;
