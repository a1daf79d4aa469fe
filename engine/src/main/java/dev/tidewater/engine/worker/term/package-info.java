/**
 * What every part of one term is given: its ports, its settings, its identity, its memory and its files.
 *
 * <p>For example, a part that needs the time keeps {@code context.ports().loop()}, and one that writes a new format first asks
 * {@code context.features()}. Nothing here knows of ranges.
 */
package dev.tidewater.engine.worker.term;
