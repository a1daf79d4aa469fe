package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.TermCounters;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.schema.UndeclaredStates;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.broadcast.BroadcastGate;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.broadcast.TurnOrder;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.commit.Committer;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.PlacementWatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.SenderProgress;
import dev.tidewater.engine.worker.metrics.Sampler;
import dev.tidewater.engine.worker.metrics.StageMeter;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.order.Hold;
import dev.tidewater.engine.worker.order.InputClock;
import dev.tidewater.engine.worker.order.Next;
import dev.tidewater.engine.worker.order.RangePosition;
import dev.tidewater.engine.worker.order.Sequencer;
import dev.tidewater.engine.worker.order.TableGate;
import dev.tidewater.engine.worker.order.TimerClock;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.task.FailurePolicy.Screening;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs one epoch's events and timers, in the order that its {@link Sequencer} gives. The {@link CallWindow} makes each call, and may have
 * started it earlier. If the call ends well, {@link CallEffects} makes it count, and if not, the {@link FailurePolicy} decides. When the
 * next call has to wait, the loop runs other ranges.
 */
public final class RangeProcessor {
    private static final int CALLS_PER_TURN = 1024;
    private static final int CALLS_PER_CLOCK_READING = 16;

    private final Loop loop;
    private final Committer committer;
    private final TermCounters counters;
    private final Sampler sampler;
    private final StageMeter stageMeter;
    private final RangePosition position;
    private final RangeInput input;
    private final RangeState state;
    private final StateBackend backend;
    private final RangeKeys keys;
    private final UndeclaredStates.OfRange undeclared;
    private final @Nullable RangeTimers timers;
    private final TurnOrder turnOrder;
    private final TableGate tables;
    private final TimerClock clock;
    private final CallWindow window;
    private final Sequencer sequencer;
    private final @Nullable SentPosition sent;
    private final RangeCheckpoints checkpoints;
    private final RangeMarks marks;
    private final CallEffects effects;
    private final PlacementWatch placement;
    private final FailurePolicy failures;
    private final InputTime inputTime;
    private final RangeMends mends;
    private final LoadMeter load;
    private final RangeReporter reporter;
    private final int[] nextHashes = new int[CALLS_PER_CLOCK_READING];
    private boolean leftOut;

    RangeProcessor(
            TaskContext taskContext,
            Checkpoint start,
            RangePosition position,
            RangeState state,
            Hold termHold,
            @Nullable InputClock inputClock,
            @Nullable InputProgress progress,
            @Nullable RangeLookups lookups) {
        Stages stages = taskContext.stages();
        int partition = start.range().partition();
        JobCall<?, ?> call = stages.of(partition);
        JoinInput join = progress instanceof JoinInput ofJoin ? ofJoin : null;
        this.loop = taskContext.termContext().ports().loop();
        this.committer = taskContext.committer();
        this.counters = taskContext.termContext().counters();
        this.sampler = taskContext.latencyLog().sampler();
        this.stageMeter = sampler.meterOf(call.stage().name());
        this.position = position;
        this.input = position.input();
        this.state = state;
        this.backend = state.backend();
        ChangedCells changes = new ChangedCells(backend, taskContext.draft());
        boolean hasOwnTimers = stages.layout().hasTimers(partition)
                || join != null
                || (progress instanceof SenderProgress senders
                        && senders.admitsTimers()
                        && !call.stage().ordersRowsFrom().isEmpty());
        boolean holdsRecords =
                start.broadcastPast().filter(BroadcastPast::mayHoldRecords).isPresent();
        Optional<TurnOrder> turns =
                Optional.ofNullable(lookups).flatMap(it -> it.turns().order());
        this.turnOrder = turns.orElseGet(() -> TurnOrder.atOnce(holdsRecords));
        this.timers = hasOwnTimers
                        || holdsRecords
                        || (turns.isPresent()
                                && !KeyGroups.isCutBy(start.range().slice()))
                ? new RangeTimers(taskContext, start.range().slice(), backend, changes, join, hasOwnTimers, turnOrder)
                : null;
        this.keys = new RangeKeys(call, backend, taskContext.inputs().layout(), start);
        this.placement = taskContext.inputs().placementOf(call.stage(), partition);
        this.undeclared = stages.undeclaredIn(partition).ofRange(start.notes());
        BroadcastGate broadcasts = stages.broadcasts().newGate(call.stage(), loop.nanos());
        this.tables = new TableGate(loop, input, taskContext.inputs(), stages.joins(), progress, broadcasts, lookups);
        this.clock = new TimerClock(timers, call.stage().hasJobsTimers() ? inputClock : null, loop::nanos);
        this.window = new CallWindow(
                taskContext, start.epoch(), input, backend, timers, clock, keys, undeclared, tables, lookups);
        this.sent = SentPosition.of(taskContext, start, timers);
        this.checkpoints = new RangeCheckpoints(taskContext, start, position, sent, state, changes, tables, undeclared);
        this.marks = new RangeMarks(stages, position, checkpoints, keys, window, timers);
        this.effects = new CallEffects(taskContext, input, state, changes, window, marks, timers);
        this.failures = new FailurePolicy(taskContext, position, keys, window, effects, checkpoints, placement);
        // A range whose topic has gained partitions is replaced by one that reads them.
        Hold growth = () -> position.home().isBlocked() ? Wait.INPUT : null;
        List<Hold> holds = List.of(termHold, failures::waitsForSchemas, growth, tables);
        this.sequencer = new Sequencer(input, timers, clock, window, tables, holds, failures::waitsForRetry);
        this.mends = new RangeMends(taskContext, backend, changes, window, sequencer, checkpoints, marks, undeclared);
        this.inputTime = new InputTime(taskContext, call.stage(), inputClock, tables, timers, window, marks);
        this.load = new LoadMeter(start.range().slice(), loop::nanos);
        this.reporter = new RangeReporter(
                taskContext, position, state, checkpoints, marks, sequencer, tables, failures, window, inputTime, load);
    }

