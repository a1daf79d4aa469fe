/**
 * Kafka's serdes as codecs. This is apart from {@code dev.tidewater.codecs}, whose bytes the engine trusts: to an upgrade, a serde is
 * the job's own code.
 */
package dev.tidewater.serde;
