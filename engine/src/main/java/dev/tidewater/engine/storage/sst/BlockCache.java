package dev.tidewater.engine.storage.sst;

import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decoded blocks up to a number of bytes, dropping the oldest that has not been used since it was last passed over. Runs
 * never change and names are never used again, so nothing here goes stale.
 *
 * <p>It is thread-safe without a common lock. Threads of low priority use it too, and on a full machine one that was preempted
 * while it held such a lock kept every read waiting.
 */
final class BlockCache {
    /** What an entry's objects take besides their arrays' content. */
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    private static final int REFUSALS_PER_ADMISSION = 256;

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

    private static final class Entry {
        final Place<?> place;
        final Object value;
        final long bytes;
        volatile boolean used;

        Entry(Place<?> place, Object value, long bytes) {
            this.place = place;
            this.value = value;
            this.bytes = bytes;
        }
    }

    private final long limitBytes;
    private final LongSupplier spareBytes;
    private final Map<Place<?>, Entry> entries = new ConcurrentHashMap<>();
    private final Queue<Entry> oldestFirst = new ConcurrentLinkedQueue<>();
    private final Map<Place<?>, Flight> flights = new ConcurrentHashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();

    BlockCache(long limitBytes) {
        this(limitBytes, () -> 0);
    }

    /** @param spareBytes how far it may go beyond its limit while it finds its entries in use */
    BlockCache(long limitBytes, LongSupplier spareBytes) {
        this.spareBytes = spareBytes;
        this.limitBytes = limitBytes;
    }

    /** The cached value, or the loader's, which should {@link #put} it. Callers that miss together share one load. */
    <T> T get(Place<T> place, Loader<T> loader) throws IOException {
        Optional<T> cached = peek(place);
        if (cached.isPresent()) {
            return cached.get();
        }
        Flight flight = flights.computeIfAbsent(place, _ -> new Flight());
        try {
            // An earlier flight may have ended since the first look.
            return place.type().cast(flight.outcome(() -> {
                Optional<T> landed = peek(place);
                return landed.isPresent() ? landed.get() : loader.load();
            }));
        } finally {
            flights.remove(place, flight);
        }
    }

    <T> Optional<T> peek(Place<T> place) {
        Entry entry = entries.get(place);
        if (entry == null) {
            return Optional.empty();
        }
        if (!entry.used) {
            entry.used = true;
        }
        return Optional.of(place.type().cast(entry.value));
    }

    <T> void put(Place<T> place, T value, long bytes) {
        Entry entry = new Entry(place, value, bytes + ENTRY_OVERHEAD_BYTES);
        if (entry.bytes > limitBytes || entries.putIfAbsent(place, entry) != null) {
            return;
        }
        heldBytes.addAndGet(entry.bytes);
        evictDownToTheLimit();
        oldestFirst.add(entry);
    }

    private void evictDownToTheLimit() {
        // Readers could otherwise mark entries as fast as they are passed over.
        int chances = entries.size();
        while (heldBytes.get() > limitBytes) {
            Entry oldest = oldestFirst.poll();
            if (oldest == null) {
                return;
            }
            if (oldest.used && chances-- > 0) {
                oldest.used = false;
                oldestFirst.add(oldest);
                if (heldBytes.get() <= limitBytes + spareBytes.getAsLong()) {
                    return;
                }
            } else {
                remove(oldest);
            }
        }
    }

    /**
     * For an entry that is dear to make, and pays only after many uses. A full cache takes few of those, or they would push each other out unused.
     * It does take some, or entries that nobody asks for any more would keep their room for good.
     */
    boolean admits(long bytes) {
        long needed = bytes + ENTRY_OVERHEAD_BYTES;
        return needed <= freeBytes()
                || (needed <= limitBytes && refusals.incrementAndGet() % REFUSALS_PER_ADMISSION == 0);
    }

    long freeBytes() {
        return limitBytes - heldBytes.get();
    }

    /** Takes as long as there are entries. */
    void removeAllOf(String run) {
        for (Iterator<Entry> all = oldestFirst.iterator(); all.hasNext(); ) {
            Entry entry = all.next();
            if (entry.place.run().equals(run)) {
                all.remove();
                remove(entry);
            }
        }
    }

    private void remove(Entry entry) {
        if (entries.remove(entry.place, entry)) {
            heldBytes.addAndGet(-entry.bytes);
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
