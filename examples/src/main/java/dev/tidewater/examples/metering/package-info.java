/**
 * Rolling usage totals and anomaly counters for power meters. Start with {@link Metering}.
 *
 * <p>It shows how to shape large state: a meter's 35 days take about 50 KB, but all that an ordinary reading needs is
 * in one small value, the {@link Meter}. The rest is a map, which {@link History} touches as little as it can.
 */
package dev.tidewater.examples.metering;
