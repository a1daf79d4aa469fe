package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.check.ContainmentChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.faults.OutputStall;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An act for a ledger job at rest: some output partitions stall for long, while ranges move and nodes die. */
final class StallTrial {
    private static final Logger LOG = LoggerFactory.getLogger(StallTrial.class);

    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final Operator operator;
    private final ProgressChecker progress;
    private final ContainmentChecker containment;
    private final List<OutputStall> stalls = new ArrayList<>();

    StallTrial(
            World world,
            Scenario scenario,
            Cluster cluster,
            LedgerSenders senders,
            Operator operator,
            ProgressChecker progress,
            ContainmentChecker containment) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.cluster = cluster;
        this.senders = senders;
        this.operator = operator;
        this.progress = progress;
        this.containment = containment;
    }

    /** Returns when the stalls have ended. */
    void play() {
        for (int count = dice.between(1, 2); count > 0; count--) {
            stalls.add(OutputStall.begin(dice, cluster));
        }
        for (int rounds = dice.between(2, 4); rounds > 0; rounds--) {
            for (int changes = dice.between(1, 3); changes > 0; changes--) {
                sendFor(dice.spread(20 * MILLIS, 2 * SECONDS));
                changeSomething();
            }
            if (stalls.size() > 1 && dice.chance(0.3)) {
                stalls.removeLast().end().run();
            }
            if (cluster.startedAtLatestLevel()) {
                requireContainment();
            }
        }
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        if (dice.chance(0.5)) {
            nemesis.start();
            sendFor(dice.uniform(0, 2 * SECONDS));
        }
        LOG.info("the stalls end");
        stalls.forEach(stall -> stall.end().run());
        sendFor(dice.spread(MILLIS, SECONDS));
        changeSomething();
        sendFor(dice.uniform(0, SECONDS));
        nemesis.stop();
    }

    private void requireContainment() {
        senders.touchEveryKey();
        Set<Partition> stalled =
                stalls.stream().map(OutputStall::partition).collect(Collectors.toCollection(LinkedHashSet::new));
        progress.await("the results for sound partitions", () -> containment.missingBesides(stalled));
    }

    private void changeSomething() {
        cluster.ensureWorkers(1);
        switch (dice.below(10)) {
            case 0, 1 -> restart(List.of(dice.pick(cluster.workers())));
            case 2 -> restart(cluster.workers());
            case 3 -> restart(dice.chance(0.5) ? cluster.controllers() : cluster.machines());
            case 4 -> order(new Command.Split(Optional.empty()));
            case 5 -> order(new Command.Merge(Optional.of((long) dice.below(scenario.partitions()))));
            case 6 ->
                order(new Command.Drain(
                        String.valueOf(dice.pick(cluster.workers()).workerId())));
            default -> {
                int workers = dice.between(1, 5);
                cluster.ensureWorkers(workers);
                order(new Command.Rescale(workers));
            }
        }
    }

    private void order(Command command) {
        LOG.info("ordering {}", command);
        operator.client().command(command, _ -> {});
    }

    private void restart(List<Machine> machines) {
        LOG.info("restarting {}", machines);
        machines.forEach(dice.chance(0.5) ? Machine::kill : Machine::losePower);
        machines.forEach(cluster::boot);
    }

    private void sendFor(long nanos) {
        long endNanos = world.timeline().now() + nanos;
        while (world.timeline().now() < endNanos) {
            senders.sendMany(dice.between(1, 8));
            world.timeline().runFor(dice.uniform(MILLIS, 100 * MILLIS));
        }
    }
}
