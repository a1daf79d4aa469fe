/**
 * When a job should change its size or its layout by itself. Each policy is a small state machine that is told the time and
 * some figures, and gives advice; the controller acts on it. A new leader starts them afresh, which only makes them wait longer.
 *
 * <p>For example, five workers have been 90% busy for a while. The {@code WorkloadMeter} makes that a {@code Workload} of 4.5 workers,
 * and the {@code LoadPolicy} advises the size at which each would be about 70% busy.
 */
package dev.tidewater.engine.controller.autoscale;
