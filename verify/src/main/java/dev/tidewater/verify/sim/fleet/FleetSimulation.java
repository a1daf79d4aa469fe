package dev.tidewater.verify.sim.fleet;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.Verdict;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimKafka;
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
import java.util.stream.IntStream;

/**
 * A large fleet under a {@link FleetLoad}. All its workers join at once, and then it goes through some {@link FleetStep steps}.
 * Workers, brokers and the store compute in no time. So do controllers unless they are charged, and a run in which they are does not repeat exactly.
 */
public final class FleetSimulation {

    private static final long STATUS_INTERVAL_NANOS = SECONDS;
    private static final long BROKER_FAILOVER_NANOS = 10 * SECONDS;
    private static final long RESTART_NANOS = 3 * SECONDS;
    private static final int ZONES = 3;

    /** The limit that is meant for any seed's few machines is given to each so many. */
    private static final int MACHINES_OF_A_SEED = 16;

    private final int peak;
    private final Scenario scenario;
    private final World world;
    private final Cluster cluster;
    private final TrafficCounter traffic;
    private final Operator operator;
    private final OwnershipChecker ownership;
    private final ProgressChecker progress;
    private final Consumer<FleetStage> onStage;
    private final FenceChecker fences;
    private final FleetLoad load;
    private DeepState deepState = new DeepState(0);
    private int size;
    private long plan;

    /** @param charged whether a controller's processor time passes as simulated time */
    public FleetSimulation(int peak, long seed, boolean charged, Consumer<FleetStage> onStage) {
        this(peak, seed, charged, Settings.DEFAULTS, Optional.empty(), onStage);
    }

    /** @param rekeyed the job, if it is not the ledger */
    public FleetSimulation(
            int peak,
            long seed,
            boolean charged,
            Settings settings,
            Optional<Rekeyed> rekeyed,
            Consumer<FleetStage> onStage) {
        this.peak = peak;
        this.onStage = onStage;
        scenario = Scenario.ofFleet(peak, settings);
        world = World.create(new Dice(seed).fork());
        cluster = rekeyed.map(job -> new Cluster(world, scenario, _ -> job.job()))
                .orElseGet(() -> new Cluster(world, scenario));
        world.timeline().multiplyStepLimit(rekeyed.isPresent() ? peak : Math.ceilDiv(peak, MACHINES_OF_A_SEED));
        traffic = new TrafficCounter(charged);
        cluster.tap(
                (machine, ports) -> traffic.meter(machine, deepState.around(machine, traffic.count(machine, ports))));
        operator = new Operator(world, scenario, cluster, Optional::empty);
        ownership = new OwnershipChecker(world.coverage(), _ -> {});
        progress = new ProgressChecker(world, scenario, cluster, operator::status);
        fences = new FenceChecker(world.coverage(), ownership);
        fences.listen(this::onDecision);
        cluster.kafka().observe(fences);
        load = rekeyed.<FleetLoad>map(job -> new RekeyedLoad(job, world, cluster))
                .orElseGet(() -> new LedgerLoad(world, scenario, cluster, operator, ownership));
    }

    /** Before it runs: has the controllers take each partition to have so many more files of 128 MiB. */
    public FleetSimulation withFiles(int filesPerPartition) {
        deepState = new DeepState(filesPerPartition);
        return this;
    }

    private void onDecision(ControlEvent event) {
        if (event instanceof ControlEvent.Planned planned) {
            plan = planned.plan().number();
        } else if (event instanceof ControlEvent.Created created) {
            deepState.onCreated(created.layout().instance());
        }
    }

    /** Throws a {@link Violation} if a promise is broken, if a healthy worker is fenced, or if most of the stalled are. */
    public void run(List<FleetStep> steps) {
        int machines = scenario.workers() + scenario.spares();
        stage(machines + " join", 0, () -> {
            cluster.start();
            operator.watch(STATUS_INTERVAL_NANOS);
            awaitStatus("all to join", job -> job.workers().size() == machines);
        });
        steps.forEach(this::take);
        load.audit(progress);
    }

    private void take(FleetStep step) {
        int otherSize = size == peak ? scenario.workers() : peak;
        String move = " in " + size + " → " + otherSize;
        int machines = cluster.workers().size();
        int few = Math.ceilDiv(peak, 100);
        switch (step) {
            case USUAL -> resize(scenario.workers());
            case PEAK -> resize(peak);
            case STEADY -> stage("steady on " + size, 0, () -> world.timeline().runFor(load.steadyNanos()));
            case SCATTER -> load.scatter();
            case LOSE_FEW -> stage("lose " + few, few, () -> lose(few));
            case STALL -> stage("half stall", Math.max(16, machines / 20), this::stallHalf);
            case ZONE -> loseZone("a zone", () -> {});
            case RESTART -> stage("restart", machines, this::restart);
            case ZONE_IN_MOVE -> loseZone("zone" + move, () -> beginMove(otherSize));
            case RESTART_IN_MOVE -> {
                replenish(otherSize);
                stage("restart" + move, cluster.workers().size(), () -> {
                    beginMove(otherSize);
                    restart();
                });
            }
        }
    }

