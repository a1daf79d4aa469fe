/**
 * Flink and Kafka Streams as engines of the benchmark. This side only starts their processes and talks to them over
 * HTTP, so neither's libraries are ever on the load generator's class path.
 */
package dev.tidewater.peers.engines;
