/**
 * From a call's effects to a commit that counts.
 *
 * <p>Writes gather in each range's {@code ChangedCells} and outputs in the term's {@code CommitDraft}. When the {@code CommitScheduler}
 * says so, the {@code Committer} seals them, appends them to the journal, and then has the outputs published.
 */
package dev.tidewater.engine.worker.commit;
