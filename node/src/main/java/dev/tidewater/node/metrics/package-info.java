/**
 * What machines watch: Prometheus metrics and the health probe. Nothing is counted here. A scrape asks the engine's loop for
 * the figures that it keeps anyway, so a node that nobody scrapes pays nothing. docs/monitoring.md lists the metrics.
 */
package dev.tidewater.node.metrics;
