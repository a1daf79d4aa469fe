/**
 * What a scenario needs of a stream processor, and Tidewater's way of providing it. Another engine implements {@link
 * dev.tidewater.bench.engine.EngineProvider}, registers it as a service, and is chosen with {@code --engine}.
 */
package dev.tidewater.bench.engine;
