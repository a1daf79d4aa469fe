/**
 * Decides what a range does next: run an event, fire a timer, or wait.
 *
 * <p>Each range has one {@code Sequencer}. It reads the range's input and its {@code TimerSchedule}, and asks a {@code Gate} whether the
 * tables that the call would read are ready. Nothing here touches a key's state, so the order of calls cannot depend on what is cached.
 *
 * <p>For example, a range's watermark is 100, it has a timer at 90 and an event is queued. {@code next()} answers {@code TIMER}. Once that
 * has fired it answers {@code EVENT}, or {@code TABLE} while a broadcast table has yet to catch up with the event. When the event is gone
 * it answers {@code NO_INPUT}.
 */
package dev.tidewater.engine.worker.order;
