package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.input.RangeInput;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says what one range does next. Nothing else decides whether an event may run, and the range's status shows the last answer.
 *
 * <p>The first of these rules that fits gives the answer:
 *
 * <ol>
 *   <li>If a {@link Hold} keeps the range from its turn, it waits for that.
 *   <li>If a call blocks the range, or the call whose turn it is has been parked, it waits for that.
 *   <li>A call that has been parked keeps its turn, whatever has fallen due meanwhile.
 *   <li>If a timer is due before the next event, by the watermark or by its {@link DueTimes}, that fires once the {@link Gate} admits it.
 *   <li>If an event is queued, it runs once the gate admits it, and its place among the timers is known. Events go in the order of the input.
 * </ol>
 *
 * <p>A turn is {@link #beginTurn}, and then {@link #next} until that gives no call or the turn's time is up. The answer stays the same until
 * the caller has removed the event or the timer, or something has arrived. An event costs no allocation.
 */
public final class Sequencer {
    private final RangeInput input;
    private final @Nullable TimerSchedule timers;
    private final TimerClock clock;
    private final StartedCalls calls;
    private final Gate gate;
    private final List<Hold> holds;
    private final Hold blockage;
    private DueTimes times = DueTimes.NONE;
    private Next last = Next.Idle.INSTANCE;

    /**
     * @param timers null if its stage has none
     * @param holds each is asked before every turn, in this order
     * @param blockage is asked before every call
     */
    public Sequencer(
            RangeInput input,
            @Nullable TimerSchedule timers,
            TimerClock clock,
            StartedCalls calls,
            Gate gate,
            List<Hold> holds,
            Hold blockage) {
        this.input = input;
        this.timers = timers;
        this.clock = clock;
        this.calls = calls;
        this.gate = gate;
        this.holds = holds;
        this.blockage = blockage;
    }

    /** Returns whether the range may have a turn. */
    public boolean beginTurn() {
        clock.beginTurn();
        for (Hold hold : holds) {
            Wait reason = hold.waitsFor();
            if (reason != null) {
                // A stream's tables are loaded up to their ends of the moment when it first says that it waits.
                last = hasWork() ? Next.Waiting.of(reason) : Next.Idle.INSTANCE;
                return false;
            }
        }
        input.beginTurn();
        gate.beginTurn();
        return true;
    }

    public Next next() {
        last = decide();
        return last;
    }

    /** Those of the call that {@link #next} has given. */
    public DueTimes times() {
        return times;
    }

    /** After {@link Next.Call#TIMER}. Empty if none was due after all, or if {@link #awaitsTimers}. */
    public Optional<KeyedTimer> dueTimer() {
        if (last != Next.Call.TIMER || timers == null) {
            throw new IllegalStateException(input.range() + " was asked for a timer when its answer was " + last);
        }
        KeyedTimer started = calls.startedTimer();
        return started != null ? Optional.of(started) : timers.firstDue(calls.watermark(), times, eventHash());
    }

    /** Whether an empty {@link #dueTimer} means that timers are being loaded. */
    public boolean awaitsTimers() {
        return timers != null && timers.mayBeDue(calls.watermark(), times, eventHash());
    }

    /** The last answer, for the status. Empty if it has no call to make. Asking changes nothing. */
    public Optional<Wait> waitsFor() {
        return switch (last) {
            case Next.Waiting(Wait reason) -> Optional.of(reason);
            case Next.Call call when !input.isEmpty() -> Optional.of(call == Next.Call.TIMER ? Wait.TIMERS : Wait.TURN);
            case Next.Call _, Next.Idle _ -> Optional.empty();
        };
    }

    private Next decide() {
        Wait reason = blockage.waitsFor();
        reason = reason == null ? calls.headWaitsFor() : reason;
        if (reason != null) {
            return Next.Waiting.of(reason);
        }
        boolean mayBeDue = timers != null && mayTimerBeFirst(timers);
        if (mayBeDue ? !calls.hasStartedEvent() : calls.startedTimer() != null) {
            return gate.admitsTimer() ? Next.Call.TIMER : Next.Waiting.of(Wait.TABLE);
        }
        if (input.isEmpty()) {
            return gate.holdsEvents() ? Next.Waiting.of(Wait.TABLE) : Next.Idle.INSTANCE;
        }
        if (!gate.admitsEvent()) {
            return Next.Waiting.of(Wait.TABLE);
        }
        boolean hasItsPlace = calls.hasStartedEvent() || clock.admits(input.headBatch(), input.headIndex());
        return hasItsPlace ? Next.Call.EVENT : Next.Waiting.of(Wait.INPUT);
    }

    private boolean mayTimerBeFirst(TimerSchedule schedule) {
        DueTimes fixed = calls.fixedTimes();
        if (fixed != null) {
            times = fixed;
        } else {
            times = input.isEmpty() ? clock.withoutEvent() : clock.before(input.headBatch(), input.headIndex());
        }
        // The exact watermark may cost a call of the job's function, so a bound is tried first.
        return schedule.mayBeDue(input.lazyWatermark().atMost(), times, eventHash())
                && schedule.mayBeDue(calls.watermark(), times, eventHash());
    }

    private int eventHash() {
        return input.isEmpty() ? TimerSchedule.NO_EVENT : input.headBatch().hashes()[input.headIndex()];
    }

    /** It may begin a load of timers, and say so only at a later turn. */
    private boolean hasWork() {
        if (!input.isEmpty() || calls.headWaitsFor() != null || gate.holdsEvents()) {
            return true;
        }
        return timers != null
                && (timers.hasOverdue()
                        || timers.firstDue(calls.watermark(), clock.withoutEvent(), TimerSchedule.NO_EVENT)
                                .isPresent());
    }
}
