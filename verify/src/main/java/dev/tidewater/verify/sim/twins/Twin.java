package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a recipe, on a cluster of its own. The script is sent on time, whatever becomes of the job. */
public final class Twin {
    /** The script begins this long after the world, so that a job can be at work by then. */
    public static final Duration HEAD_START = Duration.ofSeconds(5);

    final World world;
    final Scenario scenario;
    final Cluster cluster;
    final Operator operator;
    final Script script;

    private final Answers answers;
    private final Patience patience;
    private final Map<Machine, Cluster.Build> installed = new HashMap<>();
    private Graph graph;
    private Cluster.Build build;

    public Twin(World world, Scenario scenario, Recipe recipe, Script script) {
        this.world = world;
        this.scenario = scenario;
        this.script = script;
        this.answers = new Answers(recipe);
        this.graph = new Graph(
                recipe, scenario.partitioner(), 1, world.dice().pick(List.of(Graph.Detour.values())), Script.USES);
        this.build = buildOf(graph, graph);
        this.cluster = new Cluster(world, scenario, _ -> build.job());
        this.operator = new Operator(world, scenario, cluster, Optional::empty);
        this.patience = Patience.forSavepoints(world, cluster);
        cluster.deployEach(machine -> installed.computeIfAbsent(machine, _ -> build), this::onRefusal);
        cluster.kafka().observe((partition, _, entry) -> collect(partition, entry));
        Script.TOPICS.forEach(topic -> cluster.kafka().grow(topic, scenario.partitions()));
        cluster.kafka().grow(Script.TARIFFS, 1);
        long nowMillis = world.timeline().wallMillis();
        script.records()
                .forEach(sent ->
                        world.timeline().after((sent.millis() - nowMillis) * Timeline.MILLIS, () -> send(sent)));
    }

    public void start() {
        create();
        startWorkers();
    }

    /** Runs to the script's end, and until the job has given these answers. It must then give no more. */
    public void requireAnswers(String name, Answers right) {
        long leftMillis = script.records().getLast().millis() - world.timeline().wallMillis();
        world.timeline().runFor(Math.max(0, leftMillis) * Timeline.MILLIS);
        patience.outwait(() -> answers.differenceFrom(right));
        world.timeline().runFor(2 * Timeline.SECONDS);
        answers.differenceFrom(right).ifPresent(difference -> {
            throw new Violation(
                    "P9",
                    name + " differs from the batch of " + graph.recipe() + " in " + difference + "; " + report());
        });
    }

    Recipe recipe() {
        return graph.recipe();
    }

    /** The topics that its stages read now. */
    List<String> inputs() {
        return build.job().stages().stream().map(Cluster.TOPICS::inputOf).toList();
    }

    void create() {
        cluster.controllers().forEach(cluster::boot);
        operator.watch();
        followGrowths();
        await("the job to exist", _ -> true);
    }

    void startWorkers() {
        await("the job to run", status -> {
            if (!status.running()) {
                cluster.ensureWorkers(scenario.workers());
                operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
            }
            return status.running();
        });
    }

    /** Follows the manual's steps for a change on other machines. */
    void changeGraph(Dice dice) {
        Graph next = graph.next(dice);
        Cluster.Build old = build;
        Cluster.Build offered = buildOf(next, graph);
        Cluster.TOPICS.outputsOf(offered.job()).stream()
                .filter(topic -> cluster.kafka().partitions(topic).isEmpty())
                .forEach(topic -> cluster.kafka().grow(topic, dice.between(1, 3)));
        install(cluster.controllers().getLast(), offered);
        Set<String> stages = offered.job().stages().stream().map(Stage::name).collect(Collectors.toSet());
        await("the change to " + next, status -> {
            if (status.stages().stream()
                    .map(JobStatus.Stage::name)
                    .collect(Collectors.toSet())
                    .equals(stages)) {
                return true;
            }
            keepWorkers(offered, status.wantedWorkers());
            keepWorkers(old, 1);
            return false;
        });
        graph = next;
        build = offered;
        cluster.controllers().reversed().stream().skip(1).forEach(controller -> install(controller, offered));
    }

