package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.BrokerSize;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.LevelChange;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.function.Function;

/** One seed's run of some job. The order in which its parts are made is part of what the seed means, since many fork the dice. */
abstract class Simulation {
    final long seed;
    final Scenario scenario;
    final World world;

    Simulation(long seed) {
        this(seed, Scenario::draw);
    }

    Simulation(long seed, Function<Dice, Scenario> draw) {
        this(seed, draw, LevelChange.ofSeed(seed));
    }

    Simulation(long seed, Function<Dice, Scenario> draw, LevelChange levelChange) {
        Dice dice = new Dice(seed).fork();
        this.seed = seed;
        this.scenario = draw.apply(dice.fork());
        this.world = World.create(dice, levelChange, BrokerSize.ofSeed(seed));
        // A miss that the page cache answers parks no call, and most seeds should park many.
        if (seed % 3 == 2) {
            world.weather().cachePages(0.9, new Dice(~seed));
        }
    }

    /** Throws a {@code Violation} if a promise is broken. */
    abstract void play();

    final Outcome run() {
        Throwable failure = null;
        try {
            play();
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            failure = e;
        }
        return new Outcome(seed, timeline().fingerprint(), timeline().now(), world.coverage(), failure);
    }

    final Timeline timeline() {
        return world.timeline();
    }
}
