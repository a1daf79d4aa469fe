package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Order;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.ports.SimTransaction;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/** Puts a twin through one disturbance after another while its script is sent. The next often comes before the job has caught up. */
public final class Disturber {
    private static final int MAX_PARTITIONS = 6;

    /** Most wrong answers have needed a backlog, so it comes more often than the others. */
    private static final List<Disturbance> OF_A_RUNNING_JOB = Stream.concat(
                    EnumSet.range(Disturbance.BACKLOG, Disturbance.RESTORE).stream(),
                    Stream.of(Disturbance.BACKLOG, Disturbance.BACKLOG))
            .toList();

    private static final List<Disturbance> OF_TOPICS =
            List.of(Disturbance.COMPACTION, Disturbance.EXPIRY, Disturbance.GROWTH);
    private static final List<Order> MOVES =
            List.of(Order.RESCALE, Order.DRAIN, Order.SPLIT, Order.MERGE, Order.SPLIT_THEN_MERGE);

    /** None of these keeps a leader from seeing when a topic grows, or takes so long that a growth would slip by. */
    private static final List<Disturbance> UNDER_A_LEADER =
            List.of(Disturbance.BACKLOG, Disturbance.BACKLOG, Disturbance.MOVE, Disturbance.EXPIRY);

    private static final long GROWTH_NOTED_WITHIN_MILLIS = 2_000;
    private static final long RAISE_IN_FORCE_WITHIN_MILLIS = 6_000;
    private static final int RELEASED_LEVEL = 2;

    private final Twin twin;
    private final Cluster cluster;
    private final Dice dice;
    private final Witnesses witnesses;
    private final Troubles troubles;

    public Disturber(Twin twin) {
        this.twin = twin;
        this.cluster = twin.cluster;
        this.dice = twin.world.dice().fork();
        this.witnesses = new Witnesses(twin);
        this.troubles = new Troubles(twin, witnesses, dice);
    }

    /** Starts the job too. */
    public void run() {
        runUntil(twin.script.endMillis());
    }

    /** The same, but the uses are then hidden by an open transaction, and at last one input is out of reach for up to two minutes. */
    public void runWithLongHolds() {
        runUntil(twin.script.endMillis() - dice.uniform(12_000, 25_000));
        hideUses(dice.uniform(3_000, 8_000));
        inflict(dice.pick(OF_A_RUNNING_JOB));
        twin.note(Disturbance.BACKLOG_OF_ONE_TOPIC);
        Runnable over = witnesses.unsettleWorkers();
        takeOffline(dice.chance(0.5) ? Script.USES : dice.pick(twin.inputs()), dice.uniform(35_000, 120_000));
        over.run();
    }

    /** To a plain join, a lookup or a table with late changes, what is older than the job is a backfill with other rules. */
    boolean allowsABackfill() {
        Recipe recipe = twin.recipe();
        return !(recipe.has(Step.BROADCAST_LOOKUP)
                || recipe.has(Step.JOIN)
                || recipe.traffic().hasLateRates()
                || awaitsGrowth());
    }

    /** It goes on for longer if the script's growth is still to come. */
    void runUntil(long endMillis) {
        Recipe recipe = twin.recipe();
        if (recipe.raisesLevel()) {
            cluster.pinFeatureLevel(RELEASED_LEVEL);
            if (!Trait.TURNS_AFTER_A_RAISE.isIn(recipe)) {
                twin.at(twin.script.endMillis() - dice.uniform(5_000, 35_000), this::raiseLevel);
            }
        }
        if (allowsABackfill() && dice.chance(0.45)) {
            inflict(Disturbance.LATE_CREATION);
        }
        twin.create();
        witnesses.follow();
        if (recipe.hasLateWorkers()) {
            inflict(Disturbance.LATE_WORKERS);
        }
        twin.startWorkers();
        if (Trait.TURNS_AFTER_A_RAISE.isIn(recipe)) {
            raiseInCalm();
        }
        boolean aimsAtTheGrowth = recipe.troubles().aimsAtTheGrowth();
        if (aimsAtTheGrowth) {
            troubles.besetGrowth(recipe.troubles());
        }
        while (twin.nowMillis() < endMillis || awaitsGrowth()) {
            if (recipe.troubles() != Troubles.Kind.NONE && !aimsAtTheGrowth && !awaitsGrowth()) {
                troubles.beginOne(recipe.troubles());
                pass(dice.spread(10, 2_000));
            }
            inflict(dice.pick(awaitsGrowth() ? UNDER_A_LEADER : OF_A_RUNNING_JOB));
            pass(dice.spread(200, 6_000));
        }
    }

    /** If no leader sees the script's growth, nobody can know which records came before it. */
    private boolean awaitsGrowth() {
        return twin.script
                .growth()
                .filter(it -> twin.nowMillis() < it.millis() + GROWTH_NOTED_WITHIN_MILLIS)
                .isPresent();
    }

    /** A raise among other disturbances leaves no moment from which on the job must be exact. */
    private void raiseInCalm() {
        pass(Twin.HEAD_START.toMillis());
        raiseLevel();
        pass(RAISE_IN_FORCE_WITHIN_MILLIS);
        twin.history.noteRaisedAndCaughtUp(twin.nowMillis());
    }

    private void raiseLevel() {
        twin.note(Disturbance.LEVEL_RAISE);
        cluster.raiseFeatureLevel(twin.operator.client());
    }

