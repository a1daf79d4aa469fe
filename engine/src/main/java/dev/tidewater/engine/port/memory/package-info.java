/** Ports that keep everything in this process and never fail, for running the engine where nothing has to last. */
package dev.tidewater.engine.port.memory;
