package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Stage;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.PolledTurns;
import dev.tidewater.engine.worker.broadcast.RangeTurns;
import dev.tidewater.engine.worker.call.Stages;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.order.InputClock;
import dev.tidewater.engine.worker.order.PassedTime;
import dev.tidewater.engine.worker.order.StartedCalls;
import dev.tidewater.engine.worker.order.TableGate;
import dev.tidewater.engine.worker.ticks.PastEnds;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one range's {@link InputClock} moving while a timer waits for it, here or in a later stage. It does nothing if none can.
 *
 * <p>On the way to a broadcast lookup the tables are input too, so the clock passes a timer only once the range has reached their changes up to its time.
 */
public final class InputTime {
    /** In calm, a timer waits less than this for its question and its poll. */
    private static final long USUAL_WAIT_MILLIS = 1_000;

    /**
     * How often marks are renewed that only another worker's code could await, as in a rolling upgrade. Joins wish for rounds all the time, and
     * would otherwise have every commit send such marks to each partition.
     */
    private static final long SPARE_MARK_NANOS = Duration.ofMillis(200).toNanos();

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
    private final boolean areMarksSpare;
    private boolean hasOverdueTimer;
    private long nextSpareNanos;

    /** A spare mark rises only as far as it was wanted. */
    private long spareLimitMillis = WatermarkRule.NONE;

    private long spareMillis = WatermarkRule.NONE;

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
        this.passed = clock != null && taskContext.inputClocks().sendsMarks(stage) ? new PassedTime(clock) : null;
        this.areMarksSpare = !taskContext.inputClocks().sendsAwaitedMarks(stage);
        this.nextSpareNanos = loop.nanos();
    }

    /** Null if no timer depends on the range. */
    static @Nullable InputClock newClock(TaskContext taskContext, List<InputQueue> queues) {
        Stages stages = taskContext.stages();
        Stage<?, ?> stage = stages.of(queues.getFirst().range().partition()).stage();
        InputClock clock = taskContext
                .inputClocks()
                .newClock(
                        queues,
                        new InputClock.Ends.OfSenders(
                                stages.sendersTo(stage).boxed().toList(), stages.joins()::wantProgress),
                        partition -> taskContext.inputs().layout().source(partition),
                        taskContext.wake());
        if (clock != null && stage.hasJobsTimers() && !stage.isInternal() && queues.size() == 1) {
            clock.recallFrom(new PastEnds(
                    stages.order(),
                    stages.clock(),
                    queues.getFirst(),
                    taskContext.inputs().layout()));
        }
        return clock;
    }

    /** Says that some later stage wants new marks. */
    public void onMarksWanted() {
        if (clock == null || passed == null || loop.nanos() - nextSpareNanos < 0) {
            return;
        }
        if (areMarksSpare) {
            nextSpareNanos = loop.nanos() + SPARE_MARK_NANOS;
            spareLimitMillis = taskContext.stages().clock().latestMillis();
        }
        clock.advance();
    }

    /** The time of day up to which it has emitted all that follows from the job's input. */
    public long nextMark() {
        if (passed == null || !taskContext.inputClocks().areInUse()) {
            return WatermarkRule.NONE;
        }
        if (!areMarksSpare) {
            return millisOf(passed);
        }
        if (spareMillis < spareLimitMillis) {
            spareMillis = Math.min(millisOf(passed), spareLimitMillis);
        }
        return spareMillis;
    }

    private long millisOf(PassedTime passed) {
        // A join's timers in event time stand for the records that it holds.
        if (timers == null || timers.followsTable()) {
            return passed.millis(0, 0, Long.MAX_VALUE);
        }
        long watermark = calls.watermark();
        return passed.millis(watermark, timers.firedThrough(watermark), timers.earliestByTimeOfDay());
    }

    /** What a timer waits for that was overdue at the last turn. */
    Optional<Wait> waitsFor() {
        if (!hasOverdueTimer || clock == null || timers == null) {
            return Optional.empty();
        }
        boolean isUnusual = overdueMillis() > USUAL_WAIT_MILLIS;
        return Optional.of(clock.waitBefore(timers.earliestAfterInput()))
                .filter(wait -> isUnusual || wait == Wait.EARLIER_STAGE);
    }

    /** For how long the first timer that waits for its input has been due. It is not positive if none is. */
    long overdueMillis() {
        return timers == null ? 0 : taskContext.stages().clock().nowMillis() - Math.max(0, timers.earliestAfterInput());
    }

    Optional<Problem> problem() {
        return clock == null ? Optional.empty() : clock.problem();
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
        clock.tick();
        wakeWhenDueWithin(taskContext.termContext().settings().tickInterval());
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