    /** @param mostFenced how many terms may be fenced in it, other than those of workers that have been dismissed */
    private void stage(String name, int mostFenced, Runnable action) {
        traffic.take();
        var _ = load.takeWaits();
        long startNanos = world.timeline().now();
        int claims = fences.claims();
        int fenced = ownership.failovers();
        action.run();
        onStage.accept(FleetStage.of(
                name,
                (double) (world.timeline().now() - startNanos) / SECONDS,
                load.takeWaits(),
                fences.claims() - claims,
                traffic.take()));
        if (ownership.failovers() - fenced > mostFenced) {
            throw new Violation(
                    "P5",
                    "%d terms were fenced in '%s', where %d would do"
                            .formatted(ownership.failovers() - fenced, name, mostFenced));
        }
    }

    private void resize(int workers) {
        boolean isFirst = size == 0;
        replenish(workers);
        stage((isFirst ? "start on " : size + " → ") + workers, 0, () -> {
            long ordered = order(workers);
            awaitStatus(
                    "the rescale to " + workers,
                    job -> job.plan().number() >= ordered && job.plan().finished());
        });
        if (isFirst) {
            load.start();
        }
    }

    private void beginMove(int workers) {
        long before = plan;
        size = workers;
        operator.client().command(new Command.Rescale(workers), _ -> {});
        if (!world.timeline().runUntil(() -> plan > before, 10 * SECONDS)) {
            throw new Violation("P5", "the rescale to " + workers + " was not planned");
        }
    }

    private void loseZone(String name, Runnable first) {
        int machines = scenario.workers() + scenario.spares();
        replenish(machines);
        List<Machine> workers = cluster.workers();
        List<Machine> lost = IntStream.range(0, workers.size())
                .filter(index -> index % ZONES == 0)
                .mapToObj(workers::get)
                .toList();
        Machine leader =
                cluster.machineAt(operator.status().orElseThrow().controller()).orElseThrow();
        stage(name, lost.size(), () -> {
            first.run();
            leader.losePower();
            lost.forEach(Machine::losePower);
            lost.forEach(Machine::retire);
            world.timeline()
                    .after(BROKER_FAILOVER_NANOS, cluster.kafka().broker(0).lose());
            awaitResults();
        });
        stage("replace the zone", 0, () -> {
            cluster.boot(leader);
            cluster.ensureWorkers(machines);
            awaitRest();
        });
    }

    private void replenish(int machines) {
        cluster.ensureWorkers(machines);
        awaitStatus(
                "all to join", job -> job.workers().size() == cluster.workers().size());
    }

    private void restart() {
        cluster.machines().forEach(Machine::kill);
        for (int broker = 0; broker < SimKafka.BROKERS; broker++) {
            world.timeline().after(RESTART_NANOS, cluster.kafka().broker(broker).lose());
        }
        world.timeline().after(RESTART_NANOS, () -> cluster.machines().forEach(cluster::boot));
        awaitResults();
        awaitRest();
    }

    /** Sends every key an event now, whose wait is then the whole outage. */
    private void awaitResults() {
        long nanos = world.timeline().now();
        load.sendRound();
        progress.await("results", () -> Optional.of("some are missing").filter(_ -> !load.areAnsweredUpTo(nanos)));
    }

    private void awaitRest() {
        awaitStatus(
                "the fleet to have its size again",
                job -> job.plan().number() == plan
                        && job.plan().finished()
                        && job.workers().size() == cluster.workers().size()
                        && job.workers().stream()
                                        .filter(worker -> worker.role() == JobStatus.Role.ACTIVE)
                                        .count()
                                == size);
    }

    /** Returns the number of the plan. */
    private long order(int workers) {
        size = workers;
        List<Result<Verdict>> verdicts = new ArrayList<>();
        operator.client().command(new Command.Rescale(workers), verdicts::add);
        world.timeline().runUntil(() -> !verdicts.isEmpty(), 10 * SECONDS);
        if (!(verdicts.getFirst() instanceof Result.Ok<Verdict>(Verdict.Planned planned))) {
            throw new Violation("P5", "the rescale to " + workers + " was answered with " + verdicts.getFirst());
        }
        return planned.plan();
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

    private void awaitStatus(String goal, Predicate<JobStatus> reached) {
        progress.await(
                goal,
                () -> operator.status().filter(reached).isPresent()
                        ? Optional.empty()
                        : Optional.of("the status does not show it"));
    }
}
