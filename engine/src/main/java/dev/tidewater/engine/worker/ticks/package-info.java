/**
 * Tells a range when each of its records reached Kafka, and which version of the broadcast tables belongs to that moment.
 *
 * <p>Say that a range reads offset 71. If it confirmed an end of 70 a moment ago ({@code SeenEnds}), it has kept up. The record's window runs
 * from then until now, and its cut is the next that the worker confirms ({@code TableCuts}). If the range has just been taken over after an
 * hour, it has no such end. It then searches the controllers' ticks ({@code TickSearch}, {@code TickPages}) for the last that lacked offset 71 and
 * the first that had it, and gets much the same window. If no controller ran either, the window stays an hour wide, and is a gap.
 *
 * <p>A range asks its {@code RecordWindows}, and a term's {@code InputOrder} holds what its ranges share. See docs/protocol/ticks.md.
 */
package dev.tidewater.engine.worker.ticks;
