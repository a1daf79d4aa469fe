/**
 * Publishing the results that commits hold, each exactly once.
 *
 * <p>Outputs gather in an {@code OutputBuffer}. Once their commit is durable, the {@code Publisher} sends them through one
 * {@code PartitionPublisher} for each partition. {@code OutputWatch} keeps each {@code OutputTopic}'s size limit and recent ends up
 * to date. {@code OutputRecovery} hands the publisher what a fenced term has left unpublished.
 *
 * <p>For example, a commit holds the results with sequence numbers 10 to 14 for one partition, and its worker dies after sending the
 * first three. The controller finds those in the partition under the worker's producer id, and sends only 13 and 14.
 */
package dev.tidewater.engine.journal.output;
