package dev.tidewater.engine.controller.membership;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.Member;
import dev.tidewater.engine.controller.log.Memo;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.CanonicalKeys;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.CodecExample;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.schema.Vouching;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps out a worker whose code could not read the job's state. It has been given nothing, so nothing needs undoing. */
final class CompatibilityGate {
    private static final Logger LOG = LoggerFactory.getLogger(CompatibilityGate.class);

    /** A trial reads only as many as it needs, but where keys are few, most ranges have none. */
    private static final int SAMPLES_PER_STAGE = 64;

    private static final int TIMEOUTS_TO_SHOW_A_REFUSAL = 40;
    private static final int TIMEOUTS_PER_TURN = 2;

    private record Refusal(String reason, long nanos) {}

    /** What has been found out about each code. A fleet that starts asks thousands of times a second, nearly always with the same. */
    private static final class Findings {
        final Map<Code, Optional<String>> obstacles = new HashMap<>();
        final Map<Code, Optional<String>> lackingWords = new HashMap<>();
        final Map<Code, List<Message.Sample>> samples = new HashMap<>();
    }

    private final LeaderContext context;
    private final ControlState state;
    private final boolean isForNextGraph;
    private final Memo<Optional<List<Checkpoint>>> roots;

    /** A controller leads only if it is wired as the layout is, so this stands for the job until a worker has been at work. */
    private final JobSchema leaders;

    private final Map<String, Refusal> refusals = new TreeMap<>();

    /** The workers that go on asking, but cannot read the samples for their trial. */
    private final Map<String, Refusal> unreadable = new TreeMap<>();

    /** The workers that have passed, but one of whose new outputs could not be found. */
    private final Map<String, Refusal> lackingOutputs = new TreeMap<>();

    /** Like the roots, they last until the next tick or decision. */
    private final Memo<Findings> findings;

    private final TrialTurns turns;
    private long waitingUntilNanos = Long.MIN_VALUE;

    /**
     * @param roots gives the checkpoints that the job's state is in, unless it cannot tell just now
     * @param isForNextGraph whether its workers are to take over once the graph has changed to theirs, and never work beside the present ones
     */
    CompatibilityGate(LeaderContext context, Supplier<Optional<List<Checkpoint>>> roots, boolean isForNextGraph) {
        this.isForNextGraph = isForNextGraph;
        this.context = context;
        this.state = context.state();
        long tickNanos = context.settings().tickInterval().toNanos();
        LongSupplier changes = () -> context.state().version() + Math.floorDiv(context.nanos(), tickNanos);
        this.roots = new Memo<>(changes, roots);
        this.findings = new Memo<>(changes, Findings::new);
        this.turns = new TrialTurns(TIMEOUTS_PER_TURN * context.failureTimeoutNanos());
        this.leaders = JobSchema.of(context.job(), List.of());
    }

    /** Whether the worker may be admitted now. If not, it is told why, or what to try first, or it just asks again. */
    boolean passes(Message.Join join) {
        if (join.tried()) {
            turns.end(join.info().id());
        }
        Code code = join.code();
        Optional<String> unvouched = findings.get().obstacles.computeIfAbsent(code, this::obstacleTo);
        Optional<String> obstacle = unvouched
                .flatMap(_ -> Vouching.despiteAnyWord(code, this::obstacleTo))
                .or(join::obstacle);
        if (obstacle.isPresent()) {
            refuse(join, obstacle.get() + adviceOnGraph(code));
            return false;
        }
        boolean mayNeedAWord = unvouched.isPresent() || needsATrial(join);
        if (!hasDecodedExamples(join) || (mayNeedAWord && !isVouchedFor(join))) {
            return false;
        }
        refusals.remove(join.info().id());
        unreadable.remove(join.info().id());
        if (!hasBeenTried(join)) {
            join.unreadable().ifPresent(why -> unreadable.put(join.info().id(), new Refusal(why, context.nanos())));
            return false;
        }
        return isForNextGraph || hasItsOutputs(join.info().id(), join.code());
    }

    /** Must be asked again at the moment of admission, since other workers are admitted meanwhile. */
    boolean stillPasses(Message.Join join) {
        return obstacleTo(join.code()).isEmpty() && join.decoded().containsAll(examplesFor(join.code()));
    }

    boolean hasAnotherGraph(Code code) {
        return Compatibility.ofWiring(code.schema(), leaders).isPresent();
    }

    private String adviceOnGraph(Code code) {
        return isForNextGraph || !hasAnotherGraph(code)
                ? ""
                : ". If the job is to have this graph, run 'tidewater upgrade', or start a controller and workers with this code and --graph-version "
                        + (state.layout().graphVersion() + 1);
    }

