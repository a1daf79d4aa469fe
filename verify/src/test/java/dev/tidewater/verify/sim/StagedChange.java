package dev.tidewater.verify.sim;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Network;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A job of strings that writes {@link #BILLS}, and whose graph a test changes as an operator does by hand. */
final class StagedChange {
    static final Output<String, String> BILLS = Output.appends("bills", Codecs.STRING, Codecs.STRING);

    final World world = World.create(new Dice(1).fork());
    final Scenario scenario = Scenario.ofFleet(2);
    final Cluster cluster;
    final Operator operator;
    final List<String> bills = new ArrayList<>();
    private final Patience patience;
    private Cluster.Build build;
    private boolean hasChanged;
    private int nextVersion = 2;

    /** @param widest a job with all the topics that the test needs from its start */
    StagedChange(Job first, Job widest) {
        Trace.silence();
        cluster = new Cluster(world, scenario, _ -> widest);
        patience = Patience.forSavepoints(world, cluster);
        operator = new Operator(world, scenario, cluster, Optional::empty);
        build = buildOf(first, 1, List.of(), InputStarts.NONE);
        cluster.kafka().observe((partition, _, entry) -> {
            if (partition.topic().equals(BILLS.topic())) {
                bills.add(new String(Objects.requireNonNull(entry.value()), StandardCharsets.UTF_8));
            }
        });
        cluster.deployEach(_ -> build, (_, _) -> {});
        FenceChecker fences = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        fences.listen(event -> hasChanged |= event instanceof ControlEvent.GraphChanged);
        cluster.kafka().observe(fences);
    }

    boolean hasChanged() {
        return hasChanged;
    }

    void start(int workers) {
        cluster.start();
        operator.watch();
        await(
                "the workers",
                () -> operator.status()
                        .filter(job -> job.workers().size() >= workers)
                        .isPresent());
        operator.client().command(new Command.Rescale(workers), _ -> {});
    }

    /** Starts new workers with the second graph, and restarts the standby controller with it. */
    void offer(Job next, List<String> drops, InputStarts starts, List<String> workers) {
        build = buildOf(next, nextVersion, drops, starts);
        Cluster.TOPICS.outputsOf(next).stream()
                .filter(topic -> cluster.kafka().partitions(topic).isEmpty())
                .forEach(topic -> cluster.kafka().grow(topic, 2));
        workers.forEach(cluster::addWorker);
        cluster.controllers().getLast().kill();
        cluster.boot(cluster.controllers().getLast());
    }

    /** Once the graph has changed, it gives the former leader the new code too, and has it lead again. Another change may follow. */
    void completeChange() {
        await("the change", this::hasChanged);
        for (Machine controller : cluster.controllers()) {
            world.timeline().runFor(5 * Timeline.SECONDS);
            controller.kill();
            world.timeline().runFor(15 * Timeline.SECONDS);
            cluster.boot(controller);
        }
        hasChanged = false;
        nextVersion++;
    }

    private static Cluster.Build buildOf(Job job, int version, List<String> drops, InputStarts starts) {
        return new Cluster.Build(job, "v" + version, _ -> {}, new Orders("v" + version, version, drops, starts));
    }

    /** Null is a tombstone. */
    void send(String topic, String key, @Nullable String value) {
        byte[] bytes = Codecs.STRING.encode(key);
        int partitions = cluster.kafka().partitions(topic).size();
        Entry entry = new Entry(bytes, value == null ? null : Codecs.STRING.encode(value), List.of());
        cluster.kafka()
                .partitions(topic)
                .get(Keys.partition(scenario.partitioner(), bytes, 0, bytes.length, partitions))
                .produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    /** Ends the limit that a request for a common turn has set, as a move of the sources would. */
    void liftLimitOf(Message.Call last) {
        Request resume = new Request.Resume(((Request.ReachTurn) last.request()).attempt());
        Network network = cluster.bind(new SimLoop(world, "stranger"));
        byte[] call =
                Message.FORMAT.encode(new Message.Call(1, network.address(), last.instance(), resume, last.sender()));
        for (Machine worker : cluster.workers()) {
            // The dice decide on which of these two ports it listens.
            List.of(0, worker.lives()).forEach(port -> network.send(worker.address(port), Network.Lane.URGENT, call));
        }
    }

    void awaitProblem(UpgradeProblem code, String words) {
        await(
                words,
                () -> operator.status().stream()
                        .flatMap(status -> status.problems().stream())
                        .anyMatch(problem -> problem.is(code) && problem.text().contains(words)));
    }

    void await(String goal, BooleanSupplier reached) {
        patience.await(
                goal,
                () -> reached.getAsBoolean()
                        ? Optional.empty()
                        : Optional.of("the job says " + operator.status().map(JobStatus::problems)));
    }
}
