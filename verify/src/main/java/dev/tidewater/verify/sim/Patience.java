package dev.tidewater.verify.sim;

import java.util.Optional;
import java.util.function.Supplier;

/** Lets time pass after the faults have stopped, until nothing is in the way of a goal. */
record Patience(World world, Cluster cluster) {
    private static final long NANOS = 120 * Timeline.SECONDS;

    void await(String goal, Supplier<Optional<String>> obstacle) {
        long deadline = world.timeline().now() + NANOS;
        for (Optional<String> left = obstacle.get(); left.isPresent(); left = obstacle.get()) {
            if (world.timeline().now() > deadline) {
                throw new Violation("P5", "waiting for " + goal + ": " + left.get());
            }
            cluster.ensureWorkers(1);
            world.timeline().runFor(250 * Timeline.MILLIS);
        }
    }
}
