package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.HangChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.SkipChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Skipper;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.faults.LongCalls;
import dev.tidewater.verify.sim.faults.Nemesis;
import dev.tidewater.verify.sim.jobs.Ledger;
import dev.tidewater.verify.sim.jobs.Poisoned;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One seed's run of a job whose calls are slow or hang. Orders come all the time. First calls are only slow, and a machine is paused
 * in one. Then one hangs, and its range stays blocked through a restart of everything until an operator takes one of the ways out.
 * At last more hang in a storm of faults, and are skipped.
 */
final class HangSimulation extends Simulation {
    /** Enough for each of a few hangs to meet several workers in turn. */
    private static final long PATIENCE_NANOS = 300 * SECONDS;

    /** Longer than a leader takes to restate the control log and trim it. */
    private static final long RESTATEMENT_NANOS = 30 * SECONDS;

    private enum Place {
        FUNCTION,
        TIMESTAMP,
        TIMER
    }

    private final Cluster cluster;
    private final HangChecker hangs = new HangChecker(world);
    private final SkipChecker results = new SkipChecker();
    private final LongCalls calls;
    private final Nemesis nemesis;
    private final Operator operator;
    private final Skipper skipper;
    private final FenceChecker fences;
    private final ProgressChecker progress;
    private final Patience patience;
    private final Dice dice;
    private final long timeoutNanos = scenario.settings().callTimeout().toNanos();
    private long sent;

