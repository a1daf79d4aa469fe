package dev.tidewater.engine.worker.processing;

import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.input.InputQueue;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.vitals.Pulse;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One range's wait for a page that its next event or timer has missed. The wait is spent on finding the misses behind it. */
final class Stall {
    /** Rehearsing doubles an event's cost. It pays at once if misses are this close together, and else only in a long wait. */
    private static final int DENSE_MISS_EVENTS = 32;

    private static final long LONG_WAIT_NANOS = Duration.ofMillis(1).toNanos();

    private final Workshop workshop;
    private final Loop loop;
    private final InputQueue input;
    private final RangeCache cache;
    private final LookAhead events;
    private final @Nullable TimerLookAhead timers;

    private boolean waiting;
    private long lookAheadAtNanos;
    private long eventsSinceMiss;
    private long loadsAtMiss = -1;

    Stall(Workshop workshop, JobCall<?, ?> call, InputQueue input, RangeCache cache, @Nullable RangeTimers timers) {
        this.workshop = workshop;
        this.loop = workshop.facilities().ports().loop();
        this.input = input;
        this.cache = cache;
        this.events = new LookAhead(workshop, call, input, cache);
        this.timers = timers == null ? null : new TimerLookAhead(workshop, call, input, cache, timers);
    }

    boolean isWaiting() {
        return waiting;
    }

    void onEventApplied() {
        eventsSinceMiss++;
    }

    void onEventMissed(CachedKey key, PageQuery query) {
        begin();
        boolean dense = eventsSinceMiss < DENSE_MISS_EVENTS * (cache.loadsStarted() - loadsAtMiss);
        eventsSinceMiss = 0;
        loadsAtMiss = cache.loadsStarted();
        long missedNanos = loop.nanos();
        lookAheadAtNanos = missedNanos + (dense ? 0 : LONG_WAIT_NANOS);
        if (!dense) {
            loop.schedule(LONG_WAIT_NANOS, workshop.wake());
        }
        cache.loadForEvent(input.position(), key, query, workshop.habits().followersOf(query), () -> end(missedNanos));
    }

    void onTimerMissed(KeyedTimer due, CachedKey key, PageQuery query) {
        begin();
        long missedNanos = loop.nanos();
        cache.load(key, query, () -> end(missedNanos));
        Objects.requireNonNull(timers).onMissed(due);
    }

    /** Returns whether it stopped for want of time. */
    boolean lookAhead(long deadlineNanos) {
        return waiting && loop.nanos() >= lookAheadAtNanos && events.run(deadlineNanos);
    }

    void tick() {
        if (timers != null) {
            timers.tick();
        }
    }

    void stop() {
        events.stop();
        if (timers != null) {
            timers.endRound();
        }
    }

    private void begin() {
        waiting = true;
        workshop.facilities().tally().misses++;
    }

    private void end(long missedNanos) {
        waiting = false;
        workshop.pulse().waited(Pulse.Stage.MISS, loop.nanos() - missedNanos);
        workshop.wake().run();
    }
}
