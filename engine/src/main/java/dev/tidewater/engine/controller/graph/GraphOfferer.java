package dev.tidewater.engine.controller.graph;

import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Obstacle;
import dev.tidewater.engine.controller.starts.InputSurvey;
import dev.tidewater.engine.controller.tables.InputProbe;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.TopicUse;
import dev.tidewater.engine.protocol.ClosingNeeds;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.InputState;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RpcEndpoint;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.protocol.TableLoad;
import dev.tidewater.engine.protocol.Topics;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.GraphDiff;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The side of a graph change that has the new code. While its controller stands by, it checks and prepares the new graph, and keeps
 * offering it to the leader. It takes over when the leader has stopped the job for that offer. {@link dev.tidewater.engine.controller.log.LoggedGraph} has the steps.
 */
public final class GraphOfferer {
    private static final Logger LOG = LoggerFactory.getLogger(GraphOfferer.class);

    /** What is known of a change from one version of the job's graph. */
    private static final class Attempt {
        final long nonce;
        final int fromVersion;
        final GraphDiff diff;
        final String change;
        final ClosingNeeds needs;
        Optional<String> refusal = Optional.empty();
        Optional<NextGraph> ready = Optional.empty();

        /** A refusal that follows from how the job is now, and so may come and go. */
        Optional<String> misfit = Optional.empty();

        Attempt(long nonce, int fromVersion, GraphDiff diff, String change, ClosingNeeds needs) {
            this.nonce = nonce;
            this.fromVersion = fromVersion;
            this.diff = diff;
            this.needs = needs;
            this.change = change;
        }
    }

    private final Ports ports;
    private final Topics topics;
    private final Job job;
    private final JobSchema schema;
    private final Orders orders;
    private final Obstacle obstacle;
    private final InputSurvey survey;
    private Optional<Attempt> attempt = Optional.empty();

    /** From just before Kafka was last asked where the inputs end. */
    private long startedMillis;

    public GraphOfferer(Ports ports, Topics topics, Job job, Orders orders) {
        this.ports = ports;
        this.topics = topics;
        this.job = job;
        this.schema = JobSchema.of(job, List.of());
        this.orders = orders;
        this.obstacle = new Obstacle(ports.loop());
        this.survey = new InputSurvey(ports, topics, job, obstacle);
    }

    /** Sends whatever offer it has, at every heartbeat from now on. */
    public void start(Settings settings, RpcEndpoint exchange, List<Address> controllers) {
        attempt.ifPresent(it -> {
            Message.GraphOffer offer = new Message.GraphOffer(
                    it.nonce,
                    orders.graphVersion(),
                    orders.build(),
                    it.change,
                    hindranceTo(it),
                    exchange.job(),
                    Optional.of(it.needs).filter(needs -> !needs.equals(ClosingNeeds.NONE)));
            controllers.forEach(controller -> exchange.send(controller, offer));
        });
        ports.loop().schedule(settings.heartbeatInterval(), () -> start(settings, exchange, controllers));
    }

    /** Is shown the state whenever its controller has read the control log to the end. */
    public void follow(ControlState state) {
        List<JobSchema> writers = state.provenance().writers();
        if (writers.isEmpty()
                || orders.graphVersion() <= state.layout().graphVersion()
                || Compatibility.ofWiring(schema, writers.getLast()).isEmpty()) {
            attempt = Optional.empty();
        } else if (attempt.filter(it -> it.fromVersion == state.layout().graphVersion())
                .isEmpty()) {
            List<String> outputs = state.layout().outputs().stream()
                    .map(JobTopology.Topic::name)
                    .filter(topic -> topics.useOf(topic) == TopicUse.EXTERNAL)
                    .toList();
            prepare(
                    new GraphDiff(
                            writers.getLast(),
                            outputs,
                            state.provenance().knownLineage(),
                            job,
                            orders.starts().kindsIn(job)),
                    state.layout());
        }
        attempt.ifPresent(it -> it.misfit = misfitOf(it, state.layout()));
    }

    public boolean isOffering() {
        return attempt.isPresent();
    }

    /** Whether the job has been stopped for this controller's offer. */
    public boolean isAwaitedIn(ControlState state) {
        return state.isCreated()
                && state.layout().inputs().stream()
                        .noneMatch(input -> input.state().isGrowing())
                && attempt.filter(it -> misfitOf(it, state.layout()).isEmpty())
                        .filter(it -> state.graph()
                                .drain()
                                .filter(drain -> drain.isComplete() && drain.offer() == it.nonce)
                                .isPresent())
                        .isPresent();
    }

    /** Must come before anything else that a new leader does. Unless the job waits for its graph, it calls any drain off. */
    public void takeOver(LeaderContext context) {
        if (isAwaitedIn(context.state())) {
            Attempt made = attempt.orElseThrow();
            LOG.info("Changing to graph {}, which {}", orders.graphVersion(), made.change);
            context.decisions().decide(made.ready.orElseThrow().takeOver(context.state()));
        } else if (context.state().graph().drain().isPresent()) {
            context.decisions().decide(new ControlEvent.GraphDraining(Optional.empty()));
        }
        attempt = Optional.empty();
    }