    public Range range() {
        return input.range();
    }

    public RangeState state() {
        return state;
    }

    public UndeclaredStates.OfRange undeclared() {
        return undeclared;
    }

    public TableGate tables() {
        return tables;
    }

    public TurnOrder turnOrder() {
        return turnOrder;
    }

    public RangeCheckpoints checkpoints() {
        return checkpoints;
    }

    public RangeMarks marks() {
        return marks;
    }

    public RangeReporter reporter() {
        return reporter;
    }

    public InputTime inputTime() {
        return inputTime;
    }

    public RangeMends mends() {
        return mends;
    }

    /** For a range that has read its input to the end: whether only timers that are not yet due could make it emit any more. */
    public boolean hasNothingLeftUpTo(long watermark) {
        if (input.isEmpty()) {
            // With several sources, only this takes up the watermark of their last records.
            input.beginTurn();
        }
        return marks.firedThrough() >= watermark
                && marks.hasFiredAll()
                && (timers == null || timers.hasFinishedWhatWasDue())
                && !turnOrder.holdsRecords();
    }

    OutputSchemas outputSchemas() {
        return failures.outputSchemas();
    }

    /** Takes one turn. Returns whether it could go on at once. */
    boolean process(long deadlineNanos) {
        inputTime.beginTurn();
        leftOut = !sequencer.beginTurn();
        if (leftOut) {
            return false;
        }
        reporter.onTurnBegun();
        long eventsBefore = counters.events;
        load.beginTurn();
        mends.makeReady();
        boolean more = makeCalls(deadlineNanos);
        if (input.isEmpty()) {
            window.forgetLastEvent();
        }
        if (timers != null) {
            // The events that are about to be started ahead get the time at which this turn began.
            DueTimes fixed = window.fixedTimes();
            timers.endTurn(fixed == null ? clock.turnMillis() : fixed.nowMillis());
        }
        inputTime.endTurn();
        checkpoints.commitSoonIfAdvanced(counters.events != eventsBefore);
        more |= !state.isFillingItsCache() && window.runAhead(deadlineNanos);
        stageMeter.onTurn(counters.events - eventsBefore, load.endTurn());
        return more;
    }

    /** Whether it was held, or the step's time was up before it could do anything, when it was last asked to process. */
    boolean wasLeftOut() {
        return leftOut;
    }

    void tick() {
        state.tick();
        if (tables.tickRecorder(checkpoints.sealed())) {
            committer.commitSoon();
        }
        tables.tickTurns(marks::firedThrough);
        reporter.measureLoad();
        if (timers != null) {
            tables.tickJoin(timers);
        }
        if (!position.isStopped()) {
            inputTime.tick();
        }
        reporter.measureWait();
    }

    void stop() {
        position.stop();
        tables.stop();
        mends.stop();
        window.close();
    }

