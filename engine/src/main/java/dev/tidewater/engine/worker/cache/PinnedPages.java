package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.List;

/** The pages that a call has read and may read again when it is repeated. They stay in the cache until released. */
public final class PinnedPages {
    /** A call that streams through a large key must not keep all of it. */
    private static final int MAX_BYTES = 256 << 10;

    private final List<CachedPage> pages = new ArrayList<>(4);
    private long maxBytes = MAX_BYTES;
    private long bytes;

    /** For a call that cannot be parked. It starts again after each miss, so it ends only if all that it read stays. */
    public void removeLimit() {
        maxBytes = Long.MAX_VALUE;
    }

    public long bytes() {
        return bytes;
    }

    public void add(CachedKey key, PageQuery query) {
        CachedPage page = key.answering(query);
        if (page != null) {
            add(page);
        }
    }

    public void release() {
        for (CachedPage page : pages) {
            page.pins--;
        }
        pages.clear();
        bytes = 0;
        maxBytes = MAX_BYTES;
    }

    void add(CachedPage page) {
        if (bytes < maxBytes && !(page.pins > 0 && isRecent(page))) {
            page.pins++;
            pages.add(page);
            bytes += page.footprint();
        }
    }

    /** Pinning a page twice only overstates the bytes, so the search can be short. */
    private boolean isRecent(CachedPage page) {
        for (int i = pages.size() - 1; i >= Math.max(0, pages.size() - 16); i--) {
            if (pages.get(i) == page) {
                return true;
            }
        }
        return false;
    }
}
