package dev.tidewater.engine.worker.processing;

import dev.tidewater.api.Timer;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.input.InputQueue;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.protocol.Tally;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.time.KeyedTimer;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Does for timers what {@link LookAhead} does for events. When a timer misses, a round of the next ones is rehearsed, and the
 * pages that they read are kept until the round has fired. A round is as long as those pages fit in memory.
 */
final class TimerLookAhead {
    private static final int MOST_TIMERS = 512;

    private static final class Round {
        final KeyedTimer last;
        int rehearsed;
        long bytes;

        Round(KeyedTimer last) {
            this.last = last;
        }

        boolean includes(KeyedTimer timer) {
            return timer.timer().domain() == last.timer().domain() && CellNames.compare(timer.name(), last.name()) <= 0;
        }
    }

    private final Workshop workshop;
    private final Loop loop;
    private final Tally tally;
    private final JobCall<?, ?> call;
    private final InputQueue input;
    private final RangeCache cache;
    private final RangeTimers timers;
    private @Nullable Round round;
    private long usualBytesPerTimer = 512;

    TimerLookAhead(Workshop workshop, JobCall<?, ?> call, InputQueue input, RangeCache cache, RangeTimers timers) {
        this.workshop = workshop;
        this.loop = workshop.facilities().ports().loop();
        this.tally = workshop.facilities().tally();
        this.call = call;
        this.input = input;
        this.cache = cache;
        this.timers = timers;
    }

    void onMissed(KeyedTimer missed) {
        if (round != null && round.includes(missed)) {
            return;
        }
        endRound();
        Timer.Domain domain = missed.timer().domain();
        long limitMillis = domain == Timer.Domain.EVENT_TIME ? input.readWatermark() : loop.wallMillis();
        int most = Math.clamp(cache.kept().limitBytes() / usualBytesPerTimer, 1, MOST_TIMERS);
        List<KeyedTimer> next = timers.upcoming(domain, limitMillis, most);
        if (!next.isEmpty()) {
            Round begun = new Round(next.getLast());
            round = begun;
            next.forEach(timer -> rehearse(begun, timer));
        }
    }

    /** Lets go of the pages of a round that has fired, in case no further miss does. */
    void tick() {
        if (round != null && timers.hasFired(round.last.timer())) {
            endRound();
        }
    }

    void endRound() {
        if (round != null && round.rehearsed > 0) {
            usualBytesPerTimer = (usualBytesPerTimer + round.bytes / round.rehearsed) / 2 + 1;
        }
        round = null;
        cache.kept().release();
    }

    /** Runs a timer again after each load, until it has no more misses. */
    private void rehearse(Round its, KeyedTimer due) {
        if (its != round) {
            return;
        }
        if (!workshop.skips().isEmpty()
                && workshop.skips()
                        .find(workshop.stages().siteOf(input.range().partition(), due))
                        .isPresent()) {
            return;
        }
        CachedKey key = cache.key(due.key());
        Timer timer = due.timer();
        long watermark = timer.domain() == Timer.Domain.EVENT_TIME
                ? Math.max(input.watermark(), timer.atMillis())
                : input.watermark();
        if (key.isLoading()) {
            cache.whenLoaded(key, () -> rehearse(its, due));
            return;
        }
        workshop.running().enter(input.range().partition(), due);
        if (workshop.running().leave(call.rehearse(key, timer, watermark)) instanceof Outcome.Missed(PageQuery miss)) {
            tally.misses++;
            cache.load(key, miss, () -> rehearse(its, due));
        } else {
            its.rehearsed++;
            its.bytes += cache.kept().add(call.access());
        }
    }
}
