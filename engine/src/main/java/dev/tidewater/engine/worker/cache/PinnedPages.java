package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Pins;
import java.util.ArrayList;
import java.util.List;

/** Pins whole pages. */
final class PinnedPages implements Pins {
    /** A call that streams through a large key must not keep all of it. */
    private static final int MAX_BYTES = 256 << 10;

    private final List<CachedPage> pages = new ArrayList<>(4);
    private long maxBytes = MAX_BYTES;
    private long bytes;

    @Override
    public void removeLimit() {
        maxBytes = Long.MAX_VALUE;
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public void add(KeyHandle key, PageQuery query) {
        CachedPage page = ((CachedKey) key).answering(query);
        if (page != null) {
            add(page);
        }
    }

    @Override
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
