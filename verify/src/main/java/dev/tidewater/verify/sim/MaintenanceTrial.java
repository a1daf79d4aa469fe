package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.OutputTroubles;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routine work on the brokers of outputs that retention has emptied, while nodes fail. No operator is there to resume anything. */
final class MaintenanceTrial {
    private static final Logger LOG = LoggerFactory.getLogger(MaintenanceTrial.class);

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final OutputTroubles troubles;
    private final Runnable settle;
    private final long failureTimeoutNanos;

    /** @param settle waits for the job to catch up */
    MaintenanceTrial(World world, Scenario scenario, Cluster cluster, LedgerSenders senders, Runnable settle) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
        this.senders = senders;
        this.settle = settle;
        this.troubles = new OutputTroubles(world, cluster, (_, _) -> {}, (_, _) -> {});
        this.failureTimeoutNanos = scenario.settings().failureTimeout().toNanos();
    }

    /** Retention takes only records that are older than every worker's floors, which are renewed once in ten failure timeouts. */
    void moveEmptyOutputs() {
        world.timeline().runFor(11 * failureTimeoutNanos);
        troubles.wipeAll();
        world.timeline().runFor(dice.chance(0.5) ? 11 * failureTimeoutNanos : 0);
        List<String> topics = cluster.job().outputTopics();
        List<Runnable> mends = topics.stream()
                .filter(_ -> dice.chance(0.7))
                .map(cluster.kafka()::takeOffline)
                .toList();
        for (int steps = dice.between(1, 5); steps > 0; steps--) {
            senders.sendMany(dice.between(1, 10));
            world.timeline().runFor(dice.spread(MILLIS, 3 * SECONDS));
            cluster.machines().stream().filter(_ -> dice.chance(0.3)).forEach(this::restart);
            topics.forEach(topic -> cluster.kafka().partitions(topic).forEach(SimPartition::rebuildFromRecords));
        }
        mends.forEach(Runnable::run);
        settle.run();
    }

    private void restart(Machine machine) {
        LOG.info("{} loses power", machine);
        machine.losePower();
        cluster.boot(machine);
    }
}
