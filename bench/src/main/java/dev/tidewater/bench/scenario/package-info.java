/**
 * The named benchmarks and the demo. A {@link dev.tidewater.bench.scenario.Scenario} is a short script for a {@link
 * dev.tidewater.bench.scenario.Run}, with defaults of its own for the options that all share.
 */
package dev.tidewater.bench.scenario;
