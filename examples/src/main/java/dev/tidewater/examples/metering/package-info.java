/**
 * Rolling usage totals and anomaly counters for power meters. Start with {@link Metering}.
 *
 * <p>It is the job of the benchmarks, and is written as anybody would write it: one value and one map, with no caching or
 * reading ahead of its own. A meter's 35 days take about 50 KB.
 */
package dev.tidewater.examples.metering;
