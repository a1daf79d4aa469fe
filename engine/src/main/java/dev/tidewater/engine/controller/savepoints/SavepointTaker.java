package dev.tidewater.engine.controller.savepoints;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlState;
import dev.tidewater.engine.controller.log.LeaderContext;
import dev.tidewater.engine.controller.log.LoggedSavepoint;
import dev.tidewater.engine.controller.membership.HeartbeatTracker;
import dev.tidewater.engine.controller.tables.Preloads;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.InputLog;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Report;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Stop;
import dev.tidewater.engine.protocol.Until;
import dev.tidewater.engine.protocol.problem.JobProblem;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.store.StoreGuard;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.FilePool;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.engine.storage.sst.SstView;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a job's savepoints, one at a time. {@link LoggedSavepoint} has the steps. */
public final class SavepointTaker {
    /** Follows the id of the savepoint that is in the way of another. */
    public static final String BUSY = " is still being taken; wait for it, or delete it";

    private static final Logger LOG = LoggerFactory.getLogger(SavepointTaker.class);
    private static final int TIMEOUTS_TO_FIND_A_CUT = 20;
    private static final int MAX_PAUSES = 5;

    /** After an outage, a quiet partition holds records up until its senders have had the time to reconnect. */
    private static final Duration PATIENCE_FOR_A_TURN = InputLog.KAFKA_RECONNECT_TIME.multipliedBy(2);

    private static final int TIMEOUTS_UNTIL_LAST_SWEEP = 40;

    private final LeaderContext context;
    private final ControlState state;
    private final HeartbeatTracker heartbeats;
    private final StoreGuard guard;
    private final SavepointAudit audit;
    private @Nullable PartCopier copying;
    private Optional<CommonTurn> commonTurn = Optional.empty();

    /** When the attempts to reach a common turn began to fail. */
    private OptionalLong turnMissedNanos = OptionalLong.empty();

    private long cutBeganNanos;
    private int pauses;
    private long drained;
    private String cutProblem = "";
    private boolean betweenAttempts;
    private Runnable afterAttempt = () -> {};

    public SavepointTaker(LeaderContext context, HeartbeatTracker heartbeats, StoreGuard guard) {
        this.guard = guard;
        this.context = context;
        this.state = context.state();
        this.heartbeats = heartbeats;
        this.audit = new SavepointAudit(context, guard);
    }

    public void start() {
        audit.start();
        state.savings().stream().filter(saving -> !saving.isUnderWay()).forEach(this::sweepSoon);
        state.savingUnderWay().ifPresent(this::carryOn);
    }

    public Response serve(Request.OfSavepoints request) {
        Optional<String> refusal = switch (request) {
            case Request.Save(long nonce, String label, boolean stop) ->
                begin(SavepointId.of(context.topics().job(), nonce), label, stop);
            case Request.AbandonSave(SavepointId id) -> abandon(id);
            case Request.DescribeSaves _ -> Optional.empty();
        };
        return new Response.Saves(
                context.topics().job(),
                refusal,
                state.savings().stream().map(this::statusOf).toList());
    }

    /** Whether checkpoints for a savepoint may be on their way here. They can be older than any report. */
    public boolean isCutting() {
        return !betweenAttempts
                && state.savingUnderWay()
                        .filter(saving -> saving.phase() == SaveStatus.Phase.CUTTING)
                        .isPresent();
    }

    /** @param action runs whenever an attempt to cut has failed, before the next begins */
    public void afterEachAttempt(Runnable action) {
        afterAttempt = action;
    }

    public List<Problem> problems() {
        return Stream.concat(describeStop().stream(), audit.problems().stream()).toList();
    }

    private Optional<Problem> describeStop() {
        return state.stop().filter(stop -> stop.stages() > 0).map(this::describe);
    }

    private Problem describe(Stop stop) {
        SavepointId id = stop.savepoint();
        if (state.savingUnderWay(id).isPresent()) {
            return JobProblem.JOB_STOPPING.of(
                    id,
                    "the job is being stopped at savepoint " + id
                            + ". It goes on again if that fails or is deleted before it is complete");
        }
        return JobProblem.JOB_STOPPED.of(
                id,
                "the job has stopped for good at savepoint " + id + ". Start a new job with --from-savepoint " + id
                        + ". If that savepoint is gone, take another, without --stop");
    }

