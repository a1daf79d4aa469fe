package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.KeyedTimer.Line;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.broadcast.TurnOrder;
import dev.tidewater.engine.worker.call.TimerChanges;
import dev.tidewater.engine.worker.commit.ChangedCells;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.JoinTimer;
import dev.tidewater.engine.worker.order.TimerSchedule;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WriteSet;
import dev.tidewater.engine.worker.timers.TimerQueue;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's timers: writes their cells, and says which is to fire next.
 *
 * <p>A join's stage has only the timers of the join. There the table's progress takes the place of the time of day, and those in event
 * time only hold back the watermark.
 *
 * <p>The timers of records that wait for their turns go by the senders' progress. They come after the timers in event time that the
 * watermark allows, and before those in processing time, with which they are started ahead.
 */
final class RangeTimers implements TimerSchedule {
    private static final byte[] EMPTY = {};
    private static final long NEAR_MILLIS = 5_000;

    private final StateBackend backend;
    private final ChangedCells changes;
    private final TimerQueue eventTime;
    private final TimerQueue processingTime;
    private final TimerQueue turns;
    private final TurnOrder order;
    private final TimeOfDay clock;
    private final @Nullable JoinInput join;
    private final WriteSet writes = new WriteSet();

    /** The last of a row of timers of one grain and domain that have fired, and whose cells are yet to be deleted. */
    private @Nullable KeyedTimer lastFired;

    private int lastFiredGrain;

    RangeTimers(
            TaskContext taskContext,
            Slice slice,
            StateBackend backend,
            ChangedCells changes,
            @Nullable JoinInput join,
            boolean hasOwn,
            TurnOrder order) {
        this.order = order;
        this.join = join;
        this.backend = backend;
        this.changes = changes;
        this.clock = taskContext.stages().clock();
        this.eventTime = new TimerQueue(backend, slice, Line.EVENT_TIME, clock, taskContext.wake());
        this.processingTime = new TimerQueue(backend, slice, Line.PROCESSING_TIME, clock, taskContext.wake());
        this.turns = new TimerQueue(backend, slice, Line.TURNS, clock, taskContext.wake());
        if (!hasOwn) {
            eventTime.assumeNone();
            processingTime.assumeNone();
        }
        if (!order.mayHoldRecords()) {
            turns.assumeNone();
        }
        order.watchTimers(turns::earliestMillis);
        if (join != null) {
            join.watchTimers(processingTime::earliestMillis);
        }
    }

    @Override
    public boolean followsTable() {
        return join != null;
    }

    @Override
    public long nowMillis() {
        return join == null ? clock.nowMillis() : join.timerLimitMillis();
    }

    @Override
    public Optional<Timer> peek() {
        return processingTime.firstDue(Long.MAX_VALUE - 1).map(KeyedTimer::timer);
    }

    /** Whatever is held has a timer to release it. Outside a join, any timer in event time is taken for one of those. */
    Holding holding() {
        TimerQueue releases = join == null ? eventTime : processingTime;
        Optional<Timer> first = releases.firstDue(Long.MAX_VALUE - 1).map(KeyedTimer::timer);
        if (first.isEmpty()) {
            return releases.earliestMillis() == Long.MAX_VALUE ? Holding.NONE : Holding.UNKNOWN;
        }
        boolean isSweep = first.flatMap(JoinTimer::of)
                .filter(timer -> timer.kind() == JoinTimer.Kind.SWEEP)
                .isPresent();
        return join != null && isSweep && !join.holdsEvents() ? Holding.NONE : Holding.SOME;
    }

    @Override
    public boolean mayBeDue(long watermark, long nowMillis) {
        return isPending(watermark) || isTurnDue() || processingTime.earliestMillis() <= nowMillis;
    }

    @Override
    public Optional<KeyedTimer> firstDue(long watermark, long nowMillis) {
        Optional<KeyedTimer> turn = turns.firstDue(order.dueLimitMillis());
        if (isTurnDue() && !order.capsWatermark()) {
            return turn;
        }
        Optional<KeyedTimer> due = join == null ? eventTime.firstDue(watermark) : Optional.empty();
        if (due.isPresent()) {
            return due;
        }
        // Asked even while the others are loading, so that a new owner waits for both domains at once.
        due = processingTime.firstDue(nowMillis);
        due = isTurnDue() ? turn : due;
        return isPending(watermark) ? Optional.empty() : due;
    }

    /** That of the next timer in event time. One in processing time is shown the watermark, and so wants it fresh when it is near. */
    long awaitedWatermark() {
        boolean isNear = Math.max(0, processingTime.earliestMillis()) - NEAR_MILLIS <= nowMillis();
        return isNear ? WatermarkRule.NONE : eventTime.earliestMillis();
    }

    /** The highest time, up to the watermark, through which every timer has fired. */
    long firedThrough(long watermark) {
        if (join != null) {
            // Nothing else would load them.
            var _ = eventTime.firstDue(watermark);
        }
        return eventTime.earliestMillis() <= watermark
                ? Math.max(eventTime.earliestMillis(), WatermarkRule.NONE + 1) - 1
                : watermark;
    }

