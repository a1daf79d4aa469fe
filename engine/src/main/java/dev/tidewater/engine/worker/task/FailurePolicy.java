package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.UnknownSchemaException;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.broadcast.AwaitsRowsException;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.commit.DeadLetterWriter;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.input.MissedCounts;
import dev.tidewater.engine.worker.input.PlacementWatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.JoinOrderException;
import dev.tidewater.engine.worker.join.JoinState;
import dev.tidewater.engine.worker.order.RangePosition;
import dev.tidewater.engine.worker.state.KeyHandle;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of an event or a timer whose call cannot be made, or does not end well. It is skipped if an operator has said so,
 * goes to the dead letters if it is at fault, and otherwise blocks its range.
 *
 * <p>An event is always the one at the head of the input. A method that returns a boolean says whether the range is done with the event or
 * the timer. If not, it is tried again later.
 */
final class FailurePolicy {
    /** What is to be done before a call is made. */
    enum Screening {
        CALL,
        SET_ASIDE,
        STOP;

        private static Screening of(boolean isDone) {
            return isDone ? SET_ASIDE : STOP;
        }
    }

    private final TaskContext taskContext;
    private final Skips skips;
    private final Range range;
    private final Stage<?, ?> stage;
    private final InputQueue home;
    private final RangeInput input;
    private final RangeKeys keys;
    private final CallWindow window;
    private final CallEffects effects;
    private final RangeCheckpoints checkpoints;
    private final PlacementWatch placement;
    private final PartitionParts parts;
    private final OutputSchemas outputSchemas;
    private final Blockage blockage;
    private @Nullable AwaitsRowsException awaitedRows;

    FailurePolicy(
            TaskContext taskContext,
            RangePosition position,
            RangeKeys keys,
            CallWindow window,
            CallEffects effects,
            RangeCheckpoints checkpoints,
            PlacementWatch placement) {
        Checkpoint start = checkpoints.sealed();
        this.taskContext = taskContext;
        this.skips = taskContext.skips();
        this.range = start.range();
        this.stage = taskContext.stages().of(range.partition()).stage();
        this.home = position.home();
        this.input = position.input();
        this.keys = keys;
        this.window = window;
        this.effects = effects;
        this.checkpoints = checkpoints;
        this.placement = placement;
        this.parts = new PartitionParts(taskContext);
        this.outputSchemas = new OutputSchemas(stage, taskContext.inputs()::layout);
        this.blockage = new Blockage(taskContext.termContext(), start);
        skips.onInherited(start.skippedTimers());
    }

    OutputSchemas outputSchemas() {
        return outputSchemas;
    }

    boolean isBlocked() {
        return blockage.isBlocked();
    }

    /** Holds the range while it is too soon to try the call that blocks it again, or whose broadcast rows are being read again. */
    @Nullable
    Wait waitsForRetry() {
        if (awaitedRows != null && !awaitedRows.isOver()) {
            return Wait.TABLE;
        }
        awaitedRows = null;
        return blockage.isResting() ? Wait.CALL : null;
    }

    /** Holds the range until its outputs have their schemas. */
    @Nullable
    Wait waitsForSchemas() {
        return outputSchemas.areAwaited() ? Wait.CALL : null;
    }

    Optional<CallSite> blockedAt() {
        return blockage.site();
    }

    Optional<Problem> problem() {
        return blockage.problem().or(outputSchemas::problem);
    }

    void onProgress() {
        blockage.clear();
    }

    /** Before the event's key is opened. */
    Screening screenEvent() {
        if (!skips.isEmpty() && skips.forbids(siteOfHead())) {
            return Screening.of(skipOrBlockEvent());
        }
        return records().isOversized(input.headIndex())
                ? Screening.of(reject(DeadLetterWriter.OVERSIZED))
                : Screening.CALL;
    }

    /** For an event that has no key which belongs here. */
    boolean onBadKey() {
        return keys.hasKey(records(), input.headIndex()) ? onMisplaced() : reject("no key");
    }

    /** Before the event's value is decoded. */
    Screening screenSchema() {
        if (!parts.verdictsOn(input.headBatch().partition()).rejectsUnread(records(), input.headIndex())) {
            return Screening.CALL;
        }
        window.skipEvent();
        return Screening.of(reject(Verdicts.REASON));
    }

    boolean onLateEvent() {
        return rejectsOfHead().addLate(records(), input.headIndex(), input.watermarkMetByHead());
    }