    /** Returns why it cannot begin, if it cannot. */
    Optional<String> begin(SavepointId id, String label, boolean stop) {
        if (state.savings().stream().anyMatch(saving -> saving.id().equals(id))) {
            return Optional.empty();
        }
        if (state.layout().until().isPresent()) {
            return Optional.of("the job takes no savepoint: " + Until.CANNOT_GO_ON);
        }
        if (state.graph().drain().isPresent()) {
            return Optional.of("the job's graph is being changed; try again in a few seconds");
        }
        if (state.savingUnderWay().isPresent()) {
            return state.savingUnderWay().map(other -> "savepoint " + other.id() + BUSY);
        }
        for (JobTopology.Input input : state.layout().inputs()) {
            // Once the log had grown over the loss, a job that started from these offsets would skip records unawares.
            if (!input.state().truncated().isEmpty()) {
                return Optional.of(
                        "topic " + input.topic() + " has lost records that the job had read, so its offsets are wrong."
                                + " Run 'tidewater reset-input' first, which keeps all state");
            }
        }
        for (int stage = 0; stage < state.layout().inputs().size(); stage++) {
            if (Preloads.readersOf(stage, state, heartbeats).findAny().isPresent()) {
                return Optional.of("the job is still loading the older rows of topic "
                        + state.layout().inputs().get(stage).topic()
                        + ", which has gained partitions. Take the savepoint once it has");
            }
        }
        if (stop) {
            if (describeStop().isPresent()) {
                return describeStop().map(Problem::text);
            }
            // First, so that no leader finds the savepoint without it. A stop of no stages does nothing by itself.
            context.decisions().decide(new ControlEvent.StopChanged(new Stop(id, 0, false)));
        }
        LOG.info("Taking savepoint {}", id);
        cutProblem = "";
        commonTurn = Optional.empty();
        context.decisions()
                .decide(new ControlEvent.SaveBegun(
                        id, label, context.ports().loop().wallMillis(), nextSequence()));
        // A leader that has been deposed must not pause anything.
        context.decisions().whenDurable(() -> state.savingUnderWay(id).ifPresent(this::carryOn));
        return Optional.empty();
    }

    private long nextSequence() {
        Ports ports = context.ports();
        return state.savings().stream()
                .mapToLong(earlier -> Savepoint.rank(earlier.sequence(), earlier.startedMillis()) + 1)
                .reduce(Math.min(ports.loop().wallMillis(), ports.log().nowMillis()), Math::max);
    }

    private Optional<String> abandon(SavepointId id) {
        Optional<LoggedSavepoint> saving = state.savingUnderWay(id);
        // No manifest is written for a stop that is not final, and that may be waiting for an output.
        if (saving.filter(it ->
                        it.phase() == SaveStatus.Phase.COPYING && it.partsLeft().isEmpty())
                .filter(_ -> state.stopAt(id).map(Stop::isFinal).orElse(true))
                .isPresent()) {
            return Optional.of("savepoint " + id + " is all but complete; delete it when it is");
        }
        saving.ifPresent(_ -> end(Optional.of("it was deleted before it was complete")));
        return Optional.empty();
    }

    /** Fails the savepoint that is under way, if it has no cut yet, or has yet to copy a part. That may lie in the journal, or need a worker that cannot join without one. */
    public void failIfItNeedsTheJournal(String why) {
        state.savingUnderWay()
                .filter(saving -> saving.phase() == SaveStatus.Phase.CUTTING
                        || !saving.partsLeft().isEmpty())
                .ifPresent(_ -> end(Optional.of(why)));
    }

    /** Fails the savepoint that is under way, if it has yet to copy a run that is gone. It would otherwise try for ever. */
    public void failIfItNeeds(SstFile lost) {
        boolean needed = state.savingUnderWay().stream()
                .flatMap(saving -> saving.partsLeft().stream())
                .flatMap(part -> part.layers().stream())
                .anyMatch(layer -> layer.run().equals(lost));
        if (needed) {
            end(Optional.of("the store lost " + lost.name()
                    + " before it was copied. The job itself no longer needs that file, so take another savepoint"));
        }
    }

    private void carryOn(LoggedSavepoint saving) {
        if (saving.phase() == SaveStatus.Phase.COPYING) {
            copying = new PartCopier(context, heartbeats, guard, saving.id(), this::end);
            copying.start();
            return;
        }
        cutBeganNanos = context.nanos();
        pauses = 0;
        drained = 0;
        turnMissedNanos = OptionalLong.empty();
        tryToCut(saving.id());
    }

