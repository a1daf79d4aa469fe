/**
 * Reads and operator commands, from any node to the node that can answer them.
 *
 * <p>For example, to read a key, the {@code Client} asks the leader who owns it, and remembers the answer. If the key has moved since,
 * the old owner declines, and the client asks the leader again.
 */
package dev.tidewater.engine.protocol.client;