    private Optional<Problem> hindranceTo(Attempt it) {
        if (it.ready.isPresent() && it.misfit.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(it.refusal
                .or(() -> it.misfit)
                .map(why -> UpgradeProblem.GRAPH_CHANGE_REFUSED.of(topics.job(), why))
                .orElse(UpgradeProblem.GRAPH_CHANGE_WAITING.of(
                        topics.job(), "its controller " + obstacle.current().orElse("is looking at its topics"))));
    }

    private void prepare(GraphDiff diff, JobTopology running) {
        Attempt next = new Attempt(
                ports.random().nextLong(), running.graphVersion(), diff, describe(diff), needsOf(diff, running));
        attempt = Optional.of(next);
        startedMillis = Math.min(ports.loop().wallMillis(), ports.log().nowMillis());
        Consumer<String> refuse = why -> {
            LOG.error("The job cannot change to this controller's graph: {}", why);
            next.refusal = Optional.of(why);
        };
        // A stage that resumes takes all that is known of its input from the one that it replaces.
        IntPredicate isNew =
                stage -> diff.ownerOfRangesFor(job.stages().get(stage).name()).isEmpty()
                        && !diff.replacements().resumes(job.stages().get(stage).name());
        running.until()
                .map(_ -> Until.CANNOT_GO_ON)
                .or(() -> diff.obstacle(orders.drops()))
                .ifPresentOrElse(
                        refuse,
                        () -> survey.describe(
                                (inputs, outputs) -> new JobTopology(running.instance(), inputs, outputs)
                                        .atFeatureLevel(running.featureLevel()),
                                found -> survey.place(
                                        found,
                                        orders.starts(),
                                        isNew,
                                        refuse,
                                        placed -> begin(
                                                placed,
                                                isNew,
                                                0,
                                                refuse,
                                                fresh -> next.ready = Optional.of(new NextGraph(
                                                        job, schema, orders.graphVersion(), diff, fresh))))));
    }

    private ClosingNeeds needsOf(GraphDiff diff, JobTopology running) {
        return new ClosingNeeds(
                diff.toBeEmptied(orders.drops()),
                diff.givenUp(orders.drops()),
                job.stages().stream()
                        .flatMap(stage -> diff.replacements().predecessorOf(stage.name()).stream())
                        .toList(),
                running.inputs().stream().map(JobTopology.Input::stage).toList());
    }

    private static Optional<String> misfitOf(Attempt it, JobTopology running) {
        List<String> respread = it.diff.replacements().withOtherPartitioners();
        return lackOfLevel(it.needs, running)
                .or(() -> running.inputs().stream()
                        .filter(input -> respread.contains(input.stage())
                                && input.history().hasGrown())
                        .findFirst()
                        .map(input ->
                                "topic %s has gained partitions, so only a stage with the partitioner of stage %s can tell which records that one has processed. Keep that partitioner"
                                        .formatted(input.topic(), input.stage())));
    }

    private static Optional<String> lackOfLevel(ClosingNeeds needs, JobTopology running) {
        if (needs.areMetByAnyCut() || running.has(Feature.CLOSING_CUTS)) {
            return Optional.empty();
        }
        return Optional.of(
                "below feature level %d it could lose or repeat records of the stages %s; run 'tidewater raise-feature-level --yes' first"
                        .formatted(
                                Feature.CLOSING_CUTS.level(),
                                Stream.concat(needs.emptied().stream(), needs.replaced().stream())
                                        .distinct()
                                        .toList()));
    }

    /** Gives each new stage from this one on the state that it would have in a new job. */
    private void begin(
            InputSurvey.Found found,
            IntPredicate isNew,
            int stage,
            Consumer<String> refuse,
            Consumer<InputSurvey.Found> then) {
        if (stage == job.stages().size()) {
            then.accept(found);
            return;
        }
        Stage<?, ?> code = job.stages().get(stage);
        JobTopology layout = found.layout();
        boolean readsAll = isNew.test(stage) && !code.isInternal() && found.readsAllOf(stage);
        InputState input = survey.begin(layout, stage)
                .withUnread(survey.unreadOf(found, orders.starts(), stage))
                .withTableLoad(Optional.of(new TableLoad(startedMillis, List.of()))
                        .filter(_ -> readsAll && code.readsTable()));
        Runnable next = () -> begin(
                new InputSurvey.Found(layout.with(stage, input), found.extents(), found.offsets()),
                isNew,
                stage + 1,
                refuse,
                then);
        if (readsAll) {
            InputProbe.prepareAdded(
                    ports,
                    obstacle,
                    code,
                    layout.partitionsOf(stage).mapToObj(layout::source).toList(),
                    layout.partitionsOf(stage).mapToObj(found.extents()::get).toList(),
                    refuse,
                    next);
        } else {
            next.run();
        }
    }

    private static String describe(GraphDiff diff) {
        GraphDiff.Parts parts = diff.parts();
        return "adds %s and drops %s".formatted(listed(parts.added()), listed(parts.dropped()));
    }

    private static String listed(List<String> parts) {
        return parts.isEmpty() ? "nothing" : "[" + String.join("; ", parts) + "]";
    }
}
