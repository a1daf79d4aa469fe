package dev.tidewater.verify.sim;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.ProblemCode;
import dev.tidewater.verify.sim.check.FenceChecker;
import dev.tidewater.verify.sim.check.OwnershipChecker;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.RelayChecker;
import dev.tidewater.verify.sim.clients.GraphChanger;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.clients.RelaySenders;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.jobs.Relay;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A {@link Relay} job under load on two workers and two controllers, to which nothing happens but what a test does. */
final class StagedRelay {
    static final Relay.Shape FIRST = new Relay.Shape(1, true, true, false, false);

    final World world = World.create(new Dice(1).fork());
    final Scenario scenario = Scenario.ofFleet(3);
    final RelayChecker checker = new RelayChecker();
    final Cluster cluster = new Cluster(world, scenario, _ -> Relay.job(FIRST, scenario.partitioner()));
    final GraphChanger changer = new GraphChanger(world, cluster, scenario.partitioner(), FIRST, checker::onShape);
    final Operator operator = new Operator(world, scenario, cluster, Optional::empty);
    final List<ControlEvent> decisions = new ArrayList<>();
    private final RelaySenders senders = new RelaySenders(world, scenario, cluster.kafka(), checker);
    private final Patience patience = Patience.forSavepoints(world, cluster);
    private Consumer<ControlEvent> listener = _ -> {};
    private Predicate<String> isHeldUp = _ -> false;

    StagedRelay() {
        Trace.silence();
        FenceChecker fences = new FenceChecker(world.coverage(), new OwnershipChecker(world.coverage(), _ -> {}));
        fences.listen(event -> {
            decisions.add(event);
            changer.onDecision(event);
            listener.accept(event);
        });
        cluster.kafka().observe(checker);
        cluster.kafka().observe(fences);
        cluster.tap((_, ports) -> withSlowReads(ports));
        cluster.start();
        senders.start();
        operator.watch();
        await(
                "the workers",
                () -> status(job -> job.workers().size() == cluster.workers().size()));
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        await("the job to run", () -> status(JobStatus::running));
    }

    /** Runs the action once, just as the first such decision counts. */
    void when(Predicate<ControlEvent> decision, Runnable action) {
        listener = event -> {
            if (decision.test(event)) {
                listener = _ -> {};
                action.run();
            }
        };
    }

    /** Adds so many senders that every stage always has records on their way to it. */
    void crowd() {
        IntStream.range(0, 20).forEach(_ -> senders.start());
    }

    /** From now on a stage gets each read of its internal topic late, so that it never has read all that was sent. */
    void holdUp(String stage) {
        isHeldUp = topic -> topic.endsWith(".to." + stage);
    }

    @SuppressWarnings("unchecked")
    private Ports withSlowReads(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().startsWith("read")
                    && arguments[0] instanceof Partition partition
                    && isHeldUp.test(partition.topic())) {
                Consumer<Object> then = (Consumer<Object>) arguments[arguments.length - 1];
                Consumer<Object> late = read -> ports.loop().schedule(300 * Timeline.MILLIS, () -> then.accept(read));
                arguments[arguments.length - 1] = late;
            }
            return method.invoke(ports.log(), arguments);
        });
    }

    boolean status(Predicate<JobStatus> condition) {
        return operator.status().filter(condition).isPresent();
    }

    String awaitProblem(ProblemCode code, String words) {
        Supplier<Optional<String>> text = () -> operator.status().stream()
                .flatMap(job -> job.problems().stream())
                .filter(problem -> problem.is(code) && problem.text().contains(words))
                .map(Problem::text)
                .findFirst();
        await(code + " with '" + words + "'", () -> text.get().isPresent());
        return text.get().orElseThrow();
    }

    void await(String goal, BooleanSupplier reached) {
        patience.await(
                goal,
                () -> reached.getAsBoolean()
                        ? Optional.empty()
                        : Optional.of("the job says " + operator.status().map(JobStatus::problems)));
    }

    void awaitChange() {
        await("the change", () -> !changer.isChanging());
    }

    void awaitEveryResult() {
        world.timeline().runFor(2 * Timeline.SECONDS);
        senders.stop();
        patience.await(
                "every result",
                () -> checker.missing()
                        .map(lack ->
                                lack + ", and the job says " + operator.status().map(JobStatus::problems)));
    }
}
