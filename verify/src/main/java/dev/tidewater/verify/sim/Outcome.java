package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.world.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * How one seed ended.
 *
 * @param failure a {@code Violation}, or whatever the engine threw
 */
record Outcome(
        long seed,
        long fingerprint,
        long nanos,
        Coverage coverage,
        @Nullable Throwable failure) {}
