package dev.tidewater.verify.sim.fleet;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.verify.sim.check.Audit;
import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OrderChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.check.ReadChecker;
import dev.tidewater.verify.sim.check.TwinChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.Readers;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An evening and a night of a large fleet, under the same checkers as any seed: all its workers join at once, it grows by
 * 60%, loses one worker in a hundred, and shrinks; then half of it stalls. Computing takes no simulated time, so this shows what grows with the
 * fleet in messages and requests, and not in processor time.
 */
public final class FleetSimulation {
    private static final long STEADY_NANOS = 10 * SECONDS;
    private static final long READING_INTERVAL_NANOS = 2 * SECONDS;

    private final int peak;
    private final Scenario scenario;
    private final World world;
    private final Cluster cluster;
    private final LedgerOracle oracle = new LedgerOracle();
    private final TrafficCounter traffic = new TrafficCounter();
    private final LedgerSenders senders;
    private final Operator operator;
    private final Readers readers;
    private final OwnershipChecker ownership;
    private final ExactlyOnceChecker exactlyOnce;
    private final ProgressChecker progress;
    private final Consumer<FleetStage> onStage;
    private boolean sending = true;

    public FleetSimulation(int peak, long seed, Consumer<FleetStage> onStage) {
        this.peak = peak;
        this.onStage = onStage;
        scenario = Scenario.ofFleet(peak);
        world = World.create(new Dice(seed).fork());
        cluster = new Cluster(world, scenario);
        cluster.tap(traffic::watch);
        senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
        operator = new Operator(world, scenario, cluster, Optional::empty);
        ownership = new OwnershipChecker(world.coverage(), _ -> {});
        exactlyOnce = new ExactlyOnceChecker(oracle);
        progress = new ProgressChecker(world, scenario, cluster, operator::status);
        ReadChecker reads = new ReadChecker(oracle, ownership::mayShow);
        readers = new Readers(world, cluster, senders, reads);
        OrderChecker order = new OrderChecker(scenario.outputPartitions());
        cluster.kafka().observe(new FenceChecker(world.coverage(), ownership));
        cluster.kafka()
                .observe((partition, _, entry) -> LedgerResult.decode(partition, entry)
                        .ifPresent(result -> {
                            exactlyOnce.check(result);
                            order.check(partition, result);
                            reads.check(result);
                        }));
    }

    /** Throws a {@link Violation} if a promise is broken, if a healthy worker is fenced, or if most of the stalled are. */
    public void run() {
        int usual = scenario.workers();
        int machines = usual + scenario.spares();
        stage(machines + " join", () -> {
            cluster.start();
            operator.watch();
            awaitStatus("all to join", job -> job.workers().size() == machines);
        });
        stage("start on " + usual, () -> rescale(usual));
        startLoad();
        stage("steady on " + usual, () -> world.timeline().runFor(STEADY_NANOS));
        stage(usual + " → " + peak, () -> rescale(peak));
        stage("steady on " + peak, () -> world.timeline().runFor(STEADY_NANOS));
        ownership.requireNoFailover("there were no faults");
        int lost = Math.ceilDiv(peak, 100);
        stage("lose " + lost, () -> lose(lost));
        stage(peak + " → " + usual, () -> rescale(usual));
        requireAtMostFenced(lost);
        stage("half stall", this::stallHalf);
        requireAtMostFenced(lost + Math.max(16, machines / 20));
        audit();
    }

    private void stage(String name, Runnable action) {
        traffic.take();
        long startNanos = world.timeline().now();
        action.run();
        onStage.accept(FleetStage.of(name, (double) (world.timeline().now() - startNanos) / SECONDS, traffic.take()));
    }

    private void startLoad() {
        senders.start();
        readers.start();
        new TwinChecker(world.timeline(), cluster, ownership).start();
        sendReadings();
    }

    /** The senders' own bursts would leave most of a large fleet idle. */
    private void sendReadings() {
        if (sending) {
            senders.touchEveryKey();
            world.timeline().after(READING_INTERVAL_NANOS, this::sendReadings);
        }
    }

    private void rescale(int workers) {
        List<Result<Verdict>> verdicts = new ArrayList<>();
        operator.client().command(new Command.Rescale(workers), verdicts::add);
        world.timeline().runUntil(() -> !verdicts.isEmpty(), 10 * SECONDS);
        if (!(verdicts.getFirst() instanceof Result.Ok<Verdict>(Verdict.Planned planned))) {
            throw new Violation("P5", "the rescale to " + workers + " was answered with " + verdicts.getFirst());
        }
        awaitStatus(
                "the rescale to " + workers,
                job -> job.plan().number() >= planned.plan() && job.plan().finished());
    }

    private void lose(int count) {
        JobStatus before = operator.status().orElseThrow();
        Set<String> victims = new HashSet<>();
        before.workers().stream()
                .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                .limit(count)
                .forEach(worker -> victims.add(worker.info().id()));
        cluster.workers().stream()
                .filter(machine -> victims.contains(machine.workerId()))
                .forEach(Machine::retire);
        awaitStatus(
                "the failover",
                job -> job.workers().size() == before.workers().size() - count
                        && job.plan().finished());
    }

    /** For longer than the failure timeout, but not twice as long. */
    private void stallHalf() {
        List<Machine> workers = cluster.workers();
        List<Runnable> wakers = workers.stream()
                .limit(workers.size() / 2)
                .map(machine -> machine.loop().pause())
                .toList();
        long timeoutNanos = scenario.settings().failureTimeout().toNanos();
        world.timeline().runFor(3 * timeoutNanos / 2);
        wakers.forEach(Runnable::run);
        world.timeline().runFor(timeoutNanos);
        awaitStatus(
                "the stalled to be back",
                job -> job.workers().size() == workers.size() && job.plan().finished());
    }

    private void requireAtMostFenced(int most) {
        if (ownership.failovers() > most) {
            throw new Violation("P5", ownership.failovers() + " terms have been fenced, where " + most + " would do");
        }
    }

    private void awaitStatus(String goal, Predicate<JobStatus> reached) {
        progress.await(
                goal,
                () -> operator.status().filter(reached).isPresent()
                        ? Optional.empty()
                        : Optional.of("the status does not show it"));
    }

    private void audit() {
        sending = false;
        senders.stop();
        readers.stop();
        progress.await("the job to catch up", () -> progress.unrest().or(exactlyOnce::missing));
        Audit audit = Audit.begin(
                world.timeline(),
                oracle,
                exactlyOnce,
                (key, then) -> readers.read(operator.client(), key, false, then));
        progress.await("the audit", audit::missing);
    }
}
