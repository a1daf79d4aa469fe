package dev.tidewater.verify.sim.faults;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Situation;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Weather;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A fault that lasts until the brokers have forgotten every producer id. It strikes when an output batch is in its topic
 * but not yet acknowledged, so that whoever takes up the work has only the topic to learn that from.
 */
public final class LongAbsence implements SimPartition.Observer {
    private static final Logger LOG = LoggerFactory.getLogger(LongAbsence.class);
    private static final long AMBUSH_NANOS = 3 * SECONDS;

    /** Leaves time for a successor to finish the outputs, and for its batches to be forgotten too. */
    public static final long DURATION_NANOS = SimPartition.PRODUCER_EXPIRY_MILLIS * Timeline.MILLIS + 10 * SECONDS;

    private final World world;
    private final Dice dice;
    private final Cluster cluster;
    private boolean mustSetClocksBack;
    private boolean strikesAtCommit;
    private boolean lyingInWait;
    private Function<Partition, List<Runnable>> blow = _ -> List.of();
    private List<Runnable> remedies = List.of();

    public LongAbsence(World world, Cluster cluster) {
        this.world = world;
        this.dice = world.dice().fork();
        this.cluster = cluster;
    }

    /** Returns when it has struck, or has found no batch to strike at. */
    public void begin() {
        begin(_ -> strike());
    }

    /** Instead it is the batch's topic that is away, under workers that stay healthy. */
    public void beginForAnOutput() {
        begin(partition -> List.of(cluster.kafka().takeOffline(partition.topic())));
    }

    /** Instead it pauses workers as a commit is replicated, so that one of them has outputs which it has yet to send. */
    public void beginAmidACommit() {
        strikesAtCommit = true;
        begin(_ -> someWorkers().stream().map(LongAbsence::pause).toList());
    }

    /** Instead those outputs are held back where their worker cannot see it: in its sockets, or by a freeze of its clocks too. */
    public void beginUnnoticed() {
        strikesAtCommit = true;
        begin(_ -> someWorkers().stream().map(this::holdBack).toList());
    }

    /** Instead those workers' machines are suspended. */
    public void beginSuspendedAmidACommit() {
        strikesAtCommit = true;
        begin(_ -> someWorkers().stream().map(LongAbsence::suspend).toList());
    }

    private Runnable holdBack(Machine machine) {
        if (dice.chance(0.5)) {
            LOG.info("{} is frozen with its clocks for long", machine);
            return machine.loop().freezeWithItsClocks();
        }
        LOG.info("what {} sends to Kafka is held back for long", machine);
        return world.weather().holdBackRequests(machine.host());
    }

    private void begin(Function<Partition, List<Runnable>> how) {
        blow = how;
        mustSetClocksBack = !strikesAtCommit && dice.chance(0.5);
        lyingInWait = true;
        cluster.kafka().observe(this);
        world.timeline().runUntil(() -> !lyingInWait, AMBUSH_NANOS);
        lyingInWait = false;
    }

    public void sitOut() {
        if (!remedies.isEmpty()) {
            world.timeline().runFor(DURATION_NANOS);
            end();
        }
    }

    public void end() {
        LOG.info("the long absence ends");
        remedies.forEach(Runnable::run);
    }

    @Override
    public void onReplicated(Partition partition, long offset, Entry entry) {
        if (!lyingInWait) {
            return;
        }
        boolean isCommit = partition.topic().equals(Cluster.TOPICS.journal());
        boolean isTarget = strikesAtCommit
                ? isCommit
                : LedgerResult.decode(partition, entry).isPresent();
        if (mustSetClocksBack && isCommit) {
            // Between the sealing of a commit and the sending of its outputs.
            mustSetClocksBack = false;
            long skewMillis = -dice.spread(100, 3_000);
            cluster.workers().forEach(worker -> worker.loop().setWallSkewMillis(skewMillis));
        } else if (!mustSetClocksBack && isTarget) {
            lyingInWait = false;
            world.coverage().reached(Situation.LONG_ABSENCE);
            remedies = blow.apply(partition);
        }
    }

    private List<Machine> someWorkers() {
        return cluster.workers().stream().filter(_ -> dice.chance(0.6)).toList();
    }

    private List<Runnable> strike() {
        List<Machine> victims = someWorkers();
        if (dice.chance(0.4)) {
            return cluster.machines().stream().map(this::switchOff).toList();
        }
        return switch (dice.below(3)) {
            case 0 -> victims.stream().map(LongAbsence::pause).toList();
            case 1 -> victims.stream().map(LongAbsence::suspend).toList();
            default -> victims.stream().map(this::deafenToKafka).toList();
        };
    }

    private static Runnable suspend(Machine machine) {
        LOG.info("{} is suspended for long", machine);
        return machine.loop().suspend();
    }

    private static Runnable pause(Machine machine) {
        LOG.info("{} is paused for long", machine);
        return machine.loop().pause();
    }

    private Runnable deafenToKafka(Machine machine) {
        LOG.info("{} will not hear Kafka for long", machine);
        return world.weather().cut(Set.of(Weather.KAFKA), Set.of(machine.host()));
    }

    private Runnable switchOff(Machine machine) {
        LOG.info("{} loses power for long", machine);
        machine.losePower();
        return () -> cluster.boot(machine);
    }
}
