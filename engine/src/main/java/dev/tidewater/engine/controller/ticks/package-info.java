/**
 * Writes the job's ticks, which are described in {@link dev.tidewater.engine.time.ticks}.
 *
 * <p>Say that a worker's machine dies at noon, and with it the leader. A standby's {@code Ticker} goes on confirming the ends of the inputs ten
 * times a second, dates them by the dead leader's clock ({@code TickClock}), and has its {@code TickWriter} append those that show something
 * new. When the ranges have a new owner some seconds later, it reads from them in which order its backlog arrived.
 */
package dev.tidewater.engine.controller.ticks;
