/**
 * A term from its beginning to its end, as the leader sees it.
 *
 * <p>{@code Admissions} gives a worker its term, once {@code CompatibilityGate} has passed its code. The {@code HeartbeatTracker} keeps what its
 * heartbeats say, and {@code Assignments} tells it what to hold. The {@code FailureDetector} decides when to give up on it, and
 * {@code TermCloser} then fences its journal and finishes its outputs.
 *
 * <p>For example, a worker's heartbeats stop. The leader writes a fence to its journal, reads the commits that lie before that, and logs
 * the checkpoints at which its ranges ended. Only then can other workers go on from them.
 */
package dev.tidewater.engine.controller.membership;
