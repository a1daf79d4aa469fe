/**
 * What a worker measures of itself, for operators and its log.
 *
 * <p>For example, the {@code Sampler} times about a thousand events a second. Their latencies go to the leader with the next heartbeat,
 * and appear in {@code tidewater status}.
 */
package dev.tidewater.engine.worker.metrics;
