/** Runs Apache Kafka's own server from its Maven artifacts, so that a local cluster needs nothing installed. */
package dev.tidewater.broker;
