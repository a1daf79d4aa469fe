package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.OutputOperator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.faults.LongAbsence;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.faults.OutputTroubles;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;

/** A last act for a ledger job at rest: its output topics are harmed while nodes are away, and an operator uses the way out. */
final class OutputTrial {
    private final World world;
    private final Dice dice;
    private final Scenario scenario;
    private final Cluster cluster;
    private final LedgerSenders senders;
    private final OutputTroubles troubles;
    private boolean sending;

    OutputTrial(
            World world,
            Scenario scenario,
            Cluster cluster,
            LedgerSenders senders,
            Operator operator,
            ExactlyOnceChecker exactlyOnce) {
        this.world = world;
        this.dice = world.dice().fork();
        this.scenario = scenario;
        this.cluster = cluster;
        this.senders = senders;
        this.troubles = new OutputTroubles(world, cluster, exactlyOnce::onLostByKafka, exactlyOnce::onSizeLimit);
        new OutputOperator(world, operator, troubles::raiseSizeLimits).start();
    }

    /**
     * Returns when the faults are over, with more events on their way.
     *
     * @param settle waits for the job to catch up
     */
    void playRound(Runnable settle) {
        switch (dice.below(6)) {
            case 0 -> outliveASleeper();
            case 5 -> wipeBehindAHeldBatch();
            case 1 -> {
                cutBackUnderNewTerms(settle);
                harmAmidFaults(0);
            }
            default -> harmAmidFaults(dice.uniform(0, 2 * SECONDS));
        }
    }

    /** A worker's last outputs reach Kafka only when the copies that its finisher published are forgotten, or gone with their topic. */
    void holdOutputsBack() {
        // Workers find that a topic has been created again, and guard it, once in ten failure timeouts.
        world.timeline().runFor(11 * scenario.settings().failureTimeout().toNanos());
        senders.touchEveryKey();
        LongAbsence absence = new LongAbsence(world, cluster);
        if (dice.chance(0.7)) {
            absence.beginUnnoticed();
            absence.sitOut();
        } else {
            absence.beginSuspendedAmidACommit();
            troubles.recreateAllOnceQuiet();
            absence.end();
        }
    }

    /** A batch is still on its way, and its stamp is young, when the broker forgets the copy that a finisher has published. */
    private void wipeBehindAHeldBatch() {
        senders.touchEveryKey();
        LongAbsence absence = new LongAbsence(world, cluster);
        absence.beginUnnoticed();
        world.timeline().runFor(2 * scenario.settings().failureTimeout().toNanos() + dice.uniform(0, 3 * SECONDS));
        troubles.wipeAll();
        absence.end();
    }

    /** New terms have learnt where the outputs end and have written nothing, so no producer state shows them the loss. */
    private void cutBackUnderNewTerms(Runnable settle) {
        for (Machine worker : cluster.workers()) {
            worker.losePower();
            cluster.boot(worker);
        }
        world.timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        settle.run();
        troubles.cutBack();
    }

    private void harmAmidFaults(long afterNanos) {
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        nemesis.start();
        sending = true;
        sendMore();
        if (dice.chance(0.4)) {
            troubles.lowerSizeLimits();
            senders.sendLargeRubbish();
        }
        world.timeline().runFor(afterNanos);
        nemesis.stop();
        LongAbsence absence = new LongAbsence(world, cluster);
        if (dice.chance(0.3)) {
            absence.beginForAnOutput();
        } else {
            absence.begin();
        }
        sending = false;
        troubles.during(dice.chance(0.6) ? LongAbsence.DURATION_NANOS : dice.spread(100 * MILLIS, 30 * SECONDS));
        absence.end();
        senders.sendLargeRubbish();
        senders.touchEveryKey();
    }

    /** An operator decides about a sleeping worker's last outputs, its successor publishes newer ones, and then it wakes. */
    private void outliveASleeper() {
        senders.touchEveryKey();
        world.timeline().runFor(SECONDS);
        for (int commits = 0; commits < 5; commits++) {
            senders.sendMany(30);
            world.timeline().runFor(200 * MILLIS);
        }
        senders.touchEveryKey();
        LongAbsence absence = new LongAbsence(world, cluster);
        absence.beginAmidACommit();
        boolean wakesWithGoodEvidence = dice.chance(0.5);
        if (wakesWithGoodEvidence) {
            troubles.recreateAll();
        } else {
            troubles.cutBack();
        }
        senders.touchEveryKey();
        world.timeline()
                .runFor(wakesWithGoodEvidence ? dice.uniform(3 * SECONDS, 12 * SECONDS) : LongAbsence.DURATION_NANOS);
        absence.end();
    }

    private void sendMore() {
        if (sending) {
            senders.sendMany(dice.between(1, 30));
            world.timeline().after(dice.uniform(0, 200 * MILLIS), this::sendMore);
        }
    }
}
