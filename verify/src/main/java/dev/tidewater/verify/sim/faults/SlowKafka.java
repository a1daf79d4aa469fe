package dev.tidewater.verify.sim.faults;

import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Slowness;
import dev.tidewater.verify.sim.world.World;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes Kafka slow in one of its ways. Each method returns the cure. */
public final class SlowKafka {
    private static final Logger LOG = LoggerFactory.getLogger(SlowKafka.class);

    private SlowKafka() {}

    /** By up to several failure timeouts. A quota is on the workers alone, or on the controllers too. */
    public static Runnable slowDownOrThrottle(World world, Cluster cluster, long failureTimeoutNanos) {
        Dice dice = world.dice();
        if (dice.chance(0.5)) {
            world.coverage().reached(Situation.KAFKA_SLOW_UNDER_HEALTHY_NODES);
            return slowDown(world, dice, 4 * failureTimeoutNanos);
        }
        world.coverage().reached(Situation.KAFKA_THROTTLED_HEALTHY_NODES);
        Set<String> hosts = (dice.chance(0.5) ? cluster.workers() : cluster.machines())
                .stream().map(Machine::host).collect(Collectors.toSet());
        long pauseNanos = dice.uniform(failureTimeoutNanos / 4, 6 * failureTimeoutNanos);
        LOG.info("a quota pauses {} for {} ms at a time", hosts, pauseNanos / 1_000_000);
        return world.weather().slowness().throttle(hosts, pauseNanos);
    }

    static Runnable slowDown(World world, Dice dice, long maxWriteNanos) {
        Slowness slowness = world.weather().slowness();
        long nanos = dice.uniform(maxWriteNanos / 20, maxWriteNanos);
        boolean distant = dice.chance(0.5);
        LOG.info("a write takes {} ms, for {}", nanos / 1_000_000, distant ? "distant brokers" : "a late follower");
        return distant ? slowness.moveBrokersAway(nanos / 2) : slowness.delayFollowers(nanos);
    }
}
