package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.EndConfirmation;
import dev.tidewater.engine.worker.broadcast.BroadcastGate;
import dev.tidewater.engine.worker.broadcast.RangeLookups;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.ticks.RecordWindows;
import java.util.Optional;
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
        this.recorder = new BroadcastRecorder(lookups);
    }

    /** Null unless its stage has a join or leads to one, or reads an input that leads to a broadcast lookup. */
    public @Nullable InputProgress progress() {
        return progress;
    }

    /** The job's tables may still be loading, or its joins may need a higher feature level. */
    @Override
    public @Nullable Wait waitsFor() {
        return inputs.layout().awaitsTables(input.range().partition()) || joins.awaitLevel() ? Wait.TABLE : null;
    }

    @Override
    public void beginTurn() {
        if (progress != null) {
            joins.beginTurn(progress);
        }
    }

    @Override
    public boolean admitsEvent() {
        // The window is asked for first, so that its question to Kafka goes out with that of the tables.
        boolean hasWindow = windows == null || windows.admits(input.headBatch(), input.headIndex());
        return (join == null || !join.keepsHeadWaiting(loop.nanos(), inputs))
                && areTablesReadFor(input.headBatch())
                && hasWindow;
    }

    /** Whether the events of a batch may be started ahead of their turns. */
    public boolean admitsAhead(InputBatch batch) {
        boolean hasWindows = windows == null || windows.admits(batch);
        return areTablesReadFor(batch) && hasWindows;
    }

    private boolean areTablesReadFor(InputBatch batch) {
        return broadcasts == null || broadcasts.admitsEvent(batch.readNanos());
    }

    @Override
    public boolean admitsTimer() {
        return broadcasts == null || broadcasts.admitsTimer(loop.nanos());
    }

    @Override
    public boolean holdsEvents() {
        return join != null && join.holdsEvents();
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

    public Optional<EndConfirmation> confirmation() {
        return isStopped ? Optional.empty() : joins.confirmationOf(input.range(), progress);
    }

    /** Comes before the range's input is closed. */
    public void stop() {
        isStopped = true;
        recorder.stop();
    }

    public Optional<Problem> problem(JobTopology layout) {
        return join == null ? Optional.empty() : join.problem(layout, loop.nanos());
    }
}
