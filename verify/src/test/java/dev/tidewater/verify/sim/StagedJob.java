package dev.tidewater.verify.sim;

import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A ledger job to which nothing happens but what a test does. */
abstract class StagedJob {
    /** Five workers and four spares, with 64 keys. The clock starts at midnight UTC. */
    final Scenario scenario = Scenario.ofFleet(8);

    final World world = World.create(new Dice(1).fork());
    final Cluster cluster = new Cluster(world, scenario);
    final LedgerOracle oracle = new LedgerOracle();
    final LedgerSenders senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
    final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    final ProgressChecker progress = new ProgressChecker(world, scenario, cluster, operator::status);
    final ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);

    void await(String goal, BooleanSupplier reached) {
        progress.await(goal, () -> reached.getAsBoolean() ? Optional.empty() : Optional.of("it has not come"));
    }

    Set<String> controllerHosts() {
        return cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
    }
}
