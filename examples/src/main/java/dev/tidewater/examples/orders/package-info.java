/** A job between two Kafka Connect connectors. Its database and their settings are in {@code examples/connect}. */
package dev.tidewater.examples.orders;
