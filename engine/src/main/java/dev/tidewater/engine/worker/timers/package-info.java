/**
 * A range's timers, as far as memory holds them.
 *
 * <p>Timers are stored as cells, in order of time. {@code KeyGroupTimers} holds the earliest of one key group, and
 * {@code TimerQueue} finds the next that is due among all the key groups of a range.
 */
package dev.tidewater.engine.worker.timers;
