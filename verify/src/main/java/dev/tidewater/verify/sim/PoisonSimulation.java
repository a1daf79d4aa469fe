package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.HealthChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.SkipChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Skipper;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.Freezer;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Poisoned;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One seed's run of the {@link Poisoned} job. An operator skips what blocks it during a storm of orders and faults. Then it is
 * stalled for a long time with no error, and at last every node is lost with a lethal record waiting.
 */
final class PoisonSimulation extends Simulation {
    private static final int MAX_POISONS = 8;

    private final Cluster cluster;
    private final Freezer freezer;
    private final Nemesis nemesis;
    private final Operator operator;
    private final SkipChecker skips = new SkipChecker();
    private final Skipper skipper;
    private final FenceChecker fences;
    private final HealthChecker health;
    private final ProgressChecker progress;
    private final Dice dice;
    private long sent;
    private boolean lethalWasRun;

    PoisonSimulation(long seed) {
        super(seed);
        cluster = new Cluster(world, scenario, _ -> Poisoned.job(scenario.partitioner(), () -> lethalWasRun = true));
        freezer = new Freezer(cluster);
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        skipper = new Skipper(world, operator, skips);
        OwnershipChecker ownership = new OwnershipChecker(world.coverage(), nemesis::onMove);
        fences = new FenceChecker(world.coverage(), ownership);
        health = new HealthChecker(world, scenario, cluster, ownership, operator::status);
        progress = new ProgressChecker(world, scenario, cluster, operator::status);
        dice = world.dice().fork();
    }

    @Override
    void play() {
        cluster.kafka().observe(fences);
        cluster.kafka().observe((partition, _, entry) -> skips.check(partition, entry));
        storm();
        stall();
        skipBeforeAnyWorkerRuns();
    }

    private void storm() {
        cluster.start();
        operator.start();
        skipper.start();
        nemesis.start();
        health.start(false);
        for (int i = 0; i < 200; i++) {
            sendDuringTheStorm(Poisoned.Kind.PLAIN);
        }
        for (int i = dice.between(1, MAX_POISONS); i > 0; i--) {
            sendDuringTheStorm(dice.chance(0.6) ? Poisoned.Kind.POISON : Poisoned.Kind.BOMB);
        }
        timeline().runFor(scenario.stormNanos());
        operator.stop();
        nemesis.stop();
        // A timer waits for its worker's clock, however wrong that is.
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        settle();
    }

    private void stall() {
        Runnable cure;
        if (dice.chance(0.3)) {
            cluster.workers().forEach(Machine::losePower);
            cure = () -> cluster.workers().forEach(cluster::boot);
        } else {
            cure = freezer.freeze(dice.pick(List.of(Freezer.Victim.values())));
        }
        for (int second = 0; second < 4; second++) {
            timeline().runFor(Timeline.SECONDS);
            sendPlain(100);
        }
        timeline().runFor(HealthChecker.LIMIT_NANOS + 5 * Timeline.SECONDS);
        health.requireExactLag();
        cure.run();
        settle();
    }

    /** The new workers' caches are empty, so the events before it miss, and they look ahead. */
    private void skipBeforeAnyWorkerRuns() {
        cluster.workers().forEach(Machine::losePower);
        sendPlain(20);
        CallSite lethal = send(Poisoned.Kind.LETHAL);
        sendPlain(20);
        AtomicBoolean skipped = new AtomicBoolean();
        skipper.force(lethal, () -> skipped.set(true));
        progress.await("the skip", () -> skipped.get() ? Optional.empty() : Optional.of("it is not applied"));
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        progress.await("the job to catch up", () -> {
            skips.requireNoLethalCall(lethalWasRun);
            return skips.missing().or(progress::unrest);
        });
    }

    private void settle() {
        progress.await("the job to catch up", () -> skips.missing().or(progress::unrest));
    }

    private void sendDuringTheStorm(Poisoned.Kind kind) {
        timeline().after(dice.uniform(0, scenario.stormNanos()), () -> send(kind));
    }

    private void sendPlain(int count) {
        for (int i = 0; i < count; i++) {
            send(Poisoned.Kind.PLAIN);
        }
    }

    private CallSite send(Poisoned.Kind kind) {
        String key = "key" + dice.below(scenario.keys());
        int partition = scenario.partitionOf(key);
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(kind + " " + ++sent), List.of());
        long offset = cluster.kafka()
                .partitions(Ledger.INPUT)
                .get(partition)
                .produce(List.of(record), timeline().wallMillis(), 0);
        CallSite site = CallSite.ofRecord(
                cluster.job().stages().getFirst().name(), new Partition(Ledger.INPUT, partition), offset);
        skips.onSent(key, kind, sent, site, timeline().wallMillis());
        return site;
    }
}
