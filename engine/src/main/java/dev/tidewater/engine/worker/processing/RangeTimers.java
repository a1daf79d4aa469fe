package dev.tidewater.engine.worker.processing;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.keyspace.Grains;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.state.WriteSet;
import dev.tidewater.engine.time.Agenda;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.call.TimerChanges;
import dev.tidewater.engine.worker.committing.ChangedCells;
import dev.tidewater.engine.worker.committing.CommitDraft;
import java.util.List;
import java.util.Optional;

/** One epoch's timers: writes their cells, and says which is to fire next. */
final class RangeTimers {
    private static final byte[] EMPTY = {};

    /** After this many of a grain's timers have fired, their deletions are replaced by one. */
    private static final int FIRINGS_PER_RANGE_DELETION = 64;

    private final RangeCache cache;
    private final ChangedCells changes;
    private final CommitDraft draft;
    private final Agenda eventTime;
    private final Agenda processingTime;
    private final WriteSet writes = new WriteSet();
    private final int[][] firings = new int[Timer.Domain.values().length][Grains.COUNT];

    RangeTimers(Workshop workshop, Slice slice, RangeCache cache, ChangedCells changes) {
        this.cache = cache;
        this.changes = changes;
        this.draft = workshop.draft();
        this.eventTime = new Agenda(cache, slice, Timer.Domain.EVENT_TIME, workshop.wake());
        this.processingTime = new Agenda(cache, slice, Timer.Domain.PROCESSING_TIME, workshop.wake());
    }

    /** While this is so, no event may be applied. */
    boolean mayBeDue(long watermark, long nowMillis) {
        return isPending(watermark) || processingTime.earliestMillis() <= nowMillis;
    }

    /** Empty if it has turned out that none is due, or if that is not known until a load has ended. */
    Optional<KeyedTimer> firstDue(long watermark, long nowMillis) {
        Optional<KeyedTimer> due = eventTime.firstDue(watermark);
        return isPending(watermark) ? due : processingTime.firstDue(nowMillis);
    }

    /** The highest time, up to the watermark, through which every timer has fired. */
    long firedThrough(long watermark) {
        return isPending(watermark) ? Math.max(eventTime.earliestMillis(), WatermarkRule.NONE + 1) - 1 : watermark;
    }

    /** Whether one of a key's timers may fire before an event that has this watermark and time. */
    boolean mayHaveDue(CachedKey key, long watermark, long nowMillis) {
        return mayHaveEventTimeDue(key, watermark)
                || (processingTime.earliestMillis() <= nowMillis
                        && processingTime.mayHaveBefore(
                                key, KeyedTimer.boundAfter(Timer.Domain.PROCESSING_TIME, nowMillis)));
    }

    /** Whether a timer is sure to be the next thing that runs on its key. One in processing time must be due. */
    boolean isNextOf(CachedKey key, KeyedTimer timer, long watermark) {
        Timer.Domain domain = timer.timer().domain();
        boolean itsDomainIsNext = domain == Timer.Domain.EVENT_TIME
                ? timer.timer().atMillis() <= watermark
                : !mayHaveEventTimeDue(key, watermark);
        return itsDomainIsNext && !agendaOf(domain).mayHaveBefore(key, timer.name());
    }

    List<KeyedTimer> upcoming(Timer.Domain domain, long limitMillis, int most) {
        Agenda agenda = agendaOf(domain);
        return agenda.earliestMillis() > limitMillis ? List.of() : agenda.upcoming(limitMillis, most);
    }

    void write(CachedKey key, TimerChanges ofOneCall) {
        if (!ofOneCall.isEmpty()) {
            ofOneCall.forEach((timer, set) -> write(key, timer, set));
        }
    }

    /** Deletes the timer that was first. Without range deletions, each new owner would read past all that ever fired. */
    void onFired(CachedKey key, Timer timer) {
        write(key, timer, false);
        int grain = Grains.of(key.hash());
        if (++firings[timer.domain().ordinal()][grain] % FIRINGS_PER_RANGE_DELETION == 0) {
            writes.clear();
            writes.deleteRange(
                    CellNames.after(KeyedTimer.startOf(timer.domain())),
                    CellNames.after(new KeyedTimer(key.bytes(), timer).name()));
            addWrites(grain);
        }
    }

    private void addWrites(int grain) {
        CachedKey holder = cache.key(Grains.keyOf(grain));
        holder.mark(draft.number(), changes.add(holder, writes), holder.upsertPosition(draft.number()));
    }

    private void write(CachedKey key, Timer timer, boolean set) {
        byte[] name = new KeyedTimer(key.bytes(), timer).name();
        int grain = Grains.of(key.hash());
        writes.clear();
        writes.put(name, set ? EMPTY : null);
        addWrites(grain);
        Agenda agenda = agendaOf(timer.domain());
        if (set) {
            agenda.onSet(grain, name);
        } else {
            agenda.onRemoved(grain, name);
        }
    }

    private boolean mayHaveEventTimeDue(CachedKey key, long watermark) {
        return isPending(watermark)
                && eventTime.mayHaveBefore(key, KeyedTimer.boundAfter(Timer.Domain.EVENT_TIME, watermark));
    }

    private Agenda agendaOf(Timer.Domain domain) {
        return domain == Timer.Domain.EVENT_TIME ? eventTime : processingTime;
    }

    private boolean isPending(long watermark) {
        return eventTime.earliestMillis() <= watermark;
    }
}
