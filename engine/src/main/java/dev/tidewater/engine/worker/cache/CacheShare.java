package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.PageSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One range's part of the {@link CacheBudget}: the memory that it uses, where its misses go, and those of its keys that are open and may be flattened. */
final class CacheShare {
    /** See {@link RangeCache#loadAtOnce}. */
    interface Loader {
        @Nullable
        LoadedPages loadAtOnce(CachedKey key, PageQuery query, boolean mustCache);
    }

    /** For a key that is in no cache. */
    static final CacheShare NONE = new CacheShare(new CacheBudget(1), (_, _, _, _) -> {}, (_, _, _) -> null);

    static {
        NONE.close();
    }

    final CacheBudget memory;
    final PageSource source;
    final Loader loader;
    final Deque<CachedKey> openKeys = new ArrayDeque<>();
    /** Keeps the compiler from dropping reads that only warm the processor's cache. */
    int touched;

    private long usedBytes;
    private boolean closed;

    CacheShare(CacheBudget memory, PageSource source, Loader loader) {
        this.loader = loader;
        this.source = source;
        this.memory = memory;
    }

    long usedBytes() {
        return usedBytes;
    }

    void account(long bytes) {
        if (!closed) {
            usedBytes += bytes;
            memory.account(bytes);
        }
    }

    void onOpened(CachedKey key) {
        if (!closed) {
            openKeys.add(key);
        }
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        account(-usedBytes);
        openKeys.clear();
        closed = true;
    }
}
