package dev.tidewater.verify.sim.twins;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.controller.starts.EndOrder;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.problem.InputProblem;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.check.Patience;
import dev.tidewater.verify.sim.check.TickChecker;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Coverage;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Violation;
import dev.tidewater.verify.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a recipe, on a cluster of its own. The script is sent on time, whatever becomes of the job. */
public final class Twin {
    /** The script begins this long after the world, so that a job can be at work by then. */
    public static final Duration HEAD_START = Duration.ofSeconds(5);

    private static final int LARGE_ONE_IN = 10;
    private static final Logger LOG = LoggerFactory.getLogger(Twin.class);

    final World world;
    final Scenario scenario;
    final Cluster cluster;
    final Operator operator;
    final Script script;
    final History history = new History();

    private final Observed observed;
    private final Patience patience;
    private final Map<Machine, Cluster.Build> installed = new HashMap<>();
    private final Set<String> joins = new HashSet<>();
    private final Set<String> orderedJoins = new HashSet<>();
    private Graph graph;
    private Cluster.Build build;
    private Optional<EndOrder> until = Optional.empty();
    private boolean withholdsFillers;

    public Twin(World world, Scenario scenario, Recipe recipe, Script script) {
        this(world, scenario, recipe, Extra.NONE, script);
    }

    public Twin(World world, Scenario scenario, Recipe recipe, Extra extra, Script script) {
        this.world = world;
        this.scenario = scenario;
        this.script = script;
        this.observed = new Observed(recipe, extra, script);
        this.graph = new Graph(
                recipe,
                extra,
                scenario.partitioner(),
                1,
                world.dice().pick(List.of(Graph.Detour.values())),
                Script.USES);
        this.build = buildOf(graph, graph);
        this.cluster = new Cluster(world, scenario, _ -> build.job());
        this.operator = new Operator(world, scenario, cluster, Optional::empty);
        this.patience = Patience.forSavepoints(world, cluster);
        cluster.deployEach(this::onStart, this::onRefusal);
        cluster.kafka().observe((partition, _, entry) -> collect(partition, entry));
        if (recipe.goesByArrival()) {
            cluster.kafka().observe(new TickChecker(cluster));
        }
        Script.TOPICS.forEach(topic -> cluster.kafka().grow(topic, scenario.partitions()));
        cluster.kafka().grow(Script.TARIFFS, 1);
        // In half of these scripts some uses need a loan.
        if (Trait.EVENTS_AND_TIMERS_AFTER_A_GROWTH.isIn(recipe)
                && script.records().size() % 2 == 0) {
            cluster.kafka().countAsLarge(Script.USES, entry -> Arrays.hashCode(entry.value()) % LARGE_ONE_IN == 0);
        }
        script.records().forEach(sent -> at(sent.arrivalMillis(), () -> send(sent)));
        script.growth().ifPresent(growth -> {
            int count = growth.isByOne() ? scenario.partitions() + 1 : 2 * scenario.partitions();
            at(growth.millis(), () -> grow(growth.topic(), count));
        });
    }

    public void start() {
        create();
        startWorkers();
    }

    /** Runs to the script's end, and until the job has given the right answers. It must then give no more. */
    public void requireRightAnswers() {
        long leftMillis = script.records().getLast().arrivalMillis() - nowMillis();
        world.timeline().runFor(Math.max(0, leftMillis) * Timeline.MILLIS);
        patience.outwait(() -> judge(new Coverage()));
        world.timeline().runFor(2 * Timeline.SECONDS);
        requireRightAnswersNow();
    }

    void requireRightAnswersNow() {
        judge(world.coverage()).ifPresent(fault -> {
            String name = history.disturbances().isEmpty()
                    ? "the undisturbed twin"
                    : "the twin that had " + history.disturbances();
            throw new Violation(
                    "P9",
                    fault + "; with " + recipe() + ", in " + name + ", whose gaps were " + history.gaps() + "; "
                            + report());
        });
    }

    /** See {@link ScanAudit}. */
    public void requireRightScans() {
        new ScanAudit(this, patience).check(build.job().stages());
    }

    private Optional<String> judge(Coverage coverage) {
        return new Batch(recipe(), script, scenario, history, observed, coverage).judge();
    }

    void note(Disturbance disturbance) {
        LOG.info("disturbance: {}", disturbance);
        history.disturbances().add(disturbance);
        world.coverage().reached(disturbance);
    }

    long nowMillis() {
        return world.timeline().wallMillis();
    }

    void at(long millis, Runnable action) {
        world.timeline().after((millis - nowMillis()) * Timeline.MILLIS, action);
    }

    /** Records that arrive in a later millisecond go by the new number. */
    void grow(String topic, int count) {
        LOG.info("{} grows to {} partitions", topic, count);
        cluster.kafka().grow(topic, count);
        history.growthsOf(topic).put(nowMillis(), count);
    }

    Recipe recipe() {
        return graph.recipe();
    }

    List<Stage<?, ?>> stages() {
        return build.job().stages();
    }

