/**
 * Ports that keep everything in this process and never fail, for running the engine where nothing has to last.
 *
 * <p>For example, a spare warms up by running the engine on a {@code MemoryLog}, which no other process can see.
 */
package dev.tidewater.engine.port.memory;
