/**
 * Gives each event of a join the row that it would have seen if the job had never been behind.
 *
 * <p>Both sides of a join reach it through one internal topic, in any order. Neither is reordered. An event waits until the table has
 * caught up with it, and a row's earlier versions are kept until the stream has. {@code ConfirmedEnds} finds out how far a source has
 * come, {@code SenderProgress} reads that from the marks in an internal topic, and {@code AlignedJoin} acts on it. See
 * docs/protocol/joins.md.
 *
 * <p>For example, an order of 10:01 reaches the join before its customer's row of 10:00, so it is held in the key's state. When the
 * table's senders have come as far as 10:01, the order is joined with that row, even if one of 10:02 has arrived meanwhile.
 */
package dev.tidewater.engine.worker.join;
