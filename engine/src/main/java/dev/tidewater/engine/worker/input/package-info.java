/**
 * The input topic: each range reads at its own offset, and ranges that are near each other share their reads.
 *
 * <p>For example, two ranges on one worker each have half of partition 3. The {@code InputFetcher} reads that partition once, and offers
 * the {@code InputBatch} to both. Each one's {@code InputQueue} keeps only the records whose keys it owns.
 */
package dev.tidewater.engine.worker.input;