    private SchemaHistory historyFor(Code code) {
        return isForNextGraph ? state.provenance().carriedOverTo(code.schema()) : state.provenance();
    }

    /** The number that some code has for a checkpoint's stage, or -1 if it drops that stage. */
    private int stageOf(Checkpoint part, Code code) {
        JobTopology layout = state.layout();
        return code.schema()
                .stageNames()
                .indexOf(layout.inputs()
                        .get(layout.stageOf(part.range().partition()))
                        .stage());
    }

    private Optional<String> obstacleTo(Code code) {
        if (isForNextGraph) {
            return historyFor(code)
                    .obstacleTo(code)
                    .or(() -> otherSpelling(code, historyFor(code).writers()));
        }
        return state.provenance()
                .obstacleTo(code)
                .or(() -> otherSpelling(code, state.provenance().writers()))
                .or(() -> otherSpelling(
                        code,
                        state.oneOfEachSchema()
                                .map(member -> member.code().schema())
                                .toList()))
                .or(() -> Compatibility.ofWiring(code.schema(), leaders)
                        .map(why -> "it differs from the code that the job was created with: " + why))
                .or(() -> state.oneOfEachSchema()
                        .filter(member -> !member.code().schema().equals(code.schema()))
                        .flatMap(
                                member -> conflict(code.schema(), member).or(() -> changedCodec(code, member)).stream())
                        .findFirst());
    }

    private Optional<String> otherSpelling(Code code, List<JobSchema> others) {
        return state.layout().hasCanonicalKeys() ? CanonicalKeys.obstacle(code.schema(), others) : Optional.empty();
    }

    /** Whether a worker's trial has to wait until the terms that have not reported are fenced. */
    boolean isAnyoneWaiting() {
        return context.nanos() < waitingUntilNanos;
    }

    List<Problem> problems() {
        long shownNanos = TIMEOUTS_TO_SHOW_A_REFUSAL * context.failureTimeoutNanos();
        refusals.values().removeIf(refusal -> context.nanos() - refusal.nanos() > shownNanos);
        List<Problem> problems = new ArrayList<>();
        refusals.forEach((id, refusal) ->
                problems.add(UpgradeProblem.CODE_REFUSED.of(id, "worker " + id + " was refused: " + refusal.reason())));
        unreadable.values().removeIf(failure -> context.nanos() - failure.nanos() > context.failureTimeoutNanos());
        unreadable.forEach(
                (id, failure) -> problems.add(
                        UpgradeProblem.STATE_SAMPLE_UNREADABLE.of(
                                id,
                                "worker " + id
                                        + " cannot join, since it cannot read the state that its code is to be tried on: "
                                        + failure.reason()
                                        + ". If the object is lost or damaged, restore it from a backup, or start a new job from another savepoint")));
        lackingOutputs
                .values()
                .removeIf(lack ->
                        !isNew(lack.reason()) || context.nanos() - lack.nanos() > context.failureTimeoutNanos());
        lackingOutputs.forEach((id, lack) -> problems.add(UpgradeProblem.NEW_OUTPUT_MISSING.of(
                id,
                "worker " + id + " has passed its checks, and waits for its output " + lack.reason() + "; create it")));
        state.members().stream()
                .filter(member ->
                        !isForNextGraph && member.role() != JobStatus.Role.LEAVING && state.isOutdated(member))
                .forEach(
                        member -> problems.add(
                                UpgradeProblem.CODE_OUTDATED.of(
                                        member.id(),
                                        member.id()
                                                + " cannot read what newer code has written, so it is given no other worker's ranges; replace it")));
        return problems;
    }

    private Optional<String> conflict(JobSchema newcomer, Member member) {
        JobSchema present = member.code().schema();
        List<JobSchema> writers = state.provenance().with(member.code()).writers();
        return Compatibility.ofState(newcomer, writers)
                .filter(_ -> Compatibility.ofState(present, List.of(newcomer)).isPresent())
                .or(() -> Compatibility.ofRecords(present, newcomer))
                .or(() -> Compatibility.ofRecordsFrom(newcomer, present))
                .map(why -> "it cannot work beside " + member.id() + ": " + why);
    }

    /** A spare has written nothing yet, but may be put to work at any time. */
    private Optional<String> changedCodec(Code newcomer, Member member) {
        if (state.provenance().isLatest(newcomer) || member.code().build().equals(newcomer.build())) {
            return Optional.empty();
        }
        SchemaHistory history = state.provenance().with(member.code());
        return history.ofCodecs()
                .obstacleToChanged(newcomer, history.writers())
                .map(why -> "it cannot work beside " + member.id() + ": " + why);
    }

