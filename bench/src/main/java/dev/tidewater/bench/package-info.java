/**
 * The benchmark, which sees an engine only as a client does: through Kafka, HTTP and its launcher.
 *
 * <p>A {@code scenario} tells an {@code engine} to rescale or fail while the {@code load} runs. Every answer goes
 * through {@code check}, which asks the {@code oracle}, and {@code report} turns the timings into the job's figures.
 */
package dev.tidewater.bench;
