/**
 * The jobs that are simulated, each with an oracle that works out its right answers without the engine. {@code Ledger} uses
 * every kind of state; {@code Alarms} uses timers, windows and stages.
 */
package dev.tidewater.verify.sim.jobs;
