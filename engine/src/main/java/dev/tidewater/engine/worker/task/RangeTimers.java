package dev.tidewater.engine.worker.task;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Keys;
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
import dev.tidewater.engine.worker.order.DueTimes;
import dev.tidewater.engine.worker.order.TimerSchedule;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WriteSet;
import dev.tidewater.engine.worker.timers.TimerFilter;
import dev.tidewater.engine.worker.timers.TimerQueue;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's timers: writes their cells, and says which is to fire next.
 *
 * <p>The timers in processing time lie in one row of cells. If the stage has timers of the job's own, two queues read that row: one has the
 * prompt timers, and one those that wait for the input. {@link DueTimes} has a limit for each.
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

    /** The order within one queue. */
    private static final Comparator<KeyedTimer> IN_TURN = Comparator.<KeyedTimer>comparingLong(
                    timer -> timer.timer().atMillis())
            .thenComparingInt(timer -> KeyGroups.of(Keys.hash(timer.key())))
            .thenComparing(KeyedTimer::name, CellNames::compare);

    private final StateBackend backend;
    private final ChangedCells changes;
    private final TimerQueue eventTime;
    private final Function<TimerFilter, TimerQueue> newQueue;
    private final TimerQueue turns;
    private final TurnOrder order;
    private final TimeOfDay clock;
    private final @Nullable JoinInput join;
    private final JustDueTimers justDue = new JustDueTimers();
    private final WriteSet writes = new WriteSet();

    private TimerQueue prompt;

    /** Null while every timer is prompt. */
    private @Nullable TimerQueue afterInput;

    /** The last of a row of timers of one grain and domain that have fired, and whose cells are yet to be deleted. */
    private @Nullable KeyedTimer lastFired;

    private int lastFiredGrain;
    private long frozenTurnMillis = Long.MAX_VALUE;

    /** No timer in processing time that was due when it was set, by this owner or an earlier one, is later than this. */
    private long dueWhenSetMillis;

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
        this.dueWhenSetMillis = clock.nowMillis();
        Runnable wake = taskContext.wake();
        this.eventTime = new TimerQueue(backend, slice, Line.EVENT_TIME, TimerFilter.ALL, clock, wake);
        this.newQueue = filter -> new TimerQueue(backend, slice, Line.PROCESSING_TIME, filter, clock, wake);
        this.prompt = newQueue.apply(TimerFilter.ALL);
        this.turns = new TimerQueue(backend, slice, Line.TURNS, TimerFilter.ALL, clock, wake);
        if (!hasOwn) {
            eventTime.assumeNone();
            prompt.assumeNone();
        }
        if (!order.mayHoldRecords()) {
            turns.assumeNone();
        }
        order.watchTimers(turns::earliestMillis);
        if (join != null) {
            join.watchTimers(prompt::earliestMillis);
        }
    }

    /** From now on the job's own timers wait for the input. It comes between two turns, while no call is under way. */
    void holdForInput() {
        if (afterInput == null && join == null) {
            prompt = newQueue.apply(TimerFilter.PROMPT);
            afterInput = newQueue.apply(TimerFilter.AFTER_INPUT);
        }
    }

    /** Says that the watermark stands still for now. No held record may then go on that a higher one would have preceded. */
    void freezeTurns() {
        frozenTurnMillis = order.aheadLimitMillis();
    }

    void thawTurns() {
        frozenTurnMillis = Long.MAX_VALUE;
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
        return prompt.firstDue(Long.MAX_VALUE - 1).map(KeyedTimer::timer);
    }

    /** Whatever is held has a timer to release it. Outside a join, any timer in event time is taken for one of those. */
    Holding holding() {
        TimerQueue releases = join == null ? eventTime : prompt;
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
    public boolean mayBeDue(long watermark, DueTimes times, int eventHash) {
        return isPending(watermark)
                || isTurnDue()
                || mayBeDueAnywhere(times)
                || mayBeDueBeside(eventHash, times)
                || justDue.hasAnyOf(eventHash);
    }

    @Override
    public Optional<KeyedTimer> firstDue(long watermark, DueTimes times, int eventHash) {
        Optional<KeyedTimer> turn = turns.firstDue(turnLimitMillis());
        if (isTurnDue() && !order.capsWatermark()) {
            return turn;
        }
        Optional<KeyedTimer> due = join == null ? eventTime.firstDue(watermark) : Optional.empty();
        if (due.isPresent()) {
            return due;
        }
        // Asked even while the others are loading, so that a new owner waits for both domains at once.
        due = firstDueAnywhere(times);
        if (isPending(watermark)) {
            return Optional.empty();
        }
        if (isTurnDue()) {
            return turn;
        }
        if (mayBeDueAnywhere(times) || eventHash == NO_EVENT) {
            return due;
        }
        due = prompt.firstDueBeside(eventHash, times.nowMillis());
        return mayBeDueBeside(eventHash, times) ? due : justDue.firstOf(eventHash);
    }

    @Override
    public boolean hasOverdue() {
        if (afterInput == null) {
            return false;
        }
        long nowMillis = clock.nowMillis();
        return afterInput.earliestMillis() <= nowMillis
                && afterInput.firstDue(nowMillis).isPresent();
    }

    /** Whether a join holds no event, or else whether no work is left that a call has put off to a timer for the present. */
    boolean hasFinishedWhatWasDue() {
        return join == null ? prompt.earliestMillis() > dueWhenSetMillis : holding() == Holding.NONE;
    }

    @Override
    public long earliestAfterInput() {
        return afterInput == null ? Long.MAX_VALUE : afterInput.earliestMillis();
    }

    /** No timer that goes by the time of day is before this. */
    long earliestByTimeOfDay() {
        return join == null ? earliestInProcessingTime() : Long.MAX_VALUE;
    }

    /** That of the next timer in event time. One in processing time is shown the watermark, and so wants it fresh when it is near. */
    long awaitedWatermark() {
        boolean isNear = Math.max(0, earliestInProcessingTime()) - NEAR_MILLIS <= nowMillis();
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

    /** The time of day at which a timer was found due. For one that was due when it was set, that can be later than its event's. */
    long foundDueMillis(KeyHandle key, KeyedTimer timer, DueTimes times) {
        return justDue.hasAnyOf(key.hash())
                ? Math.max(times.nowMillis(), timer.timer().atMillis())
                : times.nowMillis();
    }

    /** Whether one of a key's timers may fire before an event of that key which has this watermark and these times. */
    boolean mayHaveDue(KeyHandle key, long watermark, DueTimes times) {
        return mayHaveEventTimeDue(key, watermark)
                || mayHoldRecordsOf(key)
                || justDue.hasAnyOf(key.hash())
                || mayHaveUpTo(prompt, key, times.nowMillis())
                || (afterInput != null && mayHaveUpTo(afterInput, key, times.inputMillis()));
    }

    /** Whether a timer is sure to be the next thing that runs on its key. */
    boolean isNextInEventTime(KeyHandle key, KeyedTimer timer, long watermark) {
        return timer.timer().atMillis() <= watermark && !eventTime.mayHaveBefore(key, timer.name());
    }

    /** The same for one in processing time, which must be due by these times. */
    boolean isNextInProcessingTime(KeyHandle key, KeyedTimer timer, long watermark, DueTimes times) {
        if (timer.line() == Line.TURNS) {
            return !mayHaveEventTimeDue(key, watermark) && !turns.mayHaveBefore(key, timer.name());
        }
        byte[] released = KeyedTimer.boundAfter(Timer.Domain.PROCESSING_TIME, times.inputMillis());
        return !mayHaveEventTimeDue(key, watermark)
                && !mayHoldRecordsOf(key)
                && !prompt.mayHaveBefore(key, timer.name())
                && !(afterInput != null && afterInput.mayHaveBefore(key, CellNames.earlier(timer.name(), released)));
    }

    /** See {@link TimerQueue#lookAhead}. */
    void lookAheadInEventTime(long watermark, Predicate<KeyedTimer> taker) {
        lookAhead(eventTime, watermark, taker);
    }

    /** The same for those in processing time that go before the next event, whatever its key. */
    void lookAhead(DueTimes times, Predicate<KeyedTimer> taker) {
        if (isTurnDue()) {
            lookAhead(turns, Math.min(order.aheadLimitMillis(), frozenTurnMillis), taker);
            return;
        }
        if (afterInput != null) {
            lookAhead(afterInput, times.inputMillis(), taker);
        }
        lookAhead(prompt, times.readMillis(), taker);
    }

    /** @param fixed timers up to these may be under way already, and none can be held before those */
    void write(KeyHandle key, TimerChanges ofOneCall, @Nullable DueTimes fixed) {
        if (!ofOneCall.isEmpty()) {
            long fixedMillis = fixed == null ? Long.MIN_VALUE : fixed.nowMillis();
            ofOneCall.forEach((timer, set) -> {
                Optional<TimerHold> hold =
                        set && timer.atMillis() > fixedMillis ? ofOneCall.holdOf(timer) : Optional.empty();
                boolean isDue = set && hold.isEmpty() && ofOneCall.wasDueWhenSet(timer);
                write(key, timer, set, isDue && afterInput != null ? TimerHold.DUE_WHEN_SET : hold);
                if (isDue) {
                    justDue.add(key.hash(), new KeyedTimer(key.bytes(), timer));
                }
            });
        }
    }

    /** Takes the timer that was first in its queue off the agenda. {@link #endTurn} must follow before the next commit is sealed. */
    void onFired(KeyHandle key, KeyedTimer timer) {
        int grain = KeyGroups.of(key.hash());
        onRemoved(timer.line(), key.hash(), timer.name());
        if (timer.line() == Line.PROCESSING_TIME && mayHaveThrough(grain, timer.name())) {
            write(key, timer.timer(), false, Optional.empty());
            return;
        }
        if (lastFired != null && (grain != lastFiredGrain || timer.line() != lastFired.line())) {
            deleteFired();
        }
        lastFired = timer;
        lastFiredGrain = grain;
        if (timer.name().length > CellNames.USUAL_BYTES) {
            // The queue keeps only a prefix of a long bound, and could read this cell again.
            deleteFired();
        }
    }

    /** @param leastMillis no event that is yet to run has an earlier time of day */
    void endTurn(long leastMillis) {
        deleteFired();
        justDue.forgetThrough(leastMillis);
    }

    /** One range deletion serves for a whole row of timers, and spares each new owner reading past all that ever fired. */
    private void deleteFired() {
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
        Line line = Line.of(timer);
        if (!set) {
            onRemoved(line, key.hash(), name);
        } else {
            agendaOf(line).onSet(grain, name, hold);
            if (line == Line.PROCESSING_TIME && timer.atMillis() <= clock.nowMillis()) {
                dueWhenSetMillis = Math.max(dueWhenSetMillis, timer.atMillis());
            }
            if (line == Line.PROCESSING_TIME && afterInput != null) {
                afterInput.onSet(grain, name, hold);
            }
        }
    }

    private void onRemoved(Line line, int hash, byte[] name) {
        int grain = KeyGroups.of(hash);
        justDue.remove(hash, name);
        agendaOf(line).onRemoved(grain, name);
        if (line == Line.PROCESSING_TIME && afterInput != null) {
            afterInput.onRemoved(grain, name);
        }
    }

    /**
     * Whether a fired timer's cell must be deleted at once, and alone. A deletion of the whole row would take an earlier timer too, and a
     * queue that has yet to read as far as this one would find it again.
     */
    private boolean mayHaveThrough(int grain, byte[] name) {
        byte[] bound = CellNames.after(name);
        return prompt.mayHaveBefore(grain, bound) || (afterInput != null && afterInput.mayHaveBefore(grain, bound));
    }

    private boolean mayBeDueAnywhere(DueTimes times) {
        return prompt.earliestMillis() <= times.readMillis() || earliestAfterInput() <= times.inputMillis();
    }

    private boolean mayBeDueBeside(int eventHash, DueTimes times) {
        return eventHash != NO_EVENT
                && prompt.earliestMillis() <= times.nowMillis()
                && prompt.earliestMillisBeside(eventHash) <= times.nowMillis();
    }

    /** The earlier of the two queues' first timers. Empty while either is loading one that may be due. */
    private Optional<KeyedTimer> firstDueAnywhere(DueTimes times) {
        Optional<KeyedTimer> first = prompt.firstDue(times.readMillis());
        Optional<KeyedTimer> other = afterInput == null ? Optional.empty() : afterInput.firstDue(times.inputMillis());
        if (first.isEmpty()) {
            return prompt.earliestMillis() <= times.readMillis() ? first : other;
        }
        if (other.isEmpty()) {
            return earliestAfterInput() <= times.inputMillis() ? other : first;
        }
        return IN_TURN.compare(first.get(), other.get()) < 0 ? first : other;
    }

    private long earliestInProcessingTime() {
        return Math.min(prompt.earliestMillis(), earliestAfterInput());
    }

    private static boolean mayHaveUpTo(TimerQueue queue, KeyHandle key, long millis) {
        return queue.earliestMillis() <= millis
                && queue.mayHaveBefore(key, KeyedTimer.boundAfter(Timer.Domain.PROCESSING_TIME, millis));
    }

    private static void lookAhead(TimerQueue queue, long limitMillis, Predicate<KeyedTimer> taker) {
        if (queue.earliestMillis() <= limitMillis) {
            queue.lookAhead(limitMillis, taker);
        }
    }

    private boolean mayHaveEventTimeDue(KeyHandle key, long watermark) {
        return isPending(watermark)
                && eventTime.mayHaveBefore(key, KeyedTimer.boundAfter(Timer.Domain.EVENT_TIME, watermark));
    }

    private boolean isTurnDue() {
        return turns.earliestMillis() != Long.MAX_VALUE && turns.earliestMillis() <= turnLimitMillis();
    }

    private long turnLimitMillis() {
        return Math.min(order.dueLimitMillis(), frozenTurnMillis);
    }

    boolean mayHoldRecordsOf(KeyHandle key) {
        return turns.earliestMillis() != Long.MAX_VALUE
                && turns.mayHaveBefore(key, CellNames.endOfState(KeyedTimer.startOf(Line.TURNS)));
    }

    private TimerQueue agendaOf(Line line) {
        return switch (line) {
            case EVENT_TIME -> eventTime;
            case PROCESSING_TIME -> prompt;
            case TURNS -> turns;
        };
    }

    private boolean isPending(long watermark) {
        return join == null && eventTime.earliestMillis() <= watermark;
    }
}
