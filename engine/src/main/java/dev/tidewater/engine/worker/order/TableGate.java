package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.broadcast.BroadcastGate;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.broadcast.RangeTurns;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.ticks.RecordWindows;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** What one range knows of its join's table and of its broadcast tables, and what its commits record of that. */
public final class TableGate implements Gate, Hold {
    private final Loop loop;
    private final RangeInput input;
    private final InputFetcher inputs;
    private final Joins joins;
    private final @Nullable InputProgress progress;
    private final @Nullable JoinInput join;
    private final @Nullable BroadcastGate broadcasts;
    private final @Nullable RecordWindows windows;
    private final @Nullable RangeLookups lookups;
    private final @Nullable RangeTurns turns;
    private final BroadcastRecorder recorder;
    private boolean isStopped;

    public TableGate(
            Loop loop,
            RangeInput input,
            InputFetcher inputs,
            Joins joins,
            @Nullable InputProgress progress,
            @Nullable BroadcastGate broadcasts,
            @Nullable RangeLookups lookups) {
        this.loop = loop;
        this.input = input;
        this.inputs = inputs;
        this.joins = joins;
        this.progress = progress;
        this.join = progress instanceof JoinInput ofJoin ? ofJoin : null;
        this.broadcasts = broadcasts;
        this.windows = progress instanceof ConfirmedEnds ends ? ends.windows() : null;
        this.lookups = lookups;
        this.turns = lookups == null ? null : lookups.turns();
        this.recorder = new BroadcastRecorder(lookups);
    }

    /** Null unless its stage has a join or leads to one, or reads an input that leads to a broadcast lookup. */
    public @Nullable InputProgress progress() {
        return progress;
    }

    /** The job's tables may still be loading. */
    @Override
    public @Nullable Wait waitsFor() {
        return inputs.layout().awaitsTables(input.range().partition()) ? Wait.TABLE : null;
    }

    @Override
    public void beginTurn() {
        if (progress != null) {
            joins.beginTurn(progress);
        }
        if (turns != null) {
            turns.catchUp();
        }
    }

    @Override
    public boolean admitsEvent() {
        // The window is asked for first, so that its question to Kafka goes out with that of the tables.
        boolean hasWindow = windows == null || !needsWindows() || windows.admits(input.headBatch(), input.headIndex());
        boolean hasTurn = turns == null
                || (turns.admits(input.headBatch(), input.headIndex()) && turns.admits(input.lazyWatermark()));
        return (join == null || !join.keepsHeadWaiting(loop.nanos(), inputs))
                && areTablesReadFor(input.headBatch())
                && hasWindow
                && hasTurn;
    }

    /** Whether the events of a batch may be started ahead of their turns. */
    public boolean admitsAhead(InputBatch batch) {
        boolean hasWindows = windows == null || !needsWindows() || windows.admits(batch);
        boolean hasTurns = turns == null || turns.admits(batch, batch.records().count() - 1);
        return areTablesReadFor(batch) && hasWindows && hasTurns;
    }

    /** How much of its input's watermark the range may act on. */
    public long cap(long watermark) {
        return turns == null ? watermark : turns.cap(watermark);
    }

    /** Timers in event time up to this may be started ahead. */
    public long readWatermark() {
        return Math.min(input.readWatermark(), turns == null ? Long.MAX_VALUE : turns.knownWatermark());
    }

    /** Null unless its stage has a broadcast lookup or leads to one. */
    public @Nullable RangeTurns turns() {
        return turns;
    }

    /** For a time that must not overtake the records which it holds, for their turns and then for a join. Empty if it holds none. */
    public Optional<LongUnaryOperator> newDelay() {
        Optional<LongUnaryOperator> behindJoin = Optional.ofNullable(join).map(ofJoin -> ofJoin.newDelay()::delay);
        return turns == null
                ? behindJoin
                : Optional.of(turns.newDelay().andThen(behindJoin.orElse(LongUnaryOperator.identity())));
    }

    /** The watermark that the event at the head of the input is to see. */
    public Watermark headWatermark() {
        return turns == null ? input.lazyWatermark() : turns.capAsRead(input.lazyWatermark());
    }

    /** @param firedThrough no timer in event time is left up to this. It is asked for only if it matters */
    public void tickTurns(LongSupplier firedThrough) {
        if (turns != null && !isStopped) {
            turns.tick(firedThrough.getAsLong());
        }
    }

    private boolean needsWindows() {
        return joins.needsWindowsIn(input.range().partition());
    }

    private boolean areTablesReadFor(InputBatch batch) {
        return broadcasts == null || broadcasts.admitsEvent(batch.readNanos());
    }

    @Override
    public boolean admitsTimer() {
        return broadcasts == null || (broadcasts.admitsTimer(loop.nanos()) && (turns == null || turns.admitsTimer()));
    }

    @Override
    public boolean holdsEvents() {
        return (join != null && join.holdsEvents()) || (turns != null && turns.holdsRecords());
    }

    /** Returns whether what it would record is now worth a commit, though the range is idle. */
    public boolean tickRecorder(Checkpoint sealed) {
        return recorder.tick(sealed, loop.nanos());
    }

    /** Asks for newer marks if one of a join's timers waits for them. */
    public void tickJoin(TimerSchedule timers) {
        if (join != null && !isStopped && join.tick(timers.peek(), loop.nanos())) {
            joins.wantProgress();
        }
    }

    /** Whether the next commit must have a section for this range, even if it has not advanced. */
    public boolean hasNews() {
        return recorder.isDue();
    }

    public Optional<BroadcastPast> sealBroadcastPast() {
        return recorder.seal(loop.nanos());
    }

    public long sweptDeletionMillis() {
        return join == null ? 0 : join.sweptDeletionMillis();
    }

    /** See {@link RangeLookups#inDetail}. */
    public Optional<BroadcastPast> inDetail(BroadcastPast closing) {
        return lookups == null ? Optional.empty() : lookups.inDetail(closing);
    }

    public Optional<EndConfirmation> confirmation() {
        return isStopped ? Optional.empty() : joins.confirmationOf(input.range(), progress);
    }

    /** Comes before the range's input is closed. */
    public void stop() {
        isStopped = true;
        recorder.stop();
    }

    public Optional<Problem> problem(JobTopology layout) {
        Optional<Problem> ofJoin = join == null ? Optional.empty() : join.problem(layout, loop.nanos());
        Optional<Problem> ofTicks = windows == null ? Optional.empty() : windows.problem();
        return ofTicks.or(() -> ofJoin).or(() -> turns == null ? Optional.empty() : turns.problem(layout));
    }
}