    void refuse(Message.Join join, String reason) {
        if (refusals.put(join.info().id(), new Refusal(reason, context.nanos())) == null) {
            LOG.warn("Refused {}: {}", join.info().id(), reason);
        }
        context.decisions()
                .whenConfirmed(
                        () -> context.exchange().send(join.info().address(), new Message.Unfit(join.nonce(), reason)));
    }

    /** This is asked of every build, since a codec may read a setting. As a rule its bytes are the stored ones, and nothing is sent. */
    private boolean hasDecodedExamples(Message.Join join) {
        List<CodecExample> examples = examplesFor(join.code());
        if (join.decoded().containsAll(examples)) {
            return true;
        }
        context.exchange().send(join.info().address(), new Message.Trial(join.nonce(), List.of(), examples));
        return false;
    }

    /** A spare's examples count too, since it may be put to work at any time. */
    private List<CodecExample> examplesFor(Code code) {
        List<CodecExample> ofMembers = state.examplesOfMembers()
                .filter(_ -> !isForNextGraph)
                .flatMap(List::stream)
                .toList();
        return historyFor(code).ofCodecs().withExamples(ofMembers).toBeDecodedBy(code);
    }

    /** A new build waits for the checkpoints, as its trial would, so that one refusal can name every word that it needs. */
    private boolean isVouchedFor(Message.Join join) {
        Optional<String> refusal;
        if (needsATrial(join)) {
            Optional<List<Checkpoint>> checkpoints = awaitRoots();
            if (checkpoints.isEmpty()) {
                return false;
            }
            refusal = findings.get()
                    .lackingWords
                    .computeIfAbsent(join.code(), code -> findLackingWord(code, checkpoints.get()));
        } else {
            refusal = Vouching.refusal(join.code(), this::obstacleTo);
        }
        refusal.ifPresent(reason -> refuse(join, reason));
        return refusal.isEmpty();
    }

    private Optional<String> findLackingWord(Code joining, List<Checkpoint> checkpoints) {
        SchemaHistory history = historyFor(joining);
        Vouching vouching = new Vouching(
                history.ofCodecs(),
                history.writers(),
                state.provenance().writers(),
                checkpoints,
                part -> stageOf(part, joining));
        return Vouching.refusal(
                joining, code -> obstacleTo(code).or(() -> vouching.doubtAbout(history.asVouchedFor(code))));
    }

    private Optional<List<Checkpoint>> awaitRoots() {
        Optional<List<Checkpoint>> checkpoints = roots.get();
        if (checkpoints.isEmpty()) {
            waitingUntilNanos = context.nanos() + context.failureTimeoutNanos();
        }
        return checkpoints;
    }

    /** Code that is at work already needs no trial, so a failover never waits for one. */
    private boolean needsATrial(Message.Join join) {
        return !join.tried()
                && !state.provenance().isLatest(join.code())
                && !state.hasMemberWithBuild(join.code().build());
    }

    private boolean hasBeenTried(Message.Join join) {
        if (!needsATrial(join)) {
            return true;
        }
        Optional<List<Message.Sample>> samples = awaitRoots()
                .map(parts -> findings.get().samples.computeIfAbsent(join.code(), code -> samplesOf(parts, code)));
        samples.filter(some -> !some.isEmpty() && turns.take(join.info().id(), context.nanos()))
                .ifPresent(some -> context.exchange()
                        .send(join.info().address(), new Message.Trial(join.nonce(), some, List.of())));
        return samples.filter(List::isEmpty).isPresent();
    }

    private List<Message.Sample> samplesOf(List<Checkpoint> checkpoints, Code code) {
        return IntStream.range(0, code.schema().stages().size())
                .boxed()
                .flatMap(stage -> checkpoints.stream()
                        .filter(part ->
                                !part.layers().isEmpty() || !part.spans().isEmpty())
                        .filter(part -> stageOf(part, code) == stage)
                        .limit(SAMPLES_PER_STAGE)
                        .map(part -> new Message.Sample(stage, part)))
                .toList();
    }

    /** New code may write new topics, and their sizes are fixed from then on like those of the first. */
    private boolean hasItsOutputs(String worker, Code code) {
        List<String> missing = code.outputs().stream().filter(this::isNew).toList();
        for (String topic : missing) {
            context.ports().log().countPartitions(topic, result -> {
                if (result instanceof Result.Ok<Integer>(Integer count) && isNew(topic)) {
                    context.decisions().decide(new ControlEvent.OutputAdded(new JobTopology.Topic(topic, count)));
                } else if (result instanceof Result.Failed<Integer>) {
                    lackingOutputs.put(worker, new Refusal(topic, context.nanos()));
                }
            });
        }
        return missing.isEmpty();
    }

    private boolean isNew(String topic) {
        return state.layout().outputs().stream()
                .noneMatch(output -> output.name().equals(topic));
    }
}