    private void tryToCut(SavepointId id) {
        betweenAttempts = false;
        if (state.stopAt(id).isPresent()) {
            Stop stop = state.stopAt(id).get();
            if (stop.stages() == 0) {
                // The limit of an earlier attempt would keep the sources from a later turn.
                logLimit(id, Optional.empty(), () -> atCommonTurn(id, () -> beginToStop(id)));
            } else {
                tryToStop(stop);
            }
            return;
        }
        Runnable cut = () -> Cut.make(context, heartbeats, cutTimeout(), unlessFailed(id, parts -> onCut(id, parts)));
        if (context.job().stages().stream().noneMatch(Stage::isInternal)) {
            cut.run();
            return;
        }
        Cut.rehearse(
                context,
                heartbeats,
                cutTimeout(),
                unlessFailed(
                        id,
                        _ -> atCommonTurn(id, () -> {
                            pauses++;
                            cut.run();
                        })));
    }

    /** A savepoint does not wait for a partition that is far behind. It then has the records that wait for that one in its state. */
    private void atCommonTurn(SavepointId id, Runnable cut) {
        CommonTurn turn = new CommonTurn(context, heartbeats, cutTimeout(), CommonTurn.Purpose.SAVEPOINT);
        turn.reach(failure -> {
            if (state.savingUnderWay(id).isEmpty()) {
                turn.release();
                return;
            }
            if (failure.isPresent() && isWorthAnotherTry(turn)) {
                cutBeganNanos = context.nanos();
                retry(id, failure.get());
                return;
            }
            turnMissedNanos = failure.isEmpty() ? OptionalLong.empty() : turnMissedNanos;
            failure.ifPresent(
                    why -> LOG.info("Savepoint {} may have records that wait for their turns, since {}", id, why));
            commonTurn = Optional.of(turn).filter(_ -> failure.isEmpty());
            cut.run();
        });
    }

    /** The first failure may be that of a move, or of a change of leader. */
    private boolean isWorthAnotherTry(CommonTurn failed) {
        if (turnMissedNanos.isEmpty()) {
            turnMissedNanos = OptionalLong.of(context.nanos());
            return true;
        }
        return !failed.isASourceFarBehind()
                && context.nanos() - turnMissedNanos.getAsLong() < PATIENCE_FOR_A_TURN.toNanos();
    }

    /** The sources stop one by one, and neither a move nor a new leader may let one pass another meanwhile. */
    private void beginToStop(SavepointId id) {
        logLimit(
                id,
                commonTurn.flatMap(CommonTurn::limit),
                () -> state.stopAt(id).ifPresent(this::tryToStop));
    }

    private void logLimit(SavepointId id, Optional<Stop.Limit> limit, Runnable then) {
        Optional<Stop> outdated = state.stopAt(id).filter(stop -> !stop.limit().equals(limit));
        if (outdated.isEmpty()) {
            then.run();
            return;
        }
        context.decisions().decide(new ControlEvent.StopChanged(outdated.get().limitedBy(limit)));
        context.decisions().whenDurable(() -> state.savingUnderWay(id).ifPresent(_ -> then.run()));
    }

    /** Stopping a stage before it has drained would strand the records that are on their way to it. */
    private void tryToStop(Stop stop) {
        SavepointId id = stop.savepoint();
        Cut.upTo(stop, context, heartbeats, cutTimeout(), unlessFailed(id, parts -> {
            if (stop.stages() == state.layout().inputs().size()) {
                onCut(id, parts);
            } else {
                context.decisions().decide(new ControlEvent.StopChanged(stop.withNextStage()));
                context.decisions().whenDurable(() -> state.savingUnderWay(id).ifPresent(this::carryOn));
            }
        }));
    }

    /** The senders of a stage that is draining have stopped, so it is given all the time that it needs while it moves. */
    private void noteDraining(Stop stop) {
        if (stop.stages() == state.layout().inputs().size()
                || !context.job().stages().get(stop.stages()).isInternal()) {
            return;
        }
        long offsets = state.layout()
                .partitionsOf(stop.stages())
                .mapToLong(partition -> state.currentIn(Range.whole(partition))
                        .mapToLong(epochState -> heartbeats
                                .statusOf(epochState)
                                .map(RangeStatus::offset)
                                .orElse(0L))
                        .min()
                        .orElse(0))
                .sum();
        if (offsets > drained) {
            drained = offsets;
            cutBeganNanos = context.nanos();
        }
    }

    /**
     * A later stage that is behind is no reason for a long pause, but a slow Kafka is: each stage has to commit and
     * publish in turn, and the ends of its input have to be asked for.
     */
    private Duration cutTimeout() {
        long slowestMillis = state.members().stream()
                .flatMap(member -> heartbeats.reportOf(member.term()).stream())
                .mapToLong(Report::commitTimeoutMillis)
                .max()
                .orElse(0);
        Duration needed =
                Duration.ofMillis(slowestMillis * context.job().stages().size());
        Duration usual = context.settings().failureTimeout();
        return needed.compareTo(usual) > 0 ? needed.multipliedBy(Math.max(1, pauses)) : usual;
    }

