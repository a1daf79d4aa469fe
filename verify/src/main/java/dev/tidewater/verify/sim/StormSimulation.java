package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A run in which one sender, the operator and the nemesis are at work for a while, after which every result must come. */
abstract class StormSimulation extends Simulation {
    private static final Logger LOG = LoggerFactory.getLogger(StormSimulation.class);

    final Dice dice = world.dice().fork();
    private boolean stopped;

    StormSimulation(long seed) {
        super(seed);
    }

    /** Sends a few records at once, so that they share a commit. */
    abstract void sendBurst();

    void sendLast() {}

    final void playStorm(Cluster cluster, SimPartition.Observer checker, Supplier<Optional<String>> missing) {
        LOG.info("seed {}: {}", seed, scenario);
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        Operator operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        cluster.kafka().observe(checker);
        cluster.kafka()
                .observe(new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove)));
        cluster.start();
        keepSending();
        operator.start();
        nemesis.start();
        timeline().runFor(scenario.stormNanos());
        LOG.info("the faults stop");
        operator.stop();
        nemesis.stop();
        stopped = true;
        sendLast();
        new Patience(world, cluster, 60 * Timeline.SECONDS, 250 * Timeline.MILLIS).await("every result", missing);
        // Anything that comes twice has time to show.
        timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
    }

    private void keepSending() {
        if (!stopped) {
            sendBurst();
            timeline().after(dice.uniform(0, 16 * scenario.stormNanos() / scenario.events()), this::keepSending);
        }
    }
}