    /**
     * Deletes the timers in event time that a stage had set before it became a join. They would never fire, and so would hold the
     * watermark back for good. Returns whether more may be due.
     */
    boolean dropLeftovers(long watermark, int most) {
        for (int dropped = 0; dropped < most; dropped++) {
            Optional<KeyedTimer> first = join == null ? Optional.empty() : eventTime.firstDue(watermark);
            if (first.isEmpty() || JoinTimer.of(first.get().timer()).isPresent()) {
                return false;
            }
            onFired(backend.open(first.get().key()), first.get());
        }
        return true;
    }

    /** Whether one of a key's timers may fire before an event that has this watermark and time. */
    boolean mayHaveDue(KeyHandle key, long watermark, long nowMillis) {
        return mayHaveEventTimeDue(key, watermark)
                || mayHoldRecordsOf(key)
                || (processingTime.earliestMillis() <= nowMillis
                        && processingTime.mayHaveBefore(
                                key, KeyedTimer.boundAfter(Timer.Domain.PROCESSING_TIME, nowMillis)));
    }

    /** Whether a timer is sure to be the next thing that runs on its key. One in processing time must be due. */
    boolean isNextOf(KeyHandle key, KeyedTimer timer, long watermark) {
        Timer.Domain domain = timer.timer().domain();
        boolean itsDomainIsNext = domain == Timer.Domain.EVENT_TIME
                ? timer.timer().atMillis() <= watermark
                : !mayHaveEventTimeDue(key, watermark);
        boolean mayFollowTurn = timer.line() == Line.PROCESSING_TIME && mayHoldRecordsOf(key);
        return itsDomainIsNext && !mayFollowTurn && !agendaOf(timer.line()).mayHaveBefore(key, timer.name());
    }

    /** See {@link TimerQueue#lookAhead}. */
    void lookAhead(Timer.Domain domain, long limitMillis, Predicate<KeyedTimer> taker) {
        boolean showsTurns = domain == Timer.Domain.PROCESSING_TIME && isTurnDue();
        TimerQueue agenda = showsTurns ? turns : agendaOf(Line.of(domain));
        long limit = showsTurns ? order.aheadLimitMillis() : limitMillis;
        if (agenda.earliestMillis() <= limit) {
            agenda.lookAhead(limit, taker);
        }
    }

    /** @param nowMillis timers up to this may be under way already, and none can be held before those */
    void write(KeyHandle key, TimerChanges ofOneCall, long nowMillis) {
        if (!ofOneCall.isEmpty()) {
            ofOneCall.forEach((timer, set) ->
                    write(key, timer, set, timer.atMillis() > nowMillis ? ofOneCall.holdOf(timer) : Optional.empty()));
        }
    }

    /** Takes the timer that was first off the agenda. {@link #deleteFired} must follow before the next commit is sealed. */
    void onFired(KeyHandle key, KeyedTimer timer) {
        int grain = KeyGroups.of(key.hash());
        if (lastFired != null && (grain != lastFiredGrain || timer.line() != lastFired.line())) {
            deleteFired();
        }
        lastFired = timer;
        lastFiredGrain = grain;
        agendaOf(timer.line()).onRemoved(grain, timer.name());
        if (timer.name().length > CellNames.USUAL_BYTES) {
            // The queue keeps only a prefix of a long bound, and could read this cell again.
            deleteFired();
        }
    }

    /** One range deletion serves for a whole row of timers, and spares each new owner reading past all that ever fired. */
    void deleteFired() {
        if (lastFired != null) {
            writes.clear();
            writes.deleteRange(KeyedTimer.boundBefore(lastFired.line()), CellNames.after(lastFired.name()));
            addWrites(lastFiredGrain);
            lastFired = null;
        }
    }

    private void addWrites(int grain) {
        changes.add(backend.open(KeyGroups.keyOf(grain)), writes);
    }

    void write(KeyHandle key, Timer timer, boolean set, Optional<TimerHold> hold) {
        byte[] name = new KeyedTimer(key.bytes(), timer).name();
        int grain = KeyGroups.of(key.hash());
        if (lastFired != null && CellNames.compare(name, lastFired.name()) <= 0) {
            // Left until later, the deletion might take this timer too.
            deleteFired();
        }
        writes.clear();
        writes.put(name, set ? hold.map(TimerHold::toBytes).orElse(EMPTY) : null);
        addWrites(grain);
        TimerQueue agenda = agendaOf(Line.of(timer));
        if (set) {
            agenda.onSet(grain, name, hold);
        } else {
            agenda.onRemoved(grain, name);
        }
    }

    private boolean mayHaveEventTimeDue(KeyHandle key, long watermark) {
        return isPending(watermark)
                && eventTime.mayHaveBefore(key, KeyedTimer.boundAfter(Timer.Domain.EVENT_TIME, watermark));
    }

    private boolean isTurnDue() {
        return turns.earliestMillis() != Long.MAX_VALUE && turns.earliestMillis() <= order.dueLimitMillis();
    }

    private boolean mayHoldRecordsOf(KeyHandle key) {
        return turns.earliestMillis() != Long.MAX_VALUE
                && turns.mayHaveBefore(key, CellNames.endOfState(KeyedTimer.startOf(Line.TURNS)));
    }

    private TimerQueue agendaOf(Line line) {
        return switch (line) {
            case EVENT_TIME -> eventTime;
            case PROCESSING_TIME -> processingTime;
            case TURNS -> turns;
        };
    }

    private boolean isPending(long watermark) {
        return join == null && eventTime.earliestMillis() <= watermark;
    }
}