    private void onCut(SavepointId id, List<Checkpoint> parts) {
        if (hasLostItsLimit(parts)) {
            String why = "a range went on to a later version of a broadcast table while the others were being cut";
            if (state.stopAt(id).isPresent()) {
                end(Optional.of(why + ". Try again"));
            } else {
                retry(id, why);
            }
            return;
        }
        commonTurn.ifPresent(CommonTurn::release);
        context.decisions()
                .decide(new ControlEvent.SaveCut(state.provenance().writers().size(), parts));
        carryOn(state.savings().getLast());
    }

    /** As a source does that moves just then. */
    private boolean hasLostItsLimit(List<Checkpoint> parts) {
        return commonTurn
                        .filter(turn -> parts.stream().anyMatch(turn::isExceededBy))
                        .isPresent()
                && parts.stream()
                        .flatMap(part -> part.broadcastPast().stream())
                        .anyMatch(BroadcastPast::mayHoldRecords);
    }

    private Consumer<Result<List<Checkpoint>>> unlessFailed(SavepointId id, Consumer<List<Checkpoint>> then) {
        return result -> state.savingUnderWay(id).ifPresent(_ -> {
            switch (result) {
                case Result.Ok<List<Checkpoint>>(List<Checkpoint> parts) -> then.accept(parts);
                case Result.Failed<List<Checkpoint>> failed -> retry(id, failed.detail());
            }
        });
    }

    private void retry(SavepointId id, String why) {
        commonTurn.ifPresent(CommonTurn::release);
        cutProblem = why;
        state.stopAt(id).ifPresent(this::noteDraining);
        if (context.nanos() - cutBeganNanos
                        > TIMEOUTS_TO_FIND_A_CUT * cutTimeout().toNanos()
                || pauses >= MAX_PAUSES) {
            end(Optional.of("no consistent cut could be made; the last attempt failed because " + why
                    + ". Try again when every range has an owner and later stages keep up with their input"));
        } else {
            betweenAttempts = true;
            afterAttempt.run();
            context.ports()
                    .loop()
                    .schedule(
                            context.settings().failureTimeout().dividedBy(2),
                            () -> state.savingUnderWay(id).ifPresent(_ -> tryToCut(id)));
        }
    }

    private void end(Optional<String> failure) {
        commonTurn.ifPresent(CommonTurn::release);
        context.decisions().decide(new ControlEvent.SaveEnded(failure));
        copying = null;
        LoggedSavepoint ended = state.savings().getLast();
        LOG.info(
                "Savepoint {} {}",
                ended.id(),
                failure.map(why -> "has failed: " + why).orElse("is complete"));
        context.decisions().whenDurable(() -> sweepSoon(ended));
    }

    /** The second sweep is for a worker that was cut off, and went on uploading for a while. */
    private void sweepSoon(LoggedSavepoint ended) {
        boolean isLatest = ended.equals(state.savings().getLast());
        Tasks.Task<Result.Done> task = () -> {
            new Catalog(context.ports().store()).sweep(ended.id(), ended.phase() == SaveStatus.Phase.FAILED);
            if (isLatest) {
                // A deletion frees no shared file while a savepoint is being taken.
                new FilePool(context.ports().store(), ended.id()).collect();
            }
            return Result.Done.DONE;
        };
        Ports ports = context.ports();
        for (int timeouts : List.of(0, TIMEOUTS_UNTIL_LAST_SWEEP)) {
            ports.loop()
                    .schedule(
                            context.settings().failureTimeout().multipliedBy(timeouts),
                            () -> new Backoff(ports.loop())
                                    .<Result.Done>persist(
                                            then -> ports.tasks().submit(Tasks.Kind.UPKEEP, task, then), _ -> {}));
        }
    }

    private SaveStatus statusOf(LoggedSavepoint saving) {
        List<Checkpoint> left = saving.partsLeft();
        long bytesLeft = left.stream()
                .flatMap(part -> part.layers().stream())
                .mapToLong(SstView::bytes)
                .sum();
        String problem = switch (saving.phase()) {
            case CUTTING -> cutProblem;
            case COPYING -> copying == null ? "" : copying.problem().orElse("");
            case DONE, FAILED -> saving.failure();
        };
        return new SaveStatus(
                saving.id(), saving.label(), saving.startedMillis(), saving.phase(), left.size(), bytesLeft, problem);
    }
}
