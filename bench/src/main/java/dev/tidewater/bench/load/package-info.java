/**
 * Sends the metering job's load and reads its outputs, with stock Kafka and HTTP clients.
 *
 * <p>Input and outputs share a partitioner, so the work divides by partition with nothing in common: among processes
 * (a {@link dev.tidewater.bench.load.Shard}) and, inside one, among lanes, each a sender thread and a receiver thread.
 */
package dev.tidewater.bench.load;
