package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.verify.sim.check.ExactlyOnceChecker;
import dev.tidewater.verify.sim.check.ProgressChecker;
import dev.tidewater.verify.sim.clients.LedgerSenders;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.LedgerOracle;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A ledger job to which nothing happens but what a test does. */
abstract class StagedJob {
    final Scenario scenario;
    final World world = World.create(new Dice(1).fork());
    final Cluster cluster;
    final LedgerOracle oracle = new LedgerOracle();
    final LedgerSenders senders;
    final Operator operator;
    final ProgressChecker progress;
    final ExactlyOnceChecker exactlyOnce = new ExactlyOnceChecker(oracle);

    /** Five workers and four spares, with 64 keys. The clock starts at midnight UTC. */
    StagedJob() {
        this(Scenario.ofFleet(8));
    }

    StagedJob(Scenario scenario) {
        this.scenario = scenario;
        this.cluster = new Cluster(world, scenario);
        this.senders = new LedgerSenders(world, scenario, cluster.kafka(), oracle);
        this.operator = new Operator(world, scenario, cluster, Optional::empty);
        this.progress = new ProgressChecker(world, scenario, cluster, operator::status);
    }

    void startAndServeEveryKey() {
        startAndServeEveryKey(scenario.workers());
    }

    void startAndServeEveryKey(int workers) {
        Trace.silence();
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status()
                        .filter(job -> job.workers().size() == cluster.workers().size())
                        .isPresent());
        operator.client().command(new Command.Rescale(workers), _ -> {});
        serveEveryKey();
        progress.await("the job to be at rest", progress::unrest);
    }

    void serveEveryKey() {
        senders.touchEveryKey();
        progress.await("every result", exactlyOnce::missing);
    }

    /** Changes every key and waits for its snapshot, over and over, which soon makes for compactions too. */
    void snapshotUntil(BooleanSupplier reached) {
        for (int round = 0; round < 20 && !reached.getAsBoolean(); round++) {
            serveEveryKey();
            world.timeline()
                    .runFor(scenario.settings().snapshotAge().plusSeconds(10).toNanos());
        }
        assertThat(reached.getAsBoolean()).isTrue();
    }

    SaveStatus awaitSavepoint(Predicate<SaveStatus> wanted) {
        List<SaveStatus> seen = new ArrayList<>();
        await("the savepoint", () -> {
            operator.client().saves(new Request.DescribeSaves(), answer -> {
                if (answer instanceof Result.Ok<Response.Saves>(Response.Saves saves)) {
                    saves.latest().stream().filter(wanted).forEach(seen::add);
                }
            });
            return !seen.isEmpty();
        });
        return seen.getFirst();
    }

    void await(String goal, BooleanSupplier reached) {
        progress.await(goal, () -> reached.getAsBoolean() ? Optional.empty() : Optional.of("it has not come"));
    }

    Map<Range, String> owners() {
        world.timeline().runFor(Timeline.SECONDS);
        return ownersIn(operator.status().orElseThrow());
    }

    static Map<Range, String> ownersIn(JobStatus job) {
        Map<Range, String> owners = new TreeMap<>();
        job.workers()
                .forEach(worker -> worker.ranges()
                        .forEach(
                                range -> owners.put(range.range(), worker.info().id())));
        return owners;
    }

    Set<String> controllerHosts() {
        return cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
    }
}
