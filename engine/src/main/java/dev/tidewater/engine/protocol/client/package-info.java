/** Reads and operator commands, from any node to the node that can answer them. */
package dev.tidewater.engine.protocol.client;
