/** A running job as operator commands see it, over HTTP. Nothing here loads Kafka's or Netty's classes. */
package dev.tidewater.node.remote;
