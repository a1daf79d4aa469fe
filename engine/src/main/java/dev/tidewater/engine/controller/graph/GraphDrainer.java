package dev.tidewater.engine.controller.graph;

import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedGraph;
import dev.tidewater.engine.controller.log.SchemaHistory;
import dev.tidewater.engine.controller.membership.GraphLobby;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.savepoints.CommonTurn;
import dev.tidewater.engine.controller.savepoints.Cut;
import dev.tidewater.engine.controller.tables.MovedLookups;
import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ClosingNeeds;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.SlicePosition;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.Code;
import dev.tidewater.engine.storage.schema.HeldRecords;
import dev.tidewater.engine.time.WatermarkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The side of a graph change that has the old code. Once all that the new graph needs is waiting, it stops the stages one after
 * another by a {@link DrainPlan}, each when it has read all that was sent to it. It lets the job go on if anything fails. {@link LoggedGraph} has the steps.
 */
public final class GraphDrainer {
    private static final Logger LOG = LoggerFactory.getLogger(GraphDrainer.class);

    /** The pause after a drain that was called off begins at this many failure timeouts, and doubles. */
    private static final int TIMEOUTS_BETWEEN_ATTEMPTS = 2;

    private static final int MAX_DOUBLINGS = 5;

    private record Heard(Message.GraphOffer offer, long nanos) {}

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final GraphLobby lobby;
    private final Map<Long, Heard> offers = new TreeMap<>();

    private SchemaHistory vettedAgainst;
    private boolean rehearsing;
    private int callOffs;
    private String lastFailure = "";
    private long nextAttemptNanos;

    /** That of the last drain. */
    private Optional<CommonTurn> commonTurn = Optional.empty();

    /** The offer whose last attempt found records that no drain releases. */
    private Optional<Long> refusedOffer = Optional.empty();

    public GraphDrainer(LeaderContext context, HeartbeatTracker heartbeats, GraphLobby lobby) {
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.lobby = lobby;
        this.vettedAgainst = state.provenance();
        this.nextAttemptNanos = context.nanos();
    }

    public void onOffer(Message.GraphOffer offer) {
        if (offer.version() > state.layout().graphVersion()) {
            offers.put(offer.nonce(), new Heard(offer, context.nanos()));
        }
    }

    public void tick() {
        offers.values().removeIf(heard -> context.nanos() - heard.nanos() > context.failureTimeoutNanos());
        if (!vettedAgainst.equals(state.provenance())) {
            vettedAgainst = state.provenance();
            lobby.vetAgain();
        }
        Optional<LoggedGraph.Drain> drain = state.graph().drain();
        if (drain.isPresent()) {
            hindranceTo(drain.get().offer()).ifPresent(this::callOff);
        } else if (!rehearsing && context.nanos() >= nextAttemptNanos) {
            offers.keySet().stream()
                    .filter(offer -> hindranceTo(offer).isEmpty())
                    .findFirst()
                    .ifPresent(this::rehearse);
        }
    }

    public List<Problem> problems() {
        String job = context.topics().job();
        if (state.graph().drain().isPresent()
                || state.epochStates().stream()
                        .anyMatch(epochState -> epochState.isCurrent() && state.isOfFormerGraph(epochState.owner()))) {
            return List.of(
                    UpgradeProblem.GRAPH_CHANGING.of(
                            job,
                            state.graph().drain().isPresent()
                                    ? "the job is paused while its graph changes. It goes on by itself, with the new graph or the old"
                                    : "the job's graph has changed, and it is paused until workers with the new code have joined. If none is running, start them"));
        }
        if (offers.isEmpty()) {
            return lobby.waiting().values().stream()
                    .limit(1)
                    .map(code -> UpgradeProblem.GRAPH_CHANGE_WAITING.of(job, withoutOffer(code.graphVersion())))
                    .toList();
        }
        return offers.values().stream()
                .map(heard -> problemOf(heard.offer()))
                .distinct()
                .toList();
    }

    private String withoutOffer(int version) {
        String passed = "the workers %s have passed their checks for graph %d, and wait. "
                .formatted(lobby.waiting().keySet(), version);
        return passed + "Start a controller with their code and --graph-version " + version;
    }

    private Problem problemOf(Message.GraphOffer offer) {
        boolean isRefused = offer.hindrance()
                        .filter(problem -> problem.is(UpgradeProblem.GRAPH_CHANGE_REFUSED))
                        .isPresent()
                || (refusedOffer.equals(Optional.of(offer.nonce()))
                        && hindranceTo(offer.nonce()).isEmpty());
        String why = hindranceTo(offer.nonce())
                .orElse(
                        lastFailure.isEmpty()
                                ? "the later stages have yet to show that they keep up"
                                : isRefused
                                        ? lastFailure
                                        : "its last attempt failed because " + lastFailure + ". It tries again");
        return (isRefused ? UpgradeProblem.GRAPH_CHANGE_REFUSED : UpgradeProblem.GRAPH_CHANGE_WAITING)
                .of(
                        context.topics().job(),
                        "graph %d, which %s, %s: %s"
                                .formatted(
                                        offer.version(),
                                        offer.change(),
                                        isRefused ? "was refused" : "is waiting",
                                        why));
    }