    boolean onEventRejected(String reason) {
        return isLateAndGivenUp(records(), input.headIndex())
                || reject(input.headRaisesWatermark() ? reason + DeadLetterWriter.RAISED_WATERMARK : reason);
    }

    boolean onEventFailed(Throwable error) {
        return switch (error) {
            case UnknownSchemaException unknown -> onUnknownSchema(unknown, records(), input.headIndex());
            case JoinOrderException question -> ask(question, siteOfHead());
            case AwaitsRowsException rows -> await(rows);
            default -> block(siteOfHead(), "the function threw " + error, error);
        };
    }

    Screening screenTimer(KeyHandle key, KeyedTimer due) {
        if (!isForbidden(due) || (whySkipWaits(due.timer()).isPresent() && skips.allowsAnotherTry(siteOf(due)))) {
            return Screening.CALL;
        }
        return Screening.of(skipOrBlockTimer(key, due));
    }

    /** Writes the dead letter that a skip has asked the timer's call for, if any. */
    boolean keepsWhatWasGivenUp(KeyedTimer due) {
        JobCall<?, ?> call = window.headCall();
        boolean isKept = !call.hasGivenUp()
                || SkippedTimer.of(due.timer())
                        .filter(SkippedTimer::deadLetter)
                        .map(skip -> new KeyedTimer(due.key(), skip.original()))
                        .map(skipped ->
                                rejectsAtHome().add(skipped, call.givenUpValue(), home.position(), Skips.REASON))
                        .orElse(true);
        return isKept || block(siteOf(due), "no dead-letter topic can take " + due.timer(), null);
    }

    boolean onTimerRejected(KeyHandle key, KeyedTimer due, String reason) {
        Optional<JoinState.HeldEvent> held = window.headCall().releasedEvent();
        boolean isSetAside = held.isPresent()
                ? rejectsAtHome().add(key.bytes(), held.get(), reason)
                : rejectsAtHome().add(due, null, home.position(), reason);
        if (!isSetAside) {
            return block(
                    siteOf(due),
                    subjectOf(due) + " failed (" + reason + ") and no dead-letter topic can take it",
                    null);
        }
        if (held.isPresent()) {
            // Its writes only take the event out of the state.
            effects.acceptTimer(key, due);
        } else {
            effects.dropTimer(key, due);
        }
        return true;
    }

    boolean onTimerFailed(KeyHandle key, KeyedTimer due, Throwable error) {
        CallSite site = siteOf(due);
        if (error instanceof UnknownSchemaException unknown && unknown.isPending()) {
            window.onBlocked();
            Verdicts.pendingAt(site, unknown).ifPresent(problem -> blockage.block(site, problem, null));
            return false;
        }
        if (error instanceof JoinOrderException question) {
            return ask(question, site);
        }
        if (error instanceof AwaitsRowsException rows) {
            return await(rows);
        }
        Optional<Timer> found = TimerSuccessor.afterSearch(due.timer(), stage);
        if (found.isPresent()) {
            effects.replaceTimer(key, due, found);
            return true;
        }
        Optional<String> skipWaits = isForbidden(due) ? whySkipWaits(due.timer()) : Optional.empty();
        return block(
                site,
                "for " + subjectOf(due) + " the function threw " + error
                        + skipWaits.map("; "::concat).orElse(""),
                error);
    }

    /** A skip that waited is spent if its timer's call has ended after all. */
    void onTimerEnded(KeyedTimer due) {
        if (isForbidden(due)) {
            spendSkipsOf(siteOf(due));
        }
    }

    /** An operator's remedy can make an earlier stage repeat thousands of records, too many to skip one by one if no topic takes them. */
    private boolean isLateAndGivenUp(Records records, int index) {
        JobTopology layout = taskContext.inputs().layout();
        return stage.deadLetterTopic() == null
                && layout.inputs()
                        .get(layout.stageOf(range.partition()))
                        .state()
                        .dropsLateAt(layout.locate(range.partition()).index(), records.offsets()[index])
                && Envelope.holdsEvent(records, index)
                && Envelope.timestampOf(records, index) <= input.watermark();
    }

    private boolean skipOrBlockEvent() {
        Optional<Remedy.SkipRecord> skip = skips.find(siteOfHead());
        if (skip.isEmpty()) {
            return blockOnHang(siteOfHead());
        }
        window.skipEvent();
        return !skip.get().deadLetter() || reject(Skips.REASON);
    }

