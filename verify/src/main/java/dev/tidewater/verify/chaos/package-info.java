/**
 * The black-box check: real processes under load and faults, seen only through stock Kafka and HTTP clients.
 *
 * <p>{@code clients} load the job, read from it and rescale it, and write all they send and get to a {@code record}.
 * The job is metering or {@code shop}.
 * {@code cluster} runs the processes and breaks them. {@code check} then holds the record against each promise of
 * docs/guarantees.md. The oracle and the checkers import neither the engine nor the job, so a mistake in those cannot
 * hide itself.
 */
package dev.tidewater.verify.chaos;
