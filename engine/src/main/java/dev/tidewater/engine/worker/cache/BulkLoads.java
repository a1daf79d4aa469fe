package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Brings a whole map in one load, for a key that keeps missing in it in a burst of events.
 *
 * <p>The pages stay beside the cache, and only until those calls have retired. Most of them are read once or never, so they would only
 * push out what is in use. A range whose bulk loads save few misses, because its maps are too large, soon makes hardly any.
 */
final class BulkLoads {
    /** What one miss costs, in the bytes that could be read and sent with the same work. */
    private static final int BYTES_PER_MISS = 8 << 10;

    /** A call often reads at more than one place. */
    private static final int BYTES_PER_CALL = 2 * BYTES_PER_MISS;

    private static final int MIN_CALLS = 5;
    private static final int MAX_LOAD_BYTES = 1 << 20;
    private static final int MAX_BYTES_AT_ONCE = 80 << 10;
    private static final int MAX_CREDIT_BYTES = 16 << 20;

    /** Lets a range that has given up try again now and then. */
    private static final int CREDIT_PER_REFUSAL = BYTES_PER_MISS / 16;

    private final CacheBudget memory;

    /** What its bulk loads have lately saved, less what they have cost. */
    private long creditBytes = MAX_CREDIT_BYTES;

    /** The key whose map was last loaded at once. Nothing says when its burst is over. */
    private @Nullable CachedKey latest;

    BulkLoads(CacheBudget memory) {
        this.memory = memory;
    }

    /** See {@link RangeCache#loadInBulk}. */
    boolean start(RangeCache cache, CachedKey key, PageQuery missed, int calls) {
        PageQuery query = calls < MIN_CALLS ? null : nextQuery(key, missed, (long) calls * BYTES_PER_CALL);
        if (query == null) {
            return false;
        }
        OfKey pages = Objects.requireNonNull(key.bulk);
        pages.isLoading = true;
        memory.bulkRoomBytes -= query.wantedBytes();
        cache.load(key, query, false, loaded -> {
            memory.bulkRoomBytes += query.wantedBytes();
            pages.add(LoadedPages.of(loaded));
        });
        return true;
    }

    /**
     * For a key that keeps missing while none of its calls waits. To wait, only to learn how many events follow, costs more than a short map does.
     *
     * @param loader gives null if it would have to wait, and so does this
     */
    @Nullable
    LoadedPages loadAtOnce(CachedKey key, PageQuery missed, Function<PageQuery, @Nullable LoadedPages> loader) {
        if (key != latest) {
            dropLatest();
            latest = key;
        }
        PageQuery query = nextQuery(key, missed, MAX_BYTES_AT_ONCE);
        LoadedPages loaded = query == null ? null : loader.apply(query);
        if (loaded != null) {
            Objects.requireNonNull(key.bulk).add(loaded);
        }
        return loaded;
    }

    void dropLatest() {
        if (latest != null && !latest.isRetained()) {
            latest.dropBulk();
        }
        latest = null;
    }

    /** Null if there is nothing to gain. Otherwise the key has a place for the pages. */
    private @Nullable PageQuery nextQuery(CachedKey key, PageQuery missed, long maxBytes) {
        boolean isOfValue = missed.aheadBytes() == 0 && !missed.backward();
        if (isOfValue || (key.bulk != null && key.bulk.isLoading)) {
            return null;
        }
        if (creditBytes <= 0) {
            creditBytes += CREDIT_PER_REFUSAL;
            return null;
        }
        OfKey pages = key.bulk == null ? new OfKey(key) : key.bulk;
        key.bulk = pages;
        return pages.nextGap(missed.from(), Math.min(maxBytes, memory.maxBulkBytes / 2));
    }

    /** How far a map has been brought or found in the cache, from its start. */
    private record Progress(byte[] name, long bytes) {}

    /**
     * One key's pages. They are right for every name that the cache lacks, since a write always leaves a page there. So they must be
     * dropped before a written page is evicted.
     */
    final class OfKey {
        private final CachedKey key;
        private final List<LoadedPages> loads = new ArrayList<>(1);
        private final Map<String, Progress> progressByState = new HashMap<>(2);
        private @Nullable CachedPage lastRead;
        private long bytes;
        private boolean isLoading;

        private OfKey(CachedKey key) {
            this.key = key;
        }

        /** A page to look up one name in, which the cache must lack. Its other cells may be out of date. */
        @Nullable
        CachedPage pageForCell(byte[] name) {
            return count(covering(name));
        }

        /** A page to scan, for a query that the cache cannot answer. */
        @Nullable
        CachedPage pageForScan(PageQuery query) {
            for (LoadedPages load : loads) {
                CachedPage page = count(load.answering(key, query));
                if (page != null) {
                    return new LoadedPages(memory.editor.cutGapFor(query, key, page)).answering(key, query);
                }
            }
            return null;
        }

        void drop() {
            memory.bulkRoomBytes += bytes;
            key.bulk = null;
        }

        /** Asks for the next of what memory lacks in the first so many bytes of a name's map. */
        private @Nullable PageQuery nextGap(byte[] name, long maxBytes) {
            String state = CellNames.stateOf(name, name.length);
            byte[] until = CellNames.endOfState(name);
            // The state's very first name is that of a value, which its key may hold in a newer form than any page.
            Progress done = progressByState.getOrDefault(
                    state, new Progress(CellNames.after(Arrays.copyOf(name, until.length)), 0));
            while (done.bytes() < maxBytes && memory.bulkRoomBytes > 0 && CellNames.compare(done.name(), until) < 0) {
                CachedPage cached = key.covering(done.name());
                CachedPage page = cached != null ? cached : covering(done.name());
                if (page == null) {
                    return new PageQuery(
                            key.key, done.name(), until, (int) Math.min(maxBytes - done.bytes(), MAX_LOAD_BYTES));
                }
                done = new Progress(page.until, done.bytes() + page.footprint());
                progressByState.put(state, done);
            }
            return null;
        }

        private void add(LoadedPages loaded) {
            long loadedBytes = loaded.bytes();
            isLoading = false;
            creditBytes -= loadedBytes;
            if (key.bulk == this) {
                loads.add(loaded);
                bytes += loadedBytes;
                memory.bulkRoomBytes -= loadedBytes;
            }
        }

        private @Nullable CachedPage covering(byte[] name) {
            for (LoadedPages load : loads) {
                CachedPage page = load.covering(name);
                if (page != null) {
                    return page;
                }
            }
            return null;
        }

        private @Nullable CachedPage count(@Nullable CachedPage page) {
            if (page != null && page != lastRead) {
                lastRead = page;
                creditBytes = Math.min(creditBytes + BYTES_PER_MISS, MAX_CREDIT_BYTES);
            }
            return page;
        }
    }
}
