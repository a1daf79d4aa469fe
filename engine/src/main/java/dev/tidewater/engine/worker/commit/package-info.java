/**
 * From a call's effects to a commit that counts.
 *
 * <p>Writes gather in each range's {@code ChangedCells} and outputs in the term's {@code CommitDraft}. When the {@code CommitScheduler}
 * says so, the {@code Committer} seals them, appends them to the journal, and then has the outputs published.
 *
 * <p>For example, two ranges each process some events within one commit interval. Their changed cells, their new offsets and their
 * results go into one record of the journal. Once Kafka has acknowledged that where the term expected it, the results are sent to their
 * topics.
 */
package dev.tidewater.engine.worker.commit;