    HangSimulation(long seed) {
        super(seed);
        cluster = new Cluster(world, scenario, _ -> Poisoned.hanging(scenario.partitioner(), this::onCall));
        calls = new LongCalls(world, scenario, cluster, hangs);
        nemesis = new Nemesis(world, scenario, cluster);
        operator = new Operator(world, scenario, cluster, nemesis::lastMove);
        skipper = new Skipper(world, operator, results);
        fences = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), nemesis::onMove));
        progress = new ProgressChecker(world, scenario, cluster, operator::status);
        patience = new Patience(world, cluster, PATIENCE_NANOS, 100 * MILLIS);
        dice = world.dice().fork();
    }

    @Override
    void play() {
        cluster.kafka().observe(fences);
        cluster.kafka().observe((partition, _, entry) -> results.check(partition, entry));
        cluster.overhearControllers((_, message) -> hangs.onMessage(message));
        cluster.start();
        operator.start();
        slowCall(_ -> {});
        hangs.expectFences();
        slowCall(machine -> timeline().after(SECONDS, () -> pause(machine)));
        oneHang();
        storm();
    }

    private void onCall(String call) {
        calls.onCall(call);
    }

    private void slowCall(Consumer<Machine> onBegun) {
        calls.slowDownNextCall(dice.uniform(2 * SECONDS, timeoutNanos - SECONDS), onBegun);
        sendPlain(30);
        await("the results of slow calls", results::missing);
        timeline().runFor(timeoutNanos + 3 * SECONDS);
    }

    private void pause(Machine machine) {
        timeline().after(timeoutNanos + SECONDS, machine.loop().pause());
    }

    private void oneHang() {
        Place place = dice.pick(List.of(Place.values()));
        // The checker of results knows only timers that must be skipped.
        boolean skips = place == Place.TIMER || dice.chance(0.3);
        sendPlain(20);
        CallSite site = sendHang(place, skips);
        sendPlain(20);
        if (dice.chance(0.3)) {
            timeline().runFor(dice.uniform(0, timeoutNanos));
            cluster.controllers().forEach(Machine::losePower);
        }
        timeline().runFor(dice.uniform(0, timeoutNanos + 5 * SECONDS));
        cluster.controllers().forEach(cluster::boot);
        operator.stop();
        awaitContained(site);
        operator.client().command(new Command.Split(Optional.empty()), _ -> {});
        timeline().runFor(dice.chance(0.3) ? RESTATEMENT_NANOS : SECONDS);
        restart(cluster.machines());
        awaitContained(site);
        if (skips) {
            skipper.force(site, () -> {});
        } else if (dice.chance(0.5)) {
            calls.cure();
            operator.client().remedy(new Remedy.RetryRecord(site), true, _ -> {});
        } else {
            calls.cure();
            cluster.deploy(
                    () -> new Cluster.Build(cluster.job(), "mended", this::onRefused), (_, why) -> onRefused(why));
            restart(cluster.workers());
        }
        settle();
    }

    private void storm() {
        hangs.expectFaults();
        Operator restless = new Operator(world, scenario, cluster, nemesis::lastMove, "another operator");
        restless.start();
        skipper.start();
        nemesis.start();
        for (int i = 0; i < 60; i++) {
            timeline().after(dice.uniform(0, timeoutNanos), () -> sendPlain(1));
        }
        for (int i = dice.between(1, 3); i > 0; i--) {
            timeline().after(dice.uniform(0, SECONDS), () -> sendHang(dice.pick(List.of(Place.values())), true));
        }
        timeline().runFor(timeoutNanos + scenario.stormNanos());
        restless.stop();
        nemesis.stop();
        cluster.machines().forEach(machine -> machine.loop().setWallSkewMillis(0));
        timeline().runFor(World.LONGEST_DELAY_NANOS);
        settle();
    }

    private void restart(List<Machine> machines) {
        for (Machine machine : machines) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        // The status that is in hand may be from before.
        timeline().runFor(5 * SECONDS);
    }

    private void onRefused(String why) {
        throw new Violation("P11", "the mended code was refused: " + why);
    }

    private void awaitContained(CallSite site) {
        await("only one range to be blocked", () -> HangChecker.uncontained(operator.status(), site));
    }

    private void settle() {
        await("the job to catch up", () -> results.missing().or(progress::unrest));
    }

    private void await(String goal, Supplier<Optional<String>> obstacle) {
        HangChecker.await(
                patience,
                goal,
                () -> obstacle.get().map(left -> left + "\n" + operator.status().map(JobStatus::problems)));
    }

    private CallSite sendHang(Place place, boolean isToBeSkipped) {
        String key = someKey();
        if (place == Place.TIMER) {
            CallSite record = send(key, Poisoned.Kind.BOMB);
            Timer timer = new Timer(Timer.Domain.PROCESSING_TIME, Poisoned.EVENT_MILLIS, "bad " + sent);
            byte[] name = new KeyedTimer(Codecs.STRING.encode(key), timer).name();
            CallSite site = CallSite.ofTimer(record.stage(), record.partition(), name);
            calls.hangOn(timer.tag(), site, false);
            return site;
        }
        Poisoned.Kind kind = isToBeSkipped ? Poisoned.Kind.POISON : Poisoned.Kind.PLAIN;
        CallSite site = send(key, kind);
        String event = kind + " " + sent;
        calls.hangOn(place == Place.TIMESTAMP ? Poisoned.timestampOf(event) : event, site, place == Place.TIMESTAMP);
        return site;
    }

    private void sendPlain(int count) {
        for (int i = 0; i < count; i++) {
            send(someKey(), Poisoned.Kind.PLAIN);
        }
    }

    private String someKey() {
        return "key" + dice.below(scenario.keys());
    }

    private CallSite send(String key, Poisoned.Kind kind) {
        int partition = scenario.partitionOf(key);
        Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(kind + " " + ++sent), List.of());
        long offset = cluster.kafka()
                .partitions(Ledger.INPUT)
                .get(partition)
                .produce(List.of(record), timeline().wallMillis(), 0);
        CallSite site = CallSite.ofRecord(
                cluster.job().stages().getFirst().name(), new Partition(Ledger.INPUT, partition), offset);
        results.onSent(key, kind, sent, site, Poisoned.EVENT_MILLIS);
        return site;
    }
}
