/**
 * Publishing the results that commits hold, each exactly once.
 *
 * <p>Outputs gather in an {@code OutputBuffer}. Once their commit is durable, the {@code Publisher} sends them through one
 * {@code PartitionPublisher} for each partition. {@code OutputWatch} keeps each {@code OutputTopic}'s size limit and recent ends up
 * to date. {@code OutputRecovery} hands the publisher what a fenced term has left unpublished.
 */
package dev.tidewater.engine.journal.output;