    /** The topics that its stages read now. */
    List<String> inputs() {
        return build.job().stages().stream().map(Cluster.TOPICS::inputOf).toList();
    }

    /** Its inputs and its outputs. */
    List<String> topicsInUse() {
        return Cluster.TOPICS.usedBy(build.job());
    }

    /** For the next job that is created. */
    void endAt(EndOrder order) {
        until = Optional.of(order);
        build = buildOf(graph, graph);
    }

    void withholdFillers() {
        withholdsFillers = true;
    }

    void create() {
        cluster.controllers().forEach(cluster::boot);
        operator.watch();
        followGrowths();
        recipe().traffic().joinOrder().ifPresent(this::orderJoins);
        await("the job to exist", _ -> true);
    }

    void startWorkers() {
        await("the job to run", status -> {
            if (status.until().filter(Until::hasEnded).isPresent()) {
                return true;
            }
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

    String report() {
        return "the job says " + operator.status().map(JobStatus::problems);
    }

    /** Answers for each join as soon as the job has it, as the manual advises. An answer must outlast everything, so it is given once. */
    private void orderJoins(JoinOrder order) {
        operator.status().stream()
                .flatMap(status -> status.stages().stream())
                .map(JobStatus.Stage::name)
                .filter(stage -> joins.contains(stage) && !orderedJoins.contains(stage))
                .forEach(stage -> operator.client().remedy(new Remedy.OrderJoin(stage, order), true, result -> {
                    if (result instanceof Result.Ok<RemedyAnswer>(RemedyAnswer answer)
                            && answer.kind() == RemedyAnswer.Kind.APPLIED) {
                        orderedJoins.add(stage);
                    }
                }));
        world.timeline().after(Timeline.SECONDS / 2, () -> orderJoins(order));
    }

    /** No other question may be left for the job to ask. */
    private void followGrowths() {
        operator.status()
                .filter(status -> status.has(InputProblem.INPUT_GREW))
                .ifPresent(status -> status.stages().forEach(this::follow));
        world.timeline().after(Timeline.SECONDS, this::followGrowths);
    }

    /** The operator knows each number of partitions that the topic has had. */
    private void follow(JobStatus.Stage stage) {
        List<Integer> unknown = history.growthsOf(stage.topic()).values().stream()
                .filter(count -> count > stage.partitions() + stage.addedPartitions())
                .toList();
        if (!unknown.isEmpty()) {
            operator.client().remedy(new Remedy.FollowInput(stage.name(), unknown), true, _ -> {});
        }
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

    private Cluster.Build buildOf(Graph next, Graph earlier) {
        joins.addAll(next.joins());
        Orders usual = next.ordersAfter(earlier);
        Orders orders = new Orders(usual.build(), usual.graphVersion(), usual.drops(), usual.starts(), until);
        return new Cluster.Build(next.job(), String.valueOf(next.version()), _ -> {}, orders);
    }

    private Cluster.Build onStart(Machine machine) {
        history.noteNodeStart(nowMillis());
        return installed.computeIfAbsent(machine, _ -> build);
    }

    private void onRefusal(String version, String why) {
        if (Integer.parseInt(version) > graph.version()) {
            throw new Violation("P18", "graph " + version + " was refused: " + why);
        }
    }

    void send(Sent sent) {
        if (withholdsFillers && sent.value() != null && !Script.counts(sent.value())) {
            return;
        }
        Map.Entry<Long, Integer> growth = history.growthsOf(sent.topic()).lowerEntry(sent.arrivalMillis());
        int count = growth != null ? growth.getValue() : scenario.partitions();
        int index = sent.topic().equals(Script.TARIFFS) ? 0 : scenario.partitionOf(sent.key(), count);
        String value = sent.value();
        Entry entry = new Entry(
                Codecs.STRING.encode(sent.key()), value == null ? null : Codecs.STRING.encode(value), List.of());
        cluster.kafka().partitions(sent.topic()).get(index).produce(List.of(entry), sent.stampMillis(), 0);
        history.noteArrival(new Partition(sent.topic(), index), sent.arrivalMillis());
    }

    private void collect(Partition partition, Entry entry) {
        String topic = partition.topic();
        if (List.of(Graph.RESULTS.topic(), Graph.ECHOES.topic(), Graph.LATE).contains(topic)) {
            observed.answers().add(topic, textOf(entry.key()), textOf(entry.value()));
        } else if (topic.equals(Graph.CHOICES.topic())) {
            observed.choices().add(textOf(entry.key()), textOf(entry.value()), nowMillis());
        } else if (topic.equals(ExtraGraph.OUTPUT.topic())) {
            observed.extras()
                    .add(textOf(entry.key()), Optional.ofNullable(entry.value()).map(Twin::textOf));
        } else if (topic.equals(Graph.SILENCES.topic())) {
            observed.silences().add(textOf(entry.key()), textOf(entry.value()), nowMillis());
        }
    }

    private static String textOf(byte @Nullable [] bytes) {
        return new String(Objects.requireNonNull(bytes), StandardCharsets.UTF_8);
    }
}
