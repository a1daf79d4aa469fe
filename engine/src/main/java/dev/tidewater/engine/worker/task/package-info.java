/**
 * One range at work.
 *
 * <p>{@code RangeTask} is an epoch's life. While it is open, its {@code RangeProcessor} applies events and timers in order. When one
 * misses, the {@code Stall} loads its page and looks ahead for more.
 */
package dev.tidewater.engine.worker.task;
