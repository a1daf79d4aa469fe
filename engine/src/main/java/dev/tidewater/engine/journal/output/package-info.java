/**
 * The journal: writing it under a fence, reading it back, and publishing the outputs that it holds.
 *
 * <p>{@code FencedAppender} writes {@code JournalRecord}s, and {@code LogScan} and {@code CommitSequence} read them. Outputs gather in
 * an {@code OutputBuffer}; once their commit counts, the {@code Publisher} sends them through one {@code PartitionPublisher} a partition.
 * {@code OutputWatch} keeps each {@code OutputTopic}'s size limit and recent ends up to date.
 * A {@code OutputRecovery} hands the publisher what a fenced term has left unpublished.
 */
package dev.tidewater.engine.journal.output;
