package dev.tidewater.engine.worker.processing;

import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.input.InputBatch;
import dev.tidewater.engine.input.InputQueue;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.port.Rare;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.state.CachedKey;
import dev.tidewater.engine.state.RangeCache;
import dev.tidewater.engine.worker.call.JobCall;
import dev.tidewater.engine.worker.call.Outcome;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rehearses the events that are queued behind one that has missed, so that their misses are loaded together rather than
 * one by one. A rehearsal has no effect but the loads.
 */
final class LookAhead {
    private static final int MOST_EVENTS = 8192;
    private static final int MOST_LOADS = 512;

    private final Workshop workshop;
    private final JobCall<?, ?> call;
    private final Loop loop;
    private final InputQueue input;
    private final RangeCache cache;
    private boolean stopped;

    LookAhead(Workshop workshop, JobCall<?, ?> call, InputQueue input, RangeCache cache) {
        this.workshop = workshop;
        this.call = call;
        this.loop = workshop.facilities().ports().loop();
        this.input = input;
        this.cache = cache;
    }

    /** Returns whether it stopped for want of time. */
    boolean run(long deadlineNanos) {
        if (hasRoom()) {
            input.lookAhead(MOST_EVENTS, (batch, index) -> {
                if (batch.records().keyLengths()[index] > 0) {
                    rehearse(batch, index, List.of());
                }
                return hasRoom() && loop.nanos() <= deadlineNanos;
            });
        }
        return loop.nanos() > deadlineNanos;
    }

    void stop() {
        stopped = true;
    }

    static CachedKey keyOf(RangeCache cache, InputBatch batch, int index) {
        Records records = batch.records();
        return cache.key(
                batch.hashes()[index], records.data(), records.keyStarts()[index], records.keyLengths()[index]);
    }

    private boolean hasRoom() {
        return cache.loadsInFlight() < MOST_LOADS && cache.hasRoomAhead();
    }

    /** Runs an event again after each load, until it has no more misses. */
    private void rehearse(InputBatch batch, int index, List<PageQuery> missesSoFar) {
        if (stopped || batch.records().offsets()[index] < input.position()) {
            return;
        }
        long offset = batch.records().offsets()[index];
        if (!workshop.skips().isEmpty()
                && workshop.skips()
                        .find(workshop.stages().siteOf(input.range().partition(), offset))
                        .isPresent()) {
            return;
        }
        CachedKey key = keyOf(cache, batch, index);
        if (key.isLoading()) {
            // Its own miss may be another, and one that is left until its turn costs the range a round trip.
            cache.whenLoaded(key, () -> rehearse(batch, index, missesSoFar));
            return;
        }
        workshop.running().enter(input.range().partition(), offset);
        if (!(workshop.running().leave(call.rehearse(key, batch.records(), index, input.watermark()))
                instanceof Outcome.Missed(PageQuery miss))) {
            if (!missesSoFar.isEmpty()) {
                workshop.habits().learn(missesSoFar);
            } else if (batch.records().offsets()[index] > input.position()) {
                workshop.facilities().ports().witness().saw(Rare.READY_EVENT_WAITED_ITS_TURN);
            }
            return;
        }
        workshop.facilities().tally().misses++;
        List<PageQuery> followers = workshop.habits().followersOf(miss);
        // An event that has had a guess is not watched: it may not need all that it got.
        List<PageQuery> misses = followers.isEmpty()
                ? Stream.concat(missesSoFar.stream(), Stream.of(miss)).toList()
                : List.of();
        cache.loadForEvent(
                batch.records().offsets()[index], key, miss, followers, () -> rehearse(batch, index, misses));
    }
}