    private Optional<String> hindranceTo(long nonce) {
        Heard heard = offers.get(nonce);
        if (heard == null) {
            return Optional.of("the controller with the new code has gone silent");
        }
        return heard.offer()
                .hindrance()
                .map(Problem::text)
                .or(this::hindranceInJob)
                .or(() -> stuckJoin(needsOf(heard.offer())))
                .or(() -> lackOfWorkers(heard.offer()));
    }

    private Optional<String> hindranceInJob() {
        if (state.stop().filter(stop -> stop.stages() > 0).isPresent()) {
            return Optional.of("the job is stopped at a savepoint");
        }
        if (state.savingUnderWay().isPresent()) {
            return Optional.of("a savepoint is being taken");
        }
        if (state.layout().inputs().stream().anyMatch(input -> input.state().isGrowing())) {
            return Optional.of("the job is taking up the new partitions of an input");
        }
        if (state.members().stream().anyMatch(member -> state.isOfFormerGraph(member.term()))) {
            return Optional.of("the workers of the graph before have yet to leave");
        }
        // A forced order may name a timer that does not exist. One that does is still skipped when it falls due.
        if (state.remedies().standing().stream()
                .anyMatch(applied -> applied.remedy() instanceof Remedy.SkipRecord skip
                        && !(skip.force() && skip.site().isTimer()))) {
            return Optional.of("a skip-record order has yet to take effect");
        }
        return Optional.empty();
    }

    /** The job is not paused for a join that is known to be unable to finish its events. */
    private Optional<String> stuckJoin(ClosingNeeds needs) {
        return state.epochStates().stream()
                .filter(epochState -> epochState.isCurrent()
                        && heartbeats
                                .statusOf(epochState)
                                .flatMap(RangeStatus::problem)
                                .filter(problem -> problem.is(TimeProblem.JOIN_WAITING))
                                .isPresent())
                .map(epochState -> state.layout()
                        .inputs()
                        .get(state.layout().stageOf(epochState.range().partition()))
                        .stage())
                .filter(stage -> !needs.givenUp().contains(stage))
                .findFirst()
                .map(HeldRecords::ofStuckJoin);
    }

    private static ClosingNeeds needsOf(Message.GraphOffer offer) {
        return offer.needs().orElse(ClosingNeeds.NONE);
    }

    /** A worker whose id is taken could not join until the old one had left, and that waits for it. */
    private Optional<String> lackOfWorkers(Message.GraphOffer offer) {
        Map<String, Code> waiting = lobby.waiting();
        state.members().forEach(member -> waiting.remove(member.id()));
        long ready = waiting.values().stream()
                .filter(code -> code.build().equals(offer.build()))
                .count();
        int wanted = Math.max(1, state.plan().wantedWorkers());
        return ready >= wanted
                ? Optional.empty()
                : Optional.of(
                        "%d of %d workers with its code are here. Start %d more with ids of their own and --graph-version %d"
                                .formatted(ready, wanted, wanted - ready, offer.version()));
    }

    /** A job is not paused at all if its later stages are far behind, or hold records that the change would lose. */
    private void rehearse(long offer) {
        rehearsing = true;
        DrainPlan plan = new DrainPlan(
                context.job(),
                needsOf(Objects.requireNonNull(offers.get(offer)).offer()),
                state.layout().has(Feature.CLOSING_CUTS));
        Cut.rehearse(plan.rehearsal(), context, heartbeats, timeout(), result -> {
            refusedOffer = Optional.empty();
            if (result instanceof Result.Failed<List<Checkpoint>> failed) {
                refusedOffer = Optional.of(offer).filter(_ -> failed.fault() == Result.Fault.REFUSED);
                putOff(explain(failed, plan));
            } else if (hindranceTo(offer).isPresent()) {
                rehearsing = false;
            } else {
                CommonTurn turn = new CommonTurn(context, heartbeats, timeout(), CommonTurn.Purpose.DRAIN);
                turn.reach(failure -> failure.ifPresentOrElse(this::putOff, () -> begin(offer, plan, turn)));
            }
        });
    }

    private void putOff(String why) {
        rehearsing = false;
        lastFailure = why;
        nextAttemptNanos = context.nanos() + context.failureTimeoutNanos() / 2;
    }

    private void begin(long offer, DrainPlan plan, CommonTurn turn) {
        rehearsing = false;
        if (hindranceTo(offer).isPresent()) {
            turn.release();
            return;
        }
        LOG.info("Stopping the job's stages, for a change of its graph");
        commonTurn = Optional.of(turn);
        SavepointId attempt =
                SavepointId.of(context.topics().job(), context.ports().random().nextLong());
        step(plan, LoggedGraph.Drain.underWay(offer, new Stop(attempt, 0, false)), new TreeMap<>());
    }

