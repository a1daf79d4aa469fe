package dev.tidewater.verify.sim.twins;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CommittedOffsets;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Order;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts a twin through one disturbance after another while its script is sent. The next often comes before the job has caught up. */
public final class Disturber {
    private static final Logger LOG = LoggerFactory.getLogger(Disturber.class);
    private static final int MAX_PARTITIONS = 6;
    private static final List<Disturbance> OF_A_RUNNING_JOB =
            List.copyOf(EnumSet.range(Disturbance.BACKLOG, Disturbance.RESTORE));
    private static final List<Disturbance> OF_TOPICS =
            List.of(Disturbance.COMPACTION, Disturbance.EXPIRY, Disturbance.GROWTH);
    private static final List<Order> MOVES =
            List.of(Order.RESCALE, Order.DRAIN, Order.SPLIT, Order.MERGE, Order.SPLIT_THEN_MERGE);

    private final Twin twin;
    private final Cluster cluster;
    private final Dice dice;
    private final List<Disturbance> chain = new ArrayList<>();

    public Disturber(Twin twin) {
        this.twin = twin;
        this.cluster = twin.cluster;
        this.dice = twin.world.dice().fork();
    }

    /** Starts the job too. Returns what has happened to it. */
    public List<Disturbance> run() {
        boolean looksUp = twin.recipe().steps().contains(Step.BROADCAST_LOOKUP);
        // To a plain join or a lookup, what is older than the job is a backfill, which sees later rows.
        if (!looksUp && !twin.recipe().steps().contains(Step.JOIN) && dice.chance(0.45)) {
            inflict(Disturbance.LATE_CREATION);
        }
        twin.create();
        if (dice.chance(0.45)) {
            inflict(Disturbance.LATE_WORKERS);
        }
        twin.startWorkers();
        while (twin.world.timeline().wallMillis() < twin.script.endMillis()) {
            inflict(dice.pick(OF_A_RUNNING_JOB));
            pass(dice.spread(200, 6_000));
        }
        return chain;
    }

    private void inflict(Disturbance disturbance) {
        LOG.info("disturbance: {}", disturbance);
        chain.add(disturbance);
        twin.world.coverage().reached(disturbance);
        switch (disturbance) {
            case LATE_CREATION, LATE_WORKERS -> pass(Twin.HEAD_START.toMillis() + dice.uniform(1_000, 15_000));
            case BACKLOG -> {
                List<Machine> workers = cluster.workers();
                workers.forEach(Machine::kill);
                disturbTopics();
                pass(dice.uniform(2_000, 10_000));
                workers.forEach(cluster::boot);
            }
            case BACKLOG_OF_ONE_TOPIC -> {
                Runnable mend = cluster.kafka().takeOffline(dice.pick(twin.inputs()));
                pass(dice.uniform(2_000, 10_000));
                mend.run();
            }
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
            case RESTORE -> {
                SavepointId savepoint = twin.stop();
                disturbTopics();
                cluster.destroyJob();
                twin.restore(savepoint);
            }
        }
    }

    private void disturbTopics() {
        OF_TOPICS.stream().filter(_ -> dice.chance(0.6)).forEach(this::inflict);
    }

    /** Which records are late depends on their partitions, and a new join refuses a table that has grown. */
    private void grow(String topic) {
        boolean mayGrow = Script.TABLES.contains(topic)
                ? !topic.equals(Script.NOTES)
                : Script.TOPICS.contains(topic) && !twin.recipe().hasLateUses();
        int present = cluster.kafka().partitions(topic).size();
        int count = present == twin.scenario.partitions() && dice.chance(0.5) ? present + 1 : 2 * present;
        if (mayGrow && count <= MAX_PARTITIONS && twin.world.timeline().wallMillis() < twin.script.endMillis()) {
            LOG.info("{} grows to {} partitions", topic, count);
            cluster.kafka().grow(topic, count);
        }
    }

    /** Gives each partition with the offset that the status says is committed. */
    private void forEachReadPartition(List<String> topics, ObjLongConsumer<SimPartition> action) {
        Map<Partition, Long> committed =
                twin.operator.status().map(CommittedOffsets::in).orElse(Map.of());
        committed.forEach((name, offset) -> {
            if (topics.contains(name.topic())) {
                action.accept(cluster.kafka().partitions(name.topic()).get(name.index()), offset);
            }
        });
    }

    private void pass(long millis) {
        twin.world.timeline().runFor(millis * Timeline.MILLIS);
    }
}
