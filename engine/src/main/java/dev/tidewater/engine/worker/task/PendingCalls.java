package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.call.ServiceRequests;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.RangeInput;
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.RunAheadBudget;
import dev.tidewater.engine.worker.task.PendingCall.OfEvent;
import dev.tidewater.engine.worker.task.PendingCall.OfTimer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One range's {@link PendingCall}s, and the order in which they will have their turns.
 *
 * <p>That order is the log's, with each due timer before the next event. Which timers are due depends on two clocks, so this
 * class also holds the clocks still wherever their moving would put a timer before a call that is already under way.
 */
final class PendingCalls {
    private static final Comparator<PendingCall> TIMERS_IN_TURN = Comparator.<PendingCall>comparingLong(
                    pending -> ((OfTimer) pending.work).timer().timer().atMillis())
            .thenComparingInt(pending -> KeyGroups.of(pending.key.cached.hash()));

    private final RangeInput input;
    private final @Nullable RangeTimers timers;
    private final ServiceRequests services;
    private final boolean isKeyed;

    /** Says how much of the input's watermark may be acted on. */
    private final LongUnaryOperator cap;

    /** Timers are found late and go first, so they must not depend on what the events behind them leave. */
    final RunAheadBudget.Share eventShare;

    final RunAheadBudget.Share timerShare;

    private final Deque<PendingCall> events = new ArrayDeque<>();
    private final Map<KeyedTimer, PendingCall> byTimer = new LinkedHashMap<>();
    private final IdentityHashMap<KeyHandle, PendingCall.Key> keys = new IdentityHashMap<>();

    /** The same for a stage that keeps no state, where one cached key stands for all. */
    private final Map<ByteBuffer, PendingCall.Key> recordKeys = new HashMap<>();

    private long lastEventRank = -1;
    private DueTimes latestTimes = DueTimes.NONE;

    /** While any processing-time timer is pending, both clocks and the turns of held records stand where they were when the first was added. */
    private int processingTimers;

    private long frozenWatermark;
    private DueTimes frozenTimes = DueTimes.NONE;

    PendingCalls(TaskContext taskContext, RangeInput input, @Nullable RangeTimers timers, LongUnaryOperator cap) {
        this.cap = cap;
        this.input = input;
        this.timers = timers;
        this.services = taskContext.services();
        this.isKeyed = taskContext.stages().of(input.range().partition()).isKeyed();
        this.eventShare = taskContext.termContext().memory().runAhead().newShare();
        this.timerShare = taskContext.termContext().memory().runAhead().newShare();
    }

    boolean isEmpty() {
        return events.isEmpty() && byTimer.isEmpty();
    }

    int size() {
        return events.size() + byTimer.size();
    }

    int timerCount() {
        return byTimer.size();
    }

    boolean hasProcessingTimers() {
        return processingTimers > 0;
    }

    long lastEventRank() {
        return lastEventRank;
    }

    void forgetLastEventRank() {
        lastEventRank = -1;
    }

    /** Event-time timers up to this go before the next event. */
    long watermark() {
        return processingTimers > 0 ? frozenWatermark : cap.applyAsLong(input.watermark());
    }

    /** Processing-time timers up to these go before the next event. Null while no call is pending that they could overtake. */
    @Nullable
    DueTimes fixedTimes() {
        if (processingTimers > 0) {
            return frozenTimes;
        }
        return events.isEmpty() ? null : ((OfEvent) events.getFirst().work).times();
    }

    /** That of the event at the head of the input, if it has one. */
    @Nullable
    PendingCall ofNextEvent() {
        PendingCall first = events.peekFirst();
        return first != null && ((OfEvent) first.work).rank() == input.headRank() ? first : null;
    }

    @Nullable
    PendingCall of(KeyedTimer timer) {
        return byTimer.isEmpty() ? null : byTimer.get(timer);
    }

    List<PendingCall> all() {
        return Stream.concat(events.stream(), byTimer.values().stream()).toList();
    }

    List<PendingCall> allOf(KeyHandle key) {
        PendingCall.Key shared = keys.get(key);
        return shared == null
                ? List.of()
                : Stream.concat(shared.events.stream(), timers().stream().filter(timer -> timer.key == shared))
                        .toList();
    }

    Collection<PendingCall> timers() {
        return byTimer.values();
    }

    Iterable<PendingCall> events() {
        return events;
    }

    /** The timers of one domain that are not under way, about in the order of their turns. */
    List<PendingCall> idleTimers(Timer.Domain domain, Predicate<PendingCall> isForeseen) {
        List<PendingCall> idle = new ArrayList<>();
        long watermark = byTimer.isEmpty() || domain != Timer.Domain.EVENT_TIME ? Long.MAX_VALUE : watermark();
        byTimer.forEach((timer, pending) -> {
            // One that is neither due nor foreseen can only peek, and does that once.
            boolean canGoOn = pending.attempts == 0 || timer.timer().atMillis() <= watermark;
            if (pending.phase == PendingCall.Phase.IDLE
                    && timer.timer().domain() == domain
                    && (canGoOn || isForeseen.test(pending))) {
                idle.add(pending);
            }
        });
        idle.sort(TIMERS_IN_TURN);
        return idle;
    }