    private void inflict(Disturbance disturbance) {
        twin.note(disturbance);
        Runnable over = disturbance.sparesWorkers() ? () -> {} : witnesses.unsettleWorkers();
        switch (disturbance) {
            case LATE_CREATION, LATE_WORKERS -> pass(Twin.HEAD_START.toMillis() + dice.uniform(1_000, 15_000));
            case BACKLOG -> takeDown(cluster.workers());
            case NO_CONTROLLER -> {
                takeDown(cluster.controllers());
                // A new leader may fence workers that it has not yet heard from.
                witnesses.unsettleWorkers().run();
            }
            case BLACKOUT -> takeDown(cluster.machines());
            case BACKLOG_OF_ONE_TOPIC -> takeOffline(dice.pick(twin.inputs()), dice.uniform(2_000, 10_000));
            case RESTART -> {
                Machine machine = dice.pick(cluster.machines());
                machine.kill();
                if (dice.chance(0.5)) {
                    machine.disk().wipe();
                }
                cluster.boot(machine);
            }
            case MOVE -> twin.operator.give(dice.pick(MOVES));
            case COMPACTION ->
                forEachReadPartition(Script.TABLES, (partition, offset) -> {
                    if (offset == partition.extent().end()) {
                        partition.clean(Long.MAX_VALUE);
                    }
                });
            case EXPIRY -> forEachReadPartition(List.of(Script.USES, Script.PAYMENTS), SimPartition::trim);
            case GROWTH -> grow(dice.pick(twin.inputs()));
            case GRAPH_CHANGE -> twin.changeGraph(dice);
            case RESTORE -> restore(Optional.empty());
            case LEVEL_RAISE, CLOCK_JUMP, PAUSE, ONE_CONTROLLER_DOWN, ELECTION, TICK_LOSSES ->
                throw new IllegalArgumentException(disturbance + " comes beside the chain, and not in it");
        }
        over.run();
    }

    /** Stops the job at a savepoint, and starts its heir after an action. */
    void restoreAfter(Runnable action) {
        twin.note(Disturbance.RESTORE);
        Runnable over = witnesses.unsettleWorkers();
        restore(Optional.of(action));
        over.run();
    }

    private void restore(Optional<Runnable> meanwhile) {
        // A savepoint does not keep what the job knew of the records that it had yet to read.
        long fromMillis = twin.history.oldestArrivalFrom(committedOffsets(), twin.inputs(), twin.nowMillis());
        SavepointId savepoint = twin.stop();
        troubles.endAll();
        disturbTopics();
        cluster.destroyJob();
        meanwhile.ifPresent(action -> {
            action.run();
            // The heir may have ended, and been judged, before it is seen to run.
            witnesses.missedAllSince(fromMillis);
        });
        twin.restore(savepoint);
        witnesses.missedAllSince(fromMillis);
    }

    private void takeOffline(String topic, long millis) {
        long fromMillis = twin.nowMillis();
        Runnable mend = cluster.kafka().takeOffline(topic);
        pass(millis);
        mend.run();
        if (Script.TOPICS.contains(topic)) {
            witnesses.missedAllSince(fromMillis);
        }
    }

    /** The transaction's record and its marker each take an offset. */
    private void hideUses(long millis) {
        twin.note(Disturbance.BACKLOG_OF_ONE_TOPIC);
        Runnable over = witnesses.unsettleWorkers();
        List<SimPartition> partitions = cluster.kafka().partitions(Script.USES);
        Partition name = new Partition(Script.USES, dice.below(partitions.size()));
        SimTransaction transaction = new SimTransaction(twin.world, partitions.get(name.index()));
        transaction.send(new Entry(new byte[1], new byte[1], List.of()));
        twin.history.noteArrival(name, twin.nowMillis());
        pass(millis);
        transaction.abort();
        twin.history.noteArrival(name, twin.nowMillis());
        over.run();
    }

    private void takeDown(List<Machine> machines) {
        machines.forEach(Machine::kill);
        disturbTopics();
        pass(dice.uniform(2_000, 10_000));
        machines.forEach(cluster::boot);
    }

    private void disturbTopics() {
        OF_TOPICS.stream().filter(_ -> dice.chance(0.6)).forEach(this::inflict);
    }

    private void grow(String topic) {
        int present = cluster.kafka().partitions(topic).size();
        int count = present == twin.scenario.partitions() && dice.chance(0.5) ? present + 1 : 2 * present;
        if (twin.recipe().traffic().letsGrow(topic)
                && count <= MAX_PARTITIONS
                && twin.nowMillis() < twin.script.endMillis()) {
            twin.grow(topic, count);
        }
    }

    private Map<Partition, Long> committedOffsets() {
        return twin.operator.status().map(CommittedOffsets::in).orElse(Map.of());
    }

    /** Gives each partition with the offset that the status says is committed. */
    private void forEachReadPartition(List<String> topics, ObjLongConsumer<SimPartition> action) {
        committedOffsets().forEach((name, offset) -> {
            if (topics.contains(name.topic())) {
                action.accept(cluster.kafka().partitions(name.topic()).get(name.index()), offset);
            }
        });
    }

    private void pass(long millis) {
        twin.world.timeline().runFor(millis * Timeline.MILLIS);
    }
}
