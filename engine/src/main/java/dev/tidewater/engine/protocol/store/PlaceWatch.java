package dev.tidewater.engine.protocol.store;

import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.StoreChallenge;
import dev.tidewater.engine.protocol.StoreMarker;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Notices that the store has been exchanged under a running node. A fresh copy has every object that the node knows to look for, but
 * it lies in another place, or its objects were written at another time. Thread-safe.
 */
final class PlaceWatch {
    /** Where one of the job's markers was found, and when it had been written there. */
    record Sighting(StoreMarker marker, String place, long writtenMillis) {}

    /** @param had the markers and challenges that the other store had when it was first seen */
    private record Exchange(Sighting first, Set<String> had) {}

    private final ObjectStore store;
    private final AtomicLong exchanges = new AtomicLong();
    private volatile Optional<Sighting> known = Optional.empty();
    private volatile Optional<Exchange> unproven = Optional.empty();

    PlaceWatch(ObjectStore store) {
        this.store = store;
    }

    /** Empty if the store lacks the marker. */
    Optional<Sighting> lookFor(StoreMarker marker) throws IOException {
        OptionalLong written = store.writtenMillis(marker.name());
        return written.isPresent()
                ? Optional.of(new Sighting(marker, store.place(), written.getAsLong()))
                : Optional.empty();
    }

    /** For a worker: whether this is the store that it had, or another to which a leader has written since the worker first saw it. */
    boolean accepts(Sighting now) throws IOException {
        if (isKnown(now) || isProven(now)) {
            known = Optional.of(now);
            unproven = Optional.empty();
            return true;
        }
        return false;
    }

    /** For a leader, which has nobody to wait for: takes any store, and counts it if it is another. */
    void follow(Sighting now) throws IOException {
        if (!isKnown(now)) {
            exchanges.incrementAndGet();
        }
        known = Optional.of(now);
    }

    long exchanges() {
        return exchanges.get();
    }

    private boolean isKnown(Sighting now) throws IOException {
        Optional<Sighting> before = known;
        return before.isEmpty() || isSameStore(before.get(), now);
    }

    private boolean isProven(Sighting now) throws IOException {
        Set<String> has = new HashSet<>(store.list(now.marker().prefix()));
        has.addAll(store.list(StoreChallenge.prefixOf(now.marker())));
        Optional<Exchange> seen = unproven;
        if (seen.isPresent() && isSameStore(seen.get().first(), now)) {
            return !seen.get().had().containsAll(has);
        }
        unproven = Optional.of(new Exchange(now, has));
        return false;
    }

    private boolean isSameStore(Sighting before, Sighting now) throws IOException {
        if (!before.place().equals(now.place())) {
            return false;
        }
        // An earlier marker that is gone says nothing, since the leader deletes them.
        return before.writtenMillis() == now.writtenMillis()
                || store.writtenMillis(before.marker().name()).orElse(before.writtenMillis()) == before.writtenMillis();
    }
}
