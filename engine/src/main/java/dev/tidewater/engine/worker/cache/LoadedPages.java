package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.Loaded;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The pieces of pages that one load brought. */
final class LoadedPages implements Loaded {
    static final LoadedPages NONE = new LoadedPages(List.of());

    private final List<CachedPage> pages;

    private final boolean isApart;

    /** @param pages in order */
    LoadedPages(List<CachedPage> pages) {
        this(pages, false);
    }

    private LoadedPages(List<CachedPage> pages, boolean isApart) {
        this.pages = pages;
        this.isApart = isApart;
    }

    /** A page in a gap of a key that is no longer written. It can be read without a look at that key. */
    static LoadedPages apart(CachedPage page) {
        return new LoadedPages(List.of(page), true);
    }

    boolean isApartAt(byte[] name) {
        return isApart && covering(name) != null;
    }

    static LoadedPages of(Loaded loaded) {
        return loaded instanceof LoadedPages pages ? pages : NONE;
    }

    @Override
    public long bytes() {
        long bytes = 0;
        for (CachedPage page : pages) {
            bytes += page.footprint();
        }
        return bytes;
    }

    /** The page that has what the asker of a query needs first: the key's own, or else one of these. */
    @Nullable
    CachedPage answering(CachedKey key, PageQuery query) {
        CachedPage cached = !query.backward() && isApartAt(query.from()) ? null : key.answering(query);
        if (cached != null || !query.backward()) {
            return cached != null ? cached : covering(query.from());
        }
        return pages.reversed().stream()
                .filter(page -> query.isAnsweredBy(page.from, page.until))
                .findFirst()
                .orElse(null);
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