    private boolean onUnknownSchema(UnknownSchemaException unknown, Records records, int index) {
        Verdicts verdicts = parts.verdictsOn(input.headBatch().partition());
        if (!unknown.isPending() && verdicts.rejectsUnknown(records, index)) {
            return reject(Verdicts.REASON);
        }
        window.onBlocked();
        // With no problem, it is tried again at the next tick.
        verdicts.problemOf(unknown, records, index).ifPresent(problem -> blockage.block(siteOfHead(), problem, null));
        return false;
    }

    private boolean await(AwaitsRowsException rows) {
        window.onBlocked();
        awaitedRows = rows;
        taskContext.wake().run();
        return false;
    }

    private boolean ask(JoinOrderException question, CallSite site) {
        window.onBlocked();
        blockage.block(site, question.problemAt(site), null);
        return false;
    }

    private boolean onMisplaced() {
        InputBatch batch = input.headBatch();
        Optional<Problem> objection = MissedCounts.objectionToRejecting(
                taskContext.inputs().layout(), stage.partitioner(), batch, input.headIndex());
        if (objection.isPresent()) {
            blockage.block(siteOfHead(), objection.get(), null);
            return false;
        }
        boolean rejected = home.partitionCheck().isUnchangedAfter(batch)
                && reject(rejectsOfHead().misplaced());
        if (rejected) {
            placement.onMisplaced(
                    batch.records(), input.headIndex(), siteOfHead().partition().index());
        }
        return rejected;
    }

    private boolean skipOrBlockTimer(KeyHandle key, KeyedTimer due) {
        CallSite site = siteOf(due);
        Optional<Remedy.SkipRecord> skip = skips.find(site);
        if (skip.isEmpty()) {
            return blockOnHang(site);
        }
        TimerSuccessor successor =
                TimerSuccessor.of(due.timer(), stage, skip.get().deadLetter());
        Optional<String> lack = whySkipWaits(due.timer());
        if (lack.isPresent()) {
            return block(site, lack.get(), null);
        }
        if (skip.get().deadLetter()
                && !successor.writesDeadLetter()
                && !rejectsAtHome().add(due, null, home.position(), Skips.REASON)) {
            return block(site, "no dead-letter topic can take " + due.timer(), null);
        }
        effects.replaceTimer(key, due, successor.timer());
        spendSkipsOf(site);
        return true;
    }

    /** What the call of the timer at the head was made for. */
    private String subjectOf(KeyedTimer due) {
        return window.headCall()
                .releasedEvent()
                .map(held -> rejectsAtHome().describe(due.key(), held))
                .orElseGet(due.timer()::toString);
    }

    private boolean isForbidden(KeyedTimer timer) {
        return !skips.isEmpty() && skips.forbids(siteOf(timer));
    }

    private Optional<String> whySkipWaits(Timer timer) {
        return TimerSuccessor.of(timer, stage, false)
                .lackOfLevel(taskContext.termContext().features());
    }

    private void spendSkipsOf(CallSite site) {
        checkpoints.onTimerSkipped(skips.onTimerSkipped(site, taskContext.committer()));
    }

    private boolean reject(String reason) {
        if (!rejectsOfHead().add(records(), input.headIndex(), reason)) {
            return block(siteOfHead(), "a bad record (" + reason + ") has no dead-letter topic that can take it", null);
        }
        taskContext.latencyLog().sampler().onRejected(range, records(), input.headIndex(), reason);
        return true;
    }

    private boolean blockOnHang(CallSite site) {
        return block(site, skips.hangAt(site).orElseThrow().explain(), null);
    }

    private boolean block(CallSite site, String why, @Nullable Throwable error) {
        window.onBlocked();
        blockage.block(site, site.isTimer() ? home.position() : records().offsets()[input.headIndex()], why, error);
        return false;
    }

    private Records records() {
        return input.headBatch().records();
    }

    private DeadLetterWriter rejectsOfHead() {
        return parts.rejectsFrom(input.headBatch().partition());
    }

    private DeadLetterWriter rejectsAtHome() {
        return parts.rejectsFrom(range.partition());
    }

    private CallSite siteOfHead() {
        return taskContext
                .stages()
                .siteOf(input.headBatch().partition(), records().offsets()[input.headIndex()]);
    }

    private CallSite siteOf(KeyedTimer timer) {
        return taskContext.stages().siteOf(range.partition(), timer);
    }
}
