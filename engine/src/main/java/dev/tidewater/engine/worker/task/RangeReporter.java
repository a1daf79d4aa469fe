package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.keyspace.PreloadOffsets;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Demand;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.metrics.LatencyLog;
import dev.tidewater.engine.worker.migration.RangeState;
import dev.tidewater.engine.worker.order.RangePosition;
import dev.tidewater.engine.worker.order.Sequencer;
import dev.tidewater.engine.worker.order.TableGate;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** What one range tells the controller of itself: its load, its lag, and what it waits for. */
public final class RangeReporter {
    private final TaskContext taskContext;
    private final Loop loop;
    private final RangePosition position;
    private final RangeInput input;
    private final RangeState state;
    private final RangeCheckpoints checkpoints;
    private final RangeMarks marks;
    private final Sequencer sequencer;
    private final TableGate tables;
    private final FailurePolicy failures;
    private final CallWindow window;
    private final InputTime inputTime;
    private final LoadMeter load;

    RangeReporter(
            TaskContext taskContext,
            RangePosition position,
            RangeState state,
            RangeCheckpoints checkpoints,
            RangeMarks marks,
            Sequencer sequencer,
            TableGate tables,
            FailurePolicy failures,
            CallWindow window,
            InputTime inputTime,
            LoadMeter load) {
        this.taskContext = taskContext;
        this.loop = taskContext.termContext().ports().loop();
        this.position = position;
        this.input = position.input();
        this.state = state;
        this.checkpoints = checkpoints;
        this.marks = marks;
        this.sequencer = sequencer;
        this.tables = tables;
        this.failures = failures;
        this.window = window;
        this.inputTime = inputTime;
        this.load = load;
    }

    /** The age of the oldest event that no commit has answered yet, or 0 if there is none. {@link #waitsFor} says why it waits. */
    public long oldestEventNanos(long nowNanos) {
        return input.ageNanos(checkpoints.counted(), nowNanos);
    }

    /** See {@link RangeInput#unreadNanos}. */
    public long unreadNanos(long nowNanos) {
        return input.unreadNanos(nowNanos);
    }

    public Optional<Demand> demand() {
        return load.demand(checkpoints.sealed().epoch());
    }

    /** Records how long the first event of a turn has waited. */
    void onTurnBegun() {
        if (!input.isEmpty()) {
            InputBatch batch = input.headBatch();
            long sentMillis = batch.records().timestamps()[input.headIndex()];
            long ageMillis = sentMillis < 0 ? 0 : loop.wallMillis() - sentMillis;
            taskContext.latencyLog().waited(LatencyLog.Stage.INPUT, TimeUnit.MILLISECONDS.toNanos(ageMillis));
            taskContext.latencyLog().waited(LatencyLog.Stage.QUEUE, loop.nanos() - batch.readNanos());
        }
    }

    void measureLoad() {
        Checkpoint reached = checkpoints.reached();
        load.tick(
                loop.nanos(),
                reached.totalOffset(),
                PreloadOffsets.contains(position.offset()) ? RangeStatus.UNKNOWN : input.reportedLag(reached));
    }

    /** Tells those who pace the copying of state how long the next event has waited. */
    void measureWait() {
        if (!input.isEmpty() && !failures.isBlocked()) {
            long ageNanos = loop.nanos() - input.headBatch().readNanos();
            if (waitsFor().equals(Optional.of(Wait.STATE))) {
                state.onEventWaiting(ageNanos);
            }
        }
    }

    RangeStatus status() {
        Optional<LoopingCall> looping = window.looping();
        Checkpoint counted = checkpoints.counted();
        return new RangeStatus(
                counted.range(),
                counted.epoch(),
                state.hasLanded() ? RangeStatus.Phase.SETTLED : RangeStatus.Phase.LANDING,
                counted.totalOffset(),
                input.reportedLag(counted),
                Optional.of(marks.firedThrough()).filter(millis -> millis != WatermarkRule.NONE),
                load.rates(),
                state.lineage().bytes(),
                state.bytesLeft(),
                failures.problem()
                        .or(input::problem)
                        .or(() -> state.problem(counted.range()))
                        .or(() -> looping.map(LoopingCall::problem))
                        .or(() -> tables.problem(taskContext.stages().layout()))
                        .or(inputTime::problem),
                failures.blockedAt().or(input::questioned).or(() -> looping.map(LoopingCall::site)),
                waitsFor(),
                0,
                input.reading(),
                input.sourcesAt(counted),
                position.home().partitionCheck().sightings());
    }

    Optional<Wait> waitsFor() {
        return sequencer
                .waitsFor()
                .or(() -> checkpoints.isAllCounted()
                        ? input.waitsFor().or(inputTime::waitsFor)
                        : Optional.of(longerOfCommitAndTimers()));
    }

    /** The marks that earlier stages keep sending always leave something to commit. */
    private Wait longerOfCommitAndTimers() {
        return inputTime
                .waitsFor()
                .filter(_ -> inputTime.overdueMillis() > TimeUnit.NANOSECONDS.toMillis(oldestEventNanos(loop.nanos())))
                .orElse(Wait.COMMIT);
    }
}