    /** @param closed the checkpoints of each stage that has been cut since it stopped */
    private void step(DrainPlan plan, LoggedGraph.Drain before, SortedMap<Integer, List<Checkpoint>> closed) {
        if (closed.size() == plan.steps().size()) {
            complete(plan, before, closed);
            return;
        }
        DrainPlan.Step next = plan.steps().get(closed.size());
        LoggedGraph.Drain drain =
                LoggedGraph.Drain.underWay(before.offer(), before.stop().with(next.stage()));
        Consumer<Result<List<Checkpoint>>> onCut = result -> ifStillAt(drain, () -> {
            switch (result) {
                case Result.Failed<List<Checkpoint>> failed -> callOff(explain(failed, plan));
                case Result.Ok<List<Checkpoint>>(List<Checkpoint> parts)
                when exceedCommonTurn(parts) ->
                    callOff("a range went on to a later version of a broadcast table while the others were stopping");
                case Result.Ok<List<Checkpoint>>(List<Checkpoint> parts) -> {
                    closed.put(next.stage(), partsOf(next.stage(), parts));
                    step(plan, drain, closed);
                }
            }
        });
        log(drain, () -> Cut.stepOf(drain.stop(), next.visits(), context, heartbeats, timeout(), onCut));
    }

    private boolean exceedCommonTurn(List<Checkpoint> parts) {
        return commonTurn
                .filter(turn -> parts.stream().anyMatch(turn::isExceededBy))
                .isPresent();
    }

    private void complete(DrainPlan plan, LoggedGraph.Drain last, SortedMap<Integer, List<Checkpoint>> closed) {
        List<Checkpoint> replaced = closed.entrySet().stream()
                .filter(stage -> plan.isReplaced(stage.getKey()))
                .flatMap(stage -> stage.getValue().stream())
                .toList();
        if (replaced.stream().anyMatch(part -> PreloadOffsets.contains(part.offset()))) {
            callOff("a table that it replaces is still being loaded");
            return;
        }
        MovedLookups lookups = new MovedLookups(
                state.layout(), closed.values().stream().flatMap(List::stream).toList());
        LoggedGraph.Drain drain = new LoggedGraph.Drain(
                last.offer(),
                last.stop().asFinal(List.of()),
                closed.values().stream().map(GraphDrainer::highestWatermark).toList(),
                Stream.concat(replaced.stream(), lookups.parts().stream().filter(part -> !replaced.contains(part)))
                        .map(part -> Checkpoint.empty(part.epoch(), part.range(), 0)
                                .withSource(part.source())
                                .withBroadcastPast(part.broadcastPast())
                                .withAdded(part.added()))
                        .toList());
        Runnable giveUp = () -> ifStillAt(drain, () -> callOff("the controller with the new code did not take over"));
        log(drain, () -> context.ports().loop().schedule(timeout().multipliedBy(2), giveUp));
    }

    private void log(LoggedGraph.Drain drain, Runnable then) {
        context.decisions().decide(new ControlEvent.GraphDraining(Optional.of(drain)));
        context.decisions().whenDurable(() -> ifStillAt(drain, then));
    }

    private static String explain(Result.Failed<?> failed, DrainPlan plan) {
        if (failed.fault() != Result.Fault.REFUSED) {
            return failed.detail();
        }
        String stage = failed.detail();
        return plan.isJoin(stage) ? HeldRecords.ofJoinWithOneSource(stage) : HeldRecords.ofDroppedStage(stage);
    }

    private List<Checkpoint> partsOf(int stage, List<Checkpoint> parts) {
        return parts.stream()
                .filter(part -> state.layout().stageOf(part.range().partition()) == stage)
                .toList();
    }

    private static long highestWatermark(List<Checkpoint> parts) {
        return parts.stream()
                .flatMap(part -> part.segments().stream())
                .mapToLong(SlicePosition::watermark)
                .max()
                .orElse(WatermarkRule.NONE);
    }

    private void ifStillAt(LoggedGraph.Drain drain, Runnable action) {
        if (state.graph().drain().equals(Optional.of(drain))) {
            action.run();
        }
    }

    private void callOff(String why) {
        LOG.warn("The job goes on with its present graph for now, since {}", why);
        commonTurn.ifPresent(CommonTurn::release);
        lastFailure = why;
        nextAttemptNanos = context.nanos()
                + ((TIMEOUTS_BETWEEN_ATTEMPTS * context.failureTimeoutNanos()) << Math.min(callOffs++, MAX_DOUBLINGS));
        context.decisions().decide(new ControlEvent.GraphDraining(Optional.empty()));
    }

    /** For one step, which is a commit and its outputs. */
    private Duration timeout() {
        long slowestMillis = state.members().stream()
                .flatMap(member -> heartbeats.reportOf(member.term()).stream())
                .mapToLong(Report::commitTimeoutMillis)
                .max()
                .orElse(0);
        return Duration.ofMillis(
                Math.max(slowestMillis, context.settings().failureTimeout().toMillis()));
    }
}
