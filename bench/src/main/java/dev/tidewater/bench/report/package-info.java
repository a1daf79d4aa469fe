/**
 * Turns a run's {@link dev.tidewater.bench.report.Recording} into the metering job's figures. Recordings keep whole
 * histograms, so those of a run's shards merge exactly.
 */
package dev.tidewater.bench.report;