    /** Drops the calls that are under way, and returns where its sources must be read again from. */
    Checkpoint rewind() {
        window.close();
        return checkpoints.rereadFrom();
    }

    /** Returns whether it stopped for want of time. */
    private boolean makeCalls(long deadlineNanos) {
        if (timers != null
                && committer.hasRoom()
                && timers.dropLeftovers(input.lazyWatermark().atMost(), CALLS_PER_TURN)) {
            return true;
        }
        for (int calls = 0; ; calls++) {
            if (!(sequencer.next() instanceof Next.Call next)) {
                return false;
            }
            // Also after the first, so that a run of slow calls gives the loop back after each.
            boolean readsClock = calls == 1 || calls % CALLS_PER_CLOCK_READING == 0;
            boolean turnIsOver =
                    calls == CALLS_PER_TURN || committer.isTurnOver() || (readsClock && loop.nanos() > deadlineNanos);
            if (turnIsOver || !committer.hasRoom()) {
                leftOut = turnIsOver && calls == 0;
                return turnIsOver;
            }
            if (calls % CALLS_PER_CLOCK_READING == 0 && !input.isEmpty()) {
                backend.warm(nextHashes, input.peekHashes(nextHashes));
            }
            if (!(next == Next.Call.TIMER ? takeTimer() : takeEvent())) {
                // For the status, since the call may now be parked or block the range.
                var _ = sequencer.next();
                return false;
            }
            failures.onProgress();
        }
    }

    /** Returns whether the event has left the input. */
    private boolean takeEvent() {
        InputBatch batch = input.headBatch();
        int index = input.headIndex();
        Screening screening = failures.screenEvent();
        if (!(screening == Screening.CALL ? runEvent(batch, index) : screening == Screening.SET_ASIDE)) {
            return false;
        }
        load.count(batch.hashes()[index]);
        if (sampler.wantsThisEvent()) {
            sampler.sample(stageMeter, input.range(), batch, index);
        }
        if (sent != null) {
            sent.onPassed(batch.records(), index);
        }
        input.removeHead();
        counters.events++;
        return true;
    }

    private boolean runEvent(InputBatch batch, int index) {
        KeyHandle key = keys.keyIfCallable(batch, index);
        if (key == null) {
            return failures.onBadKey();
        }
        Screening screening = failures.screenSchema();
        if (screening != Screening.CALL) {
            return screening == Screening.SET_ASIDE;
        }
        Outcome outcome = window.runEvent(key, sequencer.times(), effects.isHot(key));
        boolean isDone = switch (outcome) {
            case Outcome.Done _ -> {
                input.onHeadAccepted();
                window.headCall().lookups().onEventAccepted();
                yield true;
            }
            case Outcome.Waits _ -> false;
            case Outcome.Late _ -> failures.onLateEvent();
            case Outcome.Rejected(String reason) -> failures.onEventRejected(reason);
            case Outcome.Failed(Throwable error) -> failures.onEventFailed(error);
        };
        if (isDone) {
            if (outcome instanceof Outcome.Done || outcome instanceof Outcome.Late) {
                effects.acceptEvent(key);
            }
            placement.onPlaced();
            window.endTurn(key, false);
        }
        return isDone;
    }

    /** Returns whether to go on. */
    private boolean takeTimer() {
        Optional<KeyedTimer> due = sequencer.dueTimer();
        if (due.isEmpty()) {
            return !sequencer.awaitsTimers();
        }
        KeyHandle key = backend.open(due.get().key());
        Screening screening = failures.screenTimer(key, due.get());
        return screening == Screening.CALL ? fire(key, due.get()) : screening == Screening.SET_ASIDE;
    }

    private boolean fire(KeyHandle key, KeyedTimer due) {
        switch (window.fire(key, due, sequencer.times())) {
            case Outcome.Done _, Outcome.Late _ -> {
                if (!failures.keepsWhatWasGivenUp(due)) {
                    return false;
                }
                effects.acceptTimer(key, due);
            }
            case Outcome.Waits _ -> {
                return false;
            }
            case Outcome.Rejected(String reason) -> {
                if (!failures.onTimerRejected(key, due, reason)) {
                    return false;
                }
            }
            case Outcome.Failed(Throwable error) -> {
                return failures.onTimerFailed(key, due, error);
            }
        }
        failures.onTimerEnded(due);
        window.endTurn(key, true);
        load.count(key.hash());
        return true;
    }
}
