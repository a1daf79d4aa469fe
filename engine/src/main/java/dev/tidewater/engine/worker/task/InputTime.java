package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.PolledTurns;
import dev.tidewater.engine.worker.broadcast.RangeTurns;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.order.InputClock;
import dev.tidewater.engine.worker.order.PassedTime;
import dev.tidewater.engine.worker.order.StartedCalls;
import dev.tidewater.engine.worker.order.TableGate;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one range's {@link InputClock} moving while a timer waits for it, here or in a later stage. It does nothing if none can.
 *
 * <p>On the way to a broadcast lookup the tables are input too, so the clock passes a timer only once the range has reached their changes up to its time.
 */
public final class InputTime {
    private final TaskContext taskContext;
    private final Loop loop;
    private final @Nullable InputClock clock;
    private final StartedCalls calls;
    private final BooleanSupplier hasNoCalls;
    private final @Nullable RangeTimers timers;
    private final boolean hasJobsTimers;

    /** Null unless it sends marks. */
    private final @Nullable PassedTime passed;

    /** Null unless it has timers, on the way to a broadcast lookup. */
    private final @Nullable RangeTurns turns;

    private final RangeMarks marks;
    private boolean hasOverdueTimer;

    InputTime(
            TaskContext taskContext,
            Stage<?, ?> stage,
            @Nullable InputClock clock,
            TableGate tables,
            @Nullable RangeTimers timers,
            CallWindow window,
            RangeMarks marks) {
        this.taskContext = taskContext;
        this.loop = taskContext.termContext().ports().loop();
        this.clock = clock;
        this.calls = window;
        this.hasNoCalls = window::isEmpty;
        this.timers = timers;
        this.hasJobsTimers = stage.hasJobsTimers();
        this.marks = marks;
        this.turns = timers == null ? null : tables.turns();
        if (clock != null && stage.isInternal()) {
            tables.newDelay().ifPresent(clock::lagBehind);
        }
        if (timers != null && turns != null) {
            PolledTurns polled = turns.polled();
            polled.watchTimers(timers::earliestByTimeOfDay);
            if (clock != null && hasJobsTimers) {
                clock.lagBehind(millis -> Math.min(
                        millis,
                        Math.max(
                                polled.freshMillis(),
                                Math.max(timers.earliestAfterInput(), WatermarkRule.NONE + 1) - 1)));
            }
        }
        Stages stages = taskContext.stages();
        this.passed = clock != null && taskContext.inputClocks().sendsMarks(stage)
                ? new PassedTime(clock, stages.clock())
                : null;
    }

    /** Null if no timer depends on the range. */
    static @Nullable InputClock newClock(TaskContext taskContext, List<InputQueue> queues) {
        Stages stages = taskContext.stages();
        Stage<?, ?> stage = stages.of(queues.getFirst().range().partition()).stage();
        return taskContext
                .inputClocks()
                .newClock(
                        queues,
                        new InputClock.Ends.OfSenders(
                                stages.sendersTo(stage).boxed().toList(), stages.joins()::wantProgress),
                        partition -> taskContext.inputs().layout().source(partition),
                        taskContext.wake());
    }

    /** Says that some later stage wants new marks. */
    public void onMarksWanted() {
        if (clock != null && passed != null) {
            clock.advance();
        }
    }

    /** The time of day up to which it has emitted all that follows from the job's input. */
    public long nextMark() {
        if (passed == null || !taskContext.inputClocks().areInUse()) {
            return WatermarkRule.NONE;
        }
        // A join's timers in event time stand for the records that it holds.
        if (timers == null || timers.followsTable()) {
            return passed.millis(0, 0, Long.MAX_VALUE);
        }
        long watermark = calls.watermark();
        return passed.millis(watermark, timers.firedThrough(watermark), timers.earliestByTimeOfDay());
    }

    /** Whether a timer was overdue at its last turn, and waits for marks. */
    boolean awaitsSenders() {
        return hasOverdueTimer && clock != null && clock.followsSenders();
    }

    /** The feature level can rise at any time. */
    void beginTurn() {
        if (timers != null && hasJobsTimers && taskContext.inputClocks().areInUse() && hasNoCalls.getAsBoolean()) {
            timers.holdForInput();
        }
    }

    void endTurn() {
        hasOverdueTimer = timers != null && timers.hasOverdue();
        if (hasOverdueTimer && clock != null) {
            clock.onTimerDue();
        }
        if (timers != null && turns != null) {
            turns.advancePolls(marks::hasFiredAll, marks::firedThrough);
            if (hasOverdueTimer) {
                turns.polled().askIfOlderThan(timers.earliestAfterInput());
            }
        }
    }

    void tick() {
        if (turns != null) {
            // The other timers wait for nothing, so the turn must be recent when they fall due.
            turns.polled().askIfOlderThan(Long.MAX_VALUE);
        }
        if (clock == null) {
            return;
        }
        Duration interval = taskContext.termContext().settings().tickInterval();
        clock.tick(interval, loop.nanos());
        wakeWhenDueWithin(interval);
    }

    /** Events that arrive before the end is asked for go before the timer, so that must not wait for the next tick. */
    private void wakeWhenDueWithin(Duration interval) {
        long nowMillis = taskContext.stages().clock().nowMillis();
        long dueMillis = timers == null ? Long.MAX_VALUE : timers.earliestAfterInput();
        if (dueMillis > nowMillis && dueMillis <= nowMillis + interval.toMillis()) {
            loop.schedule(Duration.ofMillis(dueMillis - nowMillis), taskContext.wake());
        }
    }
}
