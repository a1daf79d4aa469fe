package dev.tidewater.engine.run;

import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decoded blocks up to a number of bytes, dropping the least recently used. Runs never change and names are never used
 * again, so nothing here goes stale. Thread-safe.
 */
final class BlockCache {
    /** What an entry's objects take besides their arrays' content. */
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    /** Names a block. The type is part of it, so that a malformed run cannot pass one kind of block off as another. */
    record Place<T>(String run, long position, Class<T> type) {
        @Override
        public int hashCode() {
            return run.hashCode() * 31 + Long.hashCode(position);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Place<?> that
                    && position == that.position
                    && type == that.type
                    && run.equals(that.run);
        }
    }

    interface Loader<T> {
        T load() throws IOException;
    }

    private record Entry(Object value, long bytes) {}

    private final long limitBytes;
    private final Map<Place<?>, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Place<?>, Flight> flights = new HashMap<>();
    private long heldBytes;

    BlockCache(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** The cached value, or the loader's, which should {@link #put} it. Callers that miss together share one load. */
    <T> T get(Place<T> place, Loader<T> loader) throws IOException {
        Flight flight;
        synchronized (this) {
            Entry entry = entries.get(place);
            if (entry != null) {
                return place.type().cast(entry.value());
            }
            flight = flights.computeIfAbsent(place, _ -> new Flight());
        }
        try {
            return place.type().cast(flight.outcome(loader));
        } finally {
            synchronized (this) {
                flights.remove(place, flight);
            }
        }
    }

    synchronized <T> Optional<T> peek(Place<T> place) {
        return Optional.ofNullable(entries.get(place)).map(entry -> place.type().cast(entry.value()));
    }

    synchronized <T> void put(Place<T> place, T value, long bytes) {
        Entry entry = new Entry(value, bytes + ENTRY_OVERHEAD_BYTES);
        if (entry.bytes() > limitBytes || entries.putIfAbsent(place, entry) != null) {
            return;
        }
        heldBytes += entry.bytes();
        for (Iterator<Entry> oldest = entries.values().iterator(); heldBytes > limitBytes; oldest.remove()) {
            heldBytes -= oldest.next().bytes();
        }
    }

    /** The first caller loads while the others wait for its lock. They share a failure too, rather than queue to retry. */
    private static final class Flight {
        private @Nullable Object value;
        private @Nullable IOException failure;

        synchronized Object outcome(Loader<?> loader) throws IOException {
            if (failure != null) {
                throw new IOException(failure.getMessage(), failure);
            }
            if (value == null) {
                try {
                    value = loader.load();
                } catch (IOException e) {
                    failure = e;
                    throw e;
                }
            }
            return value;
        }
    }
}
