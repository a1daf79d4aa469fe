package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.ProposedWatermark;
import dev.tidewater.engine.time.TimeOfDay;
import dev.tidewater.engine.time.TimerHold;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.join.JoinState;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/** The timers that one call set and cancelled, kept apart until it has returned. */
public final class TimerChanges implements Timers {
    private static final int OVERHEAD_BYTES = 32;

    /** A hold makes other timers wait too, and for nothing if the job did not count its timer from the time of day. */
    private static final long LONGEST_HOLD_MILLIS = Duration.ofHours(1).toMillis();

    private static final long NOT_TOLD = Long.MIN_VALUE;

    /** To settle a watermark may take a call of the job's function, which must not come in the middle of another. */
    private static final class Unwinding extends Error {
        private static final long serialVersionUID = 1L;

        Unwinding() {
            super("the engine will make this call again once it has worked out the watermark", null, false, false);
        }
    }

    private final Stage<?, ?> stage;
    private final boolean hasEventTime;
    private final TimeOfDay clock;
    private final Runnable checkThread;

    /** Whether each is to be set. */
    private final Map<Timer, Boolean> changes = new LinkedHashMap<>();

    /** Those in processing time that were due when they were set. */
    private final Set<Timer> dueWhenSet = new HashSet<>();

    private Watermark watermark = Watermark.NONE;
    private long leastNowMillis;

    /** Whether any call has asked for the watermark itself. Later ones are likely to, so it is settled before they begin. */
    private boolean readsWatermark;

    private boolean unwinding;

    /** The latest time that the call was told. Its worker may stall before it sets a timer, which was not meant to be due at once. */
    private long knownMillis = NOT_TOLD;

    /** The most doubtful time that the call was told, and how much later it may really have been. */
    private long toldMillis;

    private long doubtMillis;

    TimerChanges(Stage<?, ?> stage, boolean hasEventTime, TimeOfDay clock, Runnable checkThread) {
        this.checkThread = checkThread;
        this.stage = stage;
        this.hasEventTime = hasEventTime;
        this.clock = clock;
    }

    void begin(Watermark newWatermark, long newLeastNowMillis) {
        if (readsWatermark || unwinding) {
            unwinding = false;
            var _ = newWatermark.millis();
        }
        leastNowMillis = newLeastNowMillis;
        watermark = newWatermark;
        doubtMillis = 0;
        knownMillis = NOT_TOLD;
        if (!changes.isEmpty()) {
            changes.clear();
            dueWhenSet.clear();
        }
    }

    /** Whether the call has asked what the watermark could not yet tell, and must be made again. */
    boolean isUnwinding() {
        return unwinding;
    }

    void throwIfUnwinding() {
        if (unwinding) {
            throw new Unwinding();
        }
    }

    /** Lets go of the records that the watermark keeps. */
    void clear() {
        watermark = Watermark.NONE;
    }

    public boolean isEmpty() {
        return changes.isEmpty();
    }

    public void forEach(BiConsumer<Timer, Boolean> action) {
        changes.forEach(action);
    }

    /** The end of time if there is none. */
    long firstSetInEventTime() {
        long first = Long.MAX_VALUE;
        if (!changes.isEmpty()) {
            for (Map.Entry<Timer, Boolean> change : changes.entrySet()) {
                if (change.getValue() && change.getKey().domain() == Timer.Domain.EVENT_TIME) {
                    first = Math.min(first, change.getKey().atMillis());
                }
            }
        }
        return first;
    }

    /** The call may take effect much later, so only it can tell. */
    public boolean wasDueWhenSet(Timer timer) {
        return !dueWhenSet.isEmpty() && dueWhenSet.contains(timer);
    }

    /** What keeps a timer from firing early if it was counted from a clock that is behind. A sweep checks the time for itself. */
    public Optional<TimerHold> holdOf(Timer timer) {
        if (doubtMillis == 0
                || timer.domain() != Timer.Domain.PROCESSING_TIME
                || timer.atMillis() <= toldMillis
                || timer.atMillis() > Long.MAX_VALUE - doubtMillis
                || StoredExpiry.isSweep(timer)) {
            return Optional.empty();
        }
        return Optional.of(new TimerHold(toldMillis + doubtMillis, timer.atMillis() + doubtMillis));
    }

    /** Why the call must not take effect while the clocks are as they are. */
    Optional<String> objection() {
        if (doubtMillis <= LONGEST_HOLD_MILLIS || changes.keySet().stream().noneMatch(this::isHeldTooLong)) {
            return Optional.empty();
        }
        return Optional.of("it sets a timer by the time of day, but this worker's clock and the brokers' have been "
                + Duration.ofMillis(doubtMillis).toMinutes()
                + " minutes apart since it joined, so the timer might fire early."
                + " Set the clock that is wrong, and the range goes on by itself");
    }

    private boolean isHeldTooLong(Timer timer) {
        return changes.getOrDefault(timer, false)
                && holdOf(timer).isPresent()
                && timer.atMillis() - toldMillis > LONGEST_HOLD_MILLIS;
    }

    /** No less than their cells take. */
    long bytes(int keyLength) {
        if (changes.isEmpty()) {
            return 0;
        }
        long bytes = 0;
        for (Timer timer : changes.keySet()) {
            bytes += OVERHEAD_BYTES + keyLength + 3L * timer.tag().length();
        }
        return bytes;
    }

    @Override
    public long watermarkMillis() {
        readsWatermark = true;
        unwinding |= !watermark.isSettled();
        throwIfUnwinding();
        return ProposedWatermark.orNone(watermark.millis());
    }

    @Override
    public boolean isLate(long millis) {
        return hasReached(watermark, millis);
    }

    /** If that is not known yet, the caller must settle this watermark before it makes the call again. */
    boolean hasReached(Watermark asked, long millis) {
        unwinding |= !asked.knowsWhetherItHasReached(millis);
        throwIfUnwinding();
        return asked.hasReached(millis);
    }

    @Override
    public long nowMillis() {
        long nowMillis = Math.max(clock.nowMillis(), leastNowMillis);
        knownMillis = Math.max(knownMillis, nowMillis);
        if (clock.doubtMillis() > doubtMillis) {
            toldMillis = nowMillis;
            doubtMillis = clock.doubtMillis();
        }
        return nowMillis;
    }

    @Override
    public long latestNowMillis() {
        return Math.max(clock.latestMillis(), leastNowMillis);
    }

    @Override
    public void set(Timer timer) {
        changes.put(usable(timer), true);
        if (stage.hasJobsTimers()
                && KeyedTimer.Line.of(timer) == KeyedTimer.Line.PROCESSING_TIME
                && timer.atMillis() <= Math.max(clock.nowMillis(), leastNowMillis)
                && (knownMillis == NOT_TOLD || timer.atMillis() <= knownMillis)) {
            dueWhenSet.add(timer);
        }
    }

    @Override
    public void cancel(Timer timer) {
        changes.put(usable(timer), false);
    }

    private Timer usable(Timer timer) {
        checkThread.run();
        if (stage.onTimer() == null
                && !JoinState.isKeptBy(stage)
                && KeyedTimer.Line.of(timer) != KeyedTimer.Line.TURNS) {
            throw new IllegalStateException("stage " + stage.name() + " uses a timer but has no onTimer(...)");
        }
        if (timer.domain() == Timer.Domain.EVENT_TIME && !hasEventTime) {
            throw new IllegalStateException("stage " + stage.name() + " uses an event-time timer, which would never"
                    + " fire; give eventTime(...) to each stage that reads a Kafka topic on the way to it");
        }
        return timer;
    }
}
