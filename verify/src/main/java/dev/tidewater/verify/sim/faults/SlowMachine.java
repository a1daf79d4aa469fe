package dev.tidewater.verify.sim.faults;

import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Slowness;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.World;
import java.util.Set;

/** The ways in which one machine can be slow while all the others are well. */
public enum SlowMachine {
    STOLEN_PROCESSOR,
    SLOW_DISK,
    HUNG_DISK,
    LATE_LINK,
    ONE_BROKER_UNREACHABLE,
    KAFKA_UNREACHABLE;

    /** Returns the cure. */
    public Runnable afflict(World world, Machine machine) {
        Slowness slowness = world.weather().slowness();
        return switch (this) {
            case STOLEN_PROCESSOR -> machine.loop().starve(false);
            case SLOW_DISK -> machine.disk().slowDown(500 * Timeline.MILLIS);
            case HUNG_DISK -> machine.disk().slowDown(3_600 * Timeline.SECONDS);
            case LATE_LINK -> slowness.delayLink(machine.host(), Set.of(0, 1, 2), 200 * Timeline.MILLIS);
            case ONE_BROKER_UNREACHABLE -> slowness.delayLink(machine.host(), Set.of(0), World.LONGEST_DELAY_NANOS);
            case KAFKA_UNREACHABLE -> world.weather().cut(Set.of(machine.host()), Set.of(Weather.KAFKA));
        };
    }
}
