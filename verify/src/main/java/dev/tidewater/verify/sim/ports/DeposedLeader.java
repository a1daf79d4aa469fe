package dev.tidewater.verify.sim.ports;

import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A broker that has lost its partitions to others and has not heard. It answers from its logs as they were then, and
 * replicates nothing. Each client goes on asking it for a time of its own, which may be far longer than the real adapter
 * would, and never comes back.
 */
final class DeposedLeader {
    private static final long MAX_MISLED_NANOS = 30 * Timeline.SECONDS;

    private final World world;
    private final Map<SimPartition, SimPartition> frozen = new HashMap<>();
    private final Map<SimLog, Long> misledUntilNanos = new HashMap<>();

    DeposedLeader(World world, List<SimPartition> led) {
        this.world = world;
        // Writers find out first, since they fail. It is when they have moved on and readers have not that an end
        // misleads most.
        boolean misleadsWriters = world.dice().chance(0.5);
        led.forEach(partition -> frozen.put(partition, partition.frozenCopy(misleadsWriters)));
    }

    /** The copy of a partition that this client's request reaches. */
    SimPartition reachedBy(SimLog client, SimPartition current) {
        long now = world.timeline().now();
        long until = misledUntilNanos.computeIfAbsent(
                client,
                _ -> world.dice().chance(0.25)
                        ? now
                        : now + world.dice().spread(Timeline.SECONDS / 2, MAX_MISLED_NANOS));
        return now < until ? frozen.getOrDefault(current, current) : current;
    }
}
