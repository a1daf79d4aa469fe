package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.keyspace.Range;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * What each worker held when its last term ended, by the worker's id. It says which part of a shared file a restarted worker's disk has.
 * It is not restated, so a controller knows it only of the terms that it saw end. That makes it a hint, and no plan is wrong without it.
 */
public final class LastRanges {
    /** Ids may never come back. This is several times the largest fleet. */
    private static final int MAX_WORKERS = 4096;

    /** @param order is lower for a term that ended earlier */
    public record OfWorker(long order, List<Range> ranges) {}

    private final SequencedMap<String, OfWorker> byId = new LinkedHashMap<>();
    private long termsEnded;

    public Optional<OfWorker> of(String id) {
        return Optional.ofNullable(byId.get(id));
    }

    /** A term that held nothing has left the disk as it was. */
    void onTermEnded(String id, List<Range> ranges) {
        if (!ranges.isEmpty()) {
            byId.putLast(id, new OfWorker(termsEnded++, ranges));
        }
        if (byId.size() > MAX_WORKERS) {
            byId.pollFirstEntry();
        }
    }
}