    /** Stops the job at a savepoint, so that its heir has nothing to repeat. */
    SavepointId stop() {
        String label = "at-" + world.timeline().now();
        List<SaveStatus> done = new ArrayList<>();
        await("a savepoint", _ -> {
            operator.client().saves(new Request.DescribeSaves(), answer -> {
                if (answer instanceof Result.Ok<Response.Saves>(Response.Saves saves) && done.isEmpty()) {
                    List<SaveStatus> own = saves.latest().stream()
                            .filter(save -> save.label().equals(label) && save.phase() != SaveStatus.Phase.FAILED)
                            .toList();
                    own.stream()
                            .filter(save -> save.phase() == SaveStatus.Phase.DONE)
                            .forEach(done::add);
                    if (own.isEmpty()) {
                        operator.client().save(label, true, _ -> {});
                    }
                }
            });
            return !done.isEmpty();
        });
        world.timeline().runFor(2 * Timeline.SECONDS);
        return done.getFirst().id();
    }

    void restore(SavepointId savepoint) {
        build = buildOf(graph, graph);
        installed.clear();
        cluster.startFrom(new Origin(savepoint, JobSchema.of(build.job(), List.of()), false, why -> {
            throw new Violation("P10", why);
        }));
        world.timeline().runFor(Timeline.SECONDS);
        startWorkers();
    }

    private void await(String goal, Predicate<JobStatus> isReached) {
        patience.await(
                goal, () -> operator.status().filter(isReached).isPresent() ? Optional.empty() : Optional.of(report()));
    }

    private String report() {
        return "the job says " + operator.status().map(JobStatus::problems);
    }

    /** This is the only question that the job may ask, since the log is sound. */
    private void followGrowths() {
        operator.status()
                .filter(status -> status.has(InputProblem.INPUT_GREW))
                .ifPresent(status -> status.stages()
                        .forEach(stage -> operator.client()
                                .remedy(new Remedy.FollowInput(stage.name(), List.of()), true, _ -> {})));
        world.timeline().after(Timeline.SECONDS, this::followGrowths);
    }

    private void keepWorkers(Cluster.Build code, int count) {
        Cluster.Build usual = build;
        build = code;
        long present = cluster.workers().stream()
                .filter(worker -> code.equals(installed.get(worker)))
                .count();
        cluster.ensureWorkers(cluster.workers().size() + count - (int) present);
        build = usual;
    }

    private void install(Machine controller, Cluster.Build code) {
        installed.put(controller, code);
        controller.kill();
        cluster.boot(controller);
    }

    private static Cluster.Build buildOf(Graph graph, Graph earlier) {
        return new Cluster.Build(graph.job(), String.valueOf(graph.version()), _ -> {}, graph.ordersAfter(earlier));
    }

    private void onRefusal(String version, String why) {
        if (Integer.parseInt(version) > graph.version()) {
            throw new Violation("P18", "graph " + version + " was refused: " + why);
        }
    }

    private void send(Script.Sent sent) {
        List<SimPartition> partitions = cluster.kafka().partitions(sent.topic());
        String value = sent.value();
        Entry entry = new Entry(
                Codecs.STRING.encode(sent.key()), value == null ? null : Codecs.STRING.encode(value), List.of());
        partitions.get(scenario.partitionOf(sent.key(), partitions.size())).produce(List.of(entry), sent.millis(), 0);
    }

    private void collect(Partition partition, Entry entry) {
        if (List.of(Graph.RESULTS.topic(), Graph.ECHOES.topic(), Graph.LATE).contains(partition.topic())) {
            answers.add(partition.topic(), textOf(entry.key()), textOf(entry.value()));
        }
    }

    private static String textOf(byte @Nullable [] bytes) {
        return new String(Objects.requireNonNull(bytes), StandardCharsets.UTF_8);
    }
}
