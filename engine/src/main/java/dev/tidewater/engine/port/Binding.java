package dev.tidewater.engine.port;

import java.util.function.LongSupplier;

/**
 * Ties a batch to the broker that its publisher knows about. The batch leaves only for the leader of the floor's epoch, and only on a
 * connection that was open before its evidence.
 *
 * <p>A broker forgets producers early only when it restarts or builds a new replica. Neither such broker gets the batch, so a copy that
 * was written after the evidence is still known when it arrives. Nor does any leader get it whose log has not been seen to reach the floor.
 *
 * @param evidenceAgeNanos how long ago the stamp was the time. The log asks during {@code publish} and after it has read its own clock,
 *     so that no pause can make the evidence seem younger
 */
public record Binding(Position floor, LongSupplier evidenceAgeNanos) {}
