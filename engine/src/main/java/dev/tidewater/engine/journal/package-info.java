/**
 * The journal: the Kafka partition to which one term appends its commits.
 *
 * <p>{@code FencedAppender} writes {@code JournalRecord}s, and learns from each one's offset whether a fence came first.
 * {@code LogScan} and {@code CommitSequence} read them back. The package {@code output} publishes the results that they hold.
 */
package dev.tidewater.engine.journal;
