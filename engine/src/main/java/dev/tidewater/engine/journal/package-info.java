/**
 * The journal: the Kafka partition to which one term appends its commits.
 *
 * <p>{@code FencedAppender} writes {@code JournalRecord}s, and learns from each one's offset whether a fence came first.
 * {@code LogScan} and {@code CommitSequence} read them back. The package {@code output} publishes the results that they hold.
 *
 * <p>For example, a worker's last commit lies at offset 40, so it expects the next at 41. The controller has taken it for dead, and its
 * fence lands there first. The commit is acknowledged at 42, so the worker knows that it does not count, and publishes none of it.
 */
package dev.tidewater.engine.journal;
