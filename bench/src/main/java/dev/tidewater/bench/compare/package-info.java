/**
 * Puts several engines through the same scenarios, one after another, and sets their reports side by side in a table
 * and a chart. It knows an engine only by its name; Flink and Kafka Streams are in {@code bench/peers}.
 */
package dev.tidewater.bench.compare;