    /** Events must be added in order. */
    PendingCall addEvent(KeyHandle key, InputBatch batch, int index, long rank, Watermark watermark, DueTimes times) {
        // The time of day can jump back.
        DueTimes before = events.isEmpty() ? fixedTimes() : latestTimes;
        latestTimes = before == null ? times : before.atLeast(times);
        OfEvent event = new OfEvent(batch, index, rank, latestTimes);
        PendingCall pending = add(key, event, watermark, eventShare);
        lastEventRank = rank;
        events.add(pending);
        pending.earlier = pending.key.events.peekLast();
        if (pending.earlier != null) {
            pending.earlier.later = pending;
        }
        pending.key.events.add(pending);
        return pending;
    }

    /** @param watermark the one that the job is to see */
    PendingCall addTimer(KeyHandle key, KeyedTimer timer, long watermark, DueTimes times) {
        if (isInProcessingTime(timer)) {
            frozenWatermark = watermark();
            frozenTimes = Objects.requireNonNullElse(fixedTimes(), times);
            if (processingTimers++ == 0) {
                Objects.requireNonNull(timers).freezeTurns();
            }
        }
        long nowMillis = Objects.requireNonNull(timers).foundDueMillis(key, timer, times);
        PendingCall pending = add(key, new OfTimer(timer, nowMillis), Watermark.of(watermark), timerShare);
        byTimer.put(timer, pending);
        timerShare.addKeyBytes(unusualBytesOf(timer));
        return pending;
    }

    /** Events must be removed in order. */
    void remove(PendingCall pending) {
        switch (pending.work) {
            case OfEvent _ -> {
                events.removeFirst();
                pending.key.events.removeFirst();
                if (pending.later != null) {
                    pending.later.earlier = null;
                }
            }
            case OfTimer timer -> {
                byTimer.remove(timer.timer());
                timerShare.addKeyBytes(-unusualBytesOf(timer.timer()));
                if (isInProcessingTime(timer.timer()) && --processingTimers == 0) {
                    Objects.requireNonNull(timers).thawTurns();
                }
            }
        }
        if (--pending.key.calls == 0) {
            if (keys.remove(pending.key.cached) != null) {
                pending.key.share.release(pending.key.cached);
            }
            if (!isKeyed) {
                recordKeyOf(pending.work).ifPresent(recordKeys::remove);
            }
            // The calls of a stage with no state all share one handle.
            pending.key.cached.setRetained(!isKeyed && !isEmpty());
            pending.key.setRehearsal(null);
        }
    }

    /** Makes all that has been started on a key stale, and returns its next event. */
    @Nullable
    PendingCall onKeyChanged(KeyHandle key, @Nullable PendingCall retired) {
        PendingCall.Key shared = keys.get(key);
        if (shared == null) {
            return retired == null ? null : retired.key.events.peekFirst();
        }
        shared.version++;
        return shared.events.peekFirst();
    }

    /** Whether nothing else can run on a call's key before its turn. */
    boolean isNextOfItsKey(PendingCall pending) {
        KeyHandle key = pending.key.cached;
        return switch (pending.work) {
            case OfEvent _ -> pending.earlier == null && followsOnlyEvents(pending);
            case OfTimer timer
            when isInProcessingTime(timer.timer()) ->
                Objects.requireNonNull(timers).isNextInProcessingTime(key, timer.timer(), watermark(), frozenTimes);
            case OfTimer timer -> Objects.requireNonNull(timers).isNextInEventTime(key, timer.timer(), watermark());
        };
    }

    /** Whether it is an event before which none of the timers that its key has now can fire. */
    boolean followsOnlyEvents(PendingCall pending) {
        return pending.work instanceof OfEvent event
                && (timers == null
                        || !timers.mayHaveDue(pending.key.cached, pending.watermark.atMost(), event.times()));
    }

    static boolean isInProcessingTime(KeyedTimer timer) {
        return timer.timer().domain() == Timer.Domain.PROCESSING_TIME;
    }

    /** Each timer holds its key twice, and the limit on calls allows only for a usual one. */
    private static long unusualBytesOf(KeyedTimer timer) {
        return 2L * Math.max(0, timer.name().length - CellNames.USUAL_BYTES);
    }

    private Optional<ByteBuffer> recordKeyOf(PendingCall.Work work) {
        return !isKeyed && work instanceof OfEvent event ? event.recordKey() : Optional.empty();
    }

    /** In a stage with no state no call becomes stale, but the records of one key still keep their order. */
    private PendingCall add(KeyHandle key, PendingCall.Work work, Watermark watermark, RunAheadBudget.Share share) {
        Optional<ByteBuffer> recordKey = recordKeyOf(work);
        PendingCall.Key shared = recordKey.isPresent() ? recordKeys.get(recordKey.get()) : keys.get(key);
        if (shared == null) {
            shared = new PendingCall.Key(key, share);
            if (recordKey.isPresent()) {
                recordKeys.put(recordKey.get(), shared);
            }
            if (isKeyed) {
                keys.put(key, shared);
                share.retain(key);
            }
        }
        shared.calls++;
        key.setRetained(true);
        share.add(1, 0);
        return new PendingCall(shared, work, watermark, services.nextRank(), share);
    }
}
