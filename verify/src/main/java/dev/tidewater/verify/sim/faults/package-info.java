/**
 * The {@code Nemesis} decides when a fault strikes and whom, and {@code Sabotage} carries it out. {@code LateCommits} and
 * {@code LongAbsence} stage two that chance would too seldom bring about.
 */
package dev.tidewater.verify.sim.faults;
