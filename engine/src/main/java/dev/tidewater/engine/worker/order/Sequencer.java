package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.input.RangeInput;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Says what one range does next. Events go in the order of the input, and each timer that is due goes before the next event.
 *
 * <p>A turn is {@link #beginTurn}, {@link #readClock}, and then {@link #next} until that gives no call or the turn's time is up. The
 * answer stays the same until the caller has removed the event or the timer, or something has arrived. An event costs no allocation.
 */
public final class Sequencer {
    private final RangeInput input;
    private final @Nullable TimerSchedule timers;
    private final StartedCalls calls;
    private final Gate gate;
    private long turnMillis;
    private long nowMillis;

    /** @param timers null if its stage has none */
    public Sequencer(RangeInput input, @Nullable TimerSchedule timers, StartedCalls calls, Gate gate) {
        this.input = input;
        this.timers = timers;
        this.calls = calls;
        this.gate = gate;
    }

    /** Returns whether the range may have a turn. */
    public boolean beginTurn() {
        if (gate.awaitsLoad() || gate.awaitsLevel()) {
            return false;
        }
        input.beginTurn();
        gate.beginTurn();
        return true;
    }

    /** The time of day stands still for the rest of the turn. */
    public void readClock() {
        turnMillis = clockMillis();
    }

    public Next next() {
        if (calls.headWaitsFor() != null) {
            return Next.PARKED_CALL;
        }
        if (timers != null) {
            nowMillis = calls.nowMillis(timers.followsTable() ? timers.nowMillis() : turnMillis);
            // The exact watermark may cost a call of the job's function, so a bound is tried first.
            if (timers.mayBeDue(input.lazyWatermark().atMost(), nowMillis)
                    && timers.mayBeDue(calls.watermark(), nowMillis)) {
                return gate.admitsTimer() ? Next.TIMER : Next.TABLE;
            }
        }
        if (input.isEmpty()) {
            return Next.NO_INPUT;
        }
        return gate.admitsEvent() ? Next.EVENT : Next.TABLE;
    }

    /** The processing time of the call that {@link #next} has given. Timers in processing time up to this go before it. */
    public long nowMillis() {
        return nowMillis;
    }

    /** After {@link Next#TIMER}. Empty if none was due after all, or if {@link #awaitsTimers}. */
    public Optional<KeyedTimer> dueTimer() {
        return Objects.requireNonNull(timers).firstDue(calls.watermark(), nowMillis);
    }

    /** Whether an empty {@link #dueTimer} means that timers are being loaded. */
    public boolean awaitsTimers() {
        return Objects.requireNonNull(timers).mayBeDue(calls.watermark(), nowMillis);
    }

    /** Empty if it has nothing to do. */
    public Optional<Wait> waitsFor() {
        if (gate.awaitsLoad() && (!input.isEmpty() || hasTimerDue())) {
            return Optional.of(Wait.TABLE);
        }
        if (gate.awaitsLevel() && !input.isEmpty()) {
            return Optional.of(Wait.TABLE);
        }
        Wait ofHead = calls.headWaitsFor();
        if (ofHead != null) {
            return Optional.of(ofHead);
        }
        if (input.isEmpty()) {
            boolean awaitsTable = gate.holdsEvents() || (gate.holdsTimers() && hasTimerDue() && !gate.admitsTimer());
            return awaitsTable ? Optional.of(Wait.TABLE) : Optional.empty();
        }
        if (!gate.admitsEvent()) {
            return Optional.of(Wait.TABLE);
        }
        boolean timersFirst = timers != null && timers.mayBeDue(input.watermark(), clockMillis());
        return Optional.of(timersFirst ? Wait.TIMERS : Wait.TURN);
    }

    /** It may begin a load of timers, and say so only when it is asked again. */
    private boolean hasTimerDue() {
        return timers != null
                && timers.firstDue(input.watermark(), clockMillis()).isPresent();
    }

    private long clockMillis() {
        return timers == null ? 0 : timers.nowMillis();
    }
}
