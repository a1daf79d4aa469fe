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
    private boolean startsAtOnce;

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

    /** New terms have learnt where the outputs end and have written nothing, so no producer state shows them the loss. */
    void cutBackUnderNewTerms(Runnable settle) {
        for (Machine worker : cluster.workers()) {
            worker.losePower();
            cluster.boot(worker);
        }
        world.timeline().runFor(2 * scenario.settings().failureTimeout().toNanos());
        settle.run();
        troubles.cutBack();
        startsAtOnce = true;
    }

    /** Returns when the faults are over, with more events on their way. */
    void playRound() {
        Nemesis nemesis = new Nemesis(world, scenario, cluster);
        nemesis.start();
        sending = true;
        sendMore();
        if (dice.chance(0.4)) {
            troubles.lowerSizeLimits();
            senders.sendLargeRubbish();
        }
        world.timeline().runFor(startsAtOnce ? 0 : dice.uniform(0, 2 * SECONDS));
        startsAtOnce = false;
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

    private void sendMore() {
        if (sending) {
            senders.sendMany(dice.between(1, 30));
            world.timeline().after(dice.uniform(0, 200 * MILLIS), this::sendMore);
        }
    }
}
