package dev.tidewater.verify.sim.check;

import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;
import java.util.function.Supplier;

/** Lets time pass after the faults have stopped, until nothing is in the way of a goal or the limit is reached. */
public record Patience(World world, Cluster cluster, long limitNanos, long pollNanos) {
    public static Patience forSavepoints(World world, Cluster cluster) {
        return new Patience(world, cluster, 120 * Timeline.SECONDS, 250 * Timeline.MILLIS);
    }

    public void await(String goal, Supplier<Optional<String>> obstacle) {
        outwait(obstacle).ifPresent(left -> {
            throw new Violation("P5", "waiting for " + goal + ": " + left);
        });
    }

    /** Returns what is still in the way at the limit, if anything is. */
    public Optional<String> outwait(Supplier<Optional<String>> obstacle) {
        long deadline = world.timeline().now() + limitNanos;
        Optional<String> left = obstacle.get();
        while (left.isPresent() && world.timeline().now() < deadline) {
            // The last worker may have been dismissed in favour of one that died. Nobody can run a job on none.
            cluster.ensureWorkers(1);
            world.timeline().runFor(pollNanos);
            left = obstacle.get();
        }
        return left;
    }
}
