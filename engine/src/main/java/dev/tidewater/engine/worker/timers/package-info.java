/**
 * A range's timers, as far as memory holds them.
 *
 * <p>Timers are stored as cells, in order of time. {@code KeyGroupTimers} holds the earliest of one key group, and
 * {@code TimerQueue} finds the next that is due among all the key groups of a range.
 *
 * <p>For example, a range has a million timers for the end of the month, and ten for the next second. Memory holds those ten and a few
 * more. The others stay in runs until they are about to fall due.
 */
package dev.tidewater.engine.worker.timers;
