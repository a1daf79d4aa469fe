package dev.tidewater.engine.worker.task;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.task.PendingCall.OfEvent;
import dev.tidewater.engine.worker.task.PendingCall.OfTimer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets event-time timers make their requests before they are due. Where each event moves the watermark past one timer, as behind
 * {@code inTimeOrder()}, only one is ever due, and the requests would go one at a time.
 *
 * <p>The log says between which two events a timer will fire. Up to the last event that is pending, the <em>horizon</em>, it is therefore
 * known whether anything else will run on the timer's key first. If that is only the event that sets it, its <em>setter</em>, the timer is
 * run over that event's writes.
 */
final class TimerForesight {
    /** They are copied, and count towards what the timer's call may write. */
    private static final int MAX_SETTER_BYTES = 64 << 10;

    private final RangeTimers timers;
    private final RangeKeys keys;
    private Watermark horizon = Watermark.NONE;
    private DueTimes horizonTimes = DueTimes.NONE;
    /** Timers that wait only for pages have less to gain than this costs. */
    private boolean timersAsk;

    TimerForesight(RangeTimers timers, RangeKeys keys) {
        this.timers = timers;
        this.keys = keys;
    }

    void onTimerAsked() {
        timersAsk = true;
    }

    /** @param watermark the range's, which a key that is ahead in a joined range does not go by */
    void onEventFound(PendingCall event, Watermark watermark) {
        horizon = watermark;
        horizonTimes = ((OfEvent) event.work).times();
    }

    void forgetEvents() {
        horizon = Watermark.NONE;
    }

    boolean isInUse() {
        return timersAsk;
    }

    /** Whether a timer is sure to fire before the horizon, and to be the next call of its key after its setter. */
    boolean isNextOfItsKey(PendingCall pending) {
        return timersAsk && pending.work instanceof OfTimer work && isNext(pending.key, work.timer(), pending.setter);
    }

    /** The timer that an event has set in a call which only awaits its turn, if that timer is next of its key. */
    Optional<KeyedTimer> timerAfter(PendingCall event) {
        JobCall<?, ?> call = event.call;
        boolean awaitsItsTurn = event.phase == PendingCall.Phase.DONE
                && event.outcome instanceof Outcome.Done
                && !event.peeks
                && !event.isStale();
        if (call == null
                || !awaitsItsTurn
                || event.foreseen != null
                || call.writes().bytes() > MAX_SETTER_BYTES) {
            return Optional.empty();
        }
        List<KeyedTimer> set = new ArrayList<>();
        call.timers().forEach((timer, isSet) -> {
            if (isSet) {
                set.add(new KeyedTimer(event.key.cached.bytes(), timer));
            }
        });
        return set.stream()
                .min(Comparator.comparing(KeyedTimer::name, CellNames::compare))
                .filter(_ -> set.stream().noneMatch(PendingCalls::isInProcessingTime))
                .filter(first -> !event.watermark.hasReached(first.timer().atMillis()))
                .filter(first -> isNext(event.key, first, event));
    }

    private boolean isNext(PendingCall.Key key, KeyedTimer timer, @Nullable PendingCall setter) {
        long millis = timer.timer().atMillis();
        PendingCall nextEvent = setter == null ? key.events.peekFirst() : setter.later;
        return !PendingCalls.isInProcessingTime(timer)
                && millis > keys.leastWatermarkOf(key.cached)
                && horizon.hasReached(millis)
                && (nextEvent == null || nextEvent.watermark.hasReached(millis))
                && !timers.mayHaveDue(key.cached, millis - 1, horizonTimes)
                && timers.isNextInEventTime(key.cached, timer, millis);
    }
}
