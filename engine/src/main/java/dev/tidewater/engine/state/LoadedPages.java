package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.CellNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one load brought that the cache lacked. Whoever waited reads from here when the cache has not kept it, so a call
 * makes progress however small memory is. It is right until the key is next written.
 */
public final class LoadedPages {
    public static final LoadedPages NONE = new LoadedPages(List.of());

    private final List<CachedPage> pages;

    /** @param pages in order */
    LoadedPages(List<CachedPage> pages) {
        this.pages = pages;
    }

    public long bytes() {
        long bytes = 0;
        for (CachedPage page : pages) {
            bytes += page.footprint();
        }
        return bytes;
    }

    @Nullable
    CachedPage covering(byte[] name) {
        int low = 0;
        int high = pages.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            CachedPage page = pages.get(middle);
            if (CellNames.compare(name, page.from) < 0) {
                high = middle - 1;
            } else if (CellNames.compare(name, page.until) >= 0) {
                low = middle + 1;
            } else {
                return page;
            }
        }
        return null;
    }
}
