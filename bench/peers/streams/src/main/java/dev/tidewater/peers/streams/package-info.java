/**
 * The metering job on Kafka Streams' Processor API; start with {@link dev.tidewater.peers.streams.StreamsMetering}. Its
 * tuning is in {@code streams.properties} of the module {@code engines}.
 */
package dev.tidewater.peers.streams;
