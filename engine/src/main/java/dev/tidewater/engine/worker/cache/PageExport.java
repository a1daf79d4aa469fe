package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Copies pages out of the cache: the answer to a query, and what a key will need of a page. */
final class PageExport {
    private final CellReader reader = new CellReader();
    private final CellWriter writer = new CellWriter();

    /** Adds the unbroken row of pages from the start of a query on, as far as it is wanted and known. */
    void addAnswer(CachedKey key, LoadedPages loaded, PageQuery query, List<Page> out) {
        if (query.backward()) {
            addAnswerBackward(key, loaded, query, out);
            return;
        }
        byte[] from = query.from();
        if (loaded.isApartAt(from)) {
            out.add(excerpt(Objects.requireNonNull(loaded.covering(from)), from, query, 0));
            return;
        }
        for (int bytes = 0; query.wants(CellNames.compare(from, query.until()) < 0, bytes); ) {
            CachedPage cached = key.covering(from);
            CachedPage page = cached != null ? cached : loaded.covering(from);
            if (page == null) {
                return;
            }
            Page part = excerpt(page, from, query, bytes);
            out.add(part);
            bytes += part.cells().length;
            from = part.until();
        }
    }

    /** Whether a key is flat, and has nothing of what a forward query asks for. */
    static boolean staysFlatFor(CachedKey key, PageQuery query) {
        return !query.backward()
                && CellNames.compare(query.from(), query.until()) < 0
                && isGapOfFlat(key, query.from(), query.until());
    }

    /** What the runs have answered, as it can be sent. Null unless it all lies in a gap of a flat key, since they may lack that key's last writes. */
    @Nullable
    LoadedPages apart(CachedKey key, PageQuery query, List<Page> answer) {
        Page read = answer.getFirst();
        if (answer.size() > 1 || !isGapOfFlat(key, query.from(), read.until())) {
            return null;
        }
        Page part = excerpt(new CachedPage(read.from(), read.until(), read.cells(), 0), query.from(), query, 0);
        return LoadedPages.apart(new CachedPage(part.from(), part.until(), part.cells(), 0));
    }

    private static boolean isGapOfFlat(CachedKey key, byte[] from, byte[] until) {
        byte[] flat = key.flat();
        if (flat == null) {
            return false;
        }
        for (PageView page : FlatPages.views(flat)) {
            if (page.until().compareTo(from) > 0) {
                return page.from().compareTo(until) >= 0;
            }
        }
        return true;
    }

    private static void addAnswerBackward(CachedKey key, LoadedPages loaded, PageQuery query, List<Page> out) {
        List<Page> row = new ArrayList<>();
        int bytes = 0;
        CachedPage page = loaded.answering(key, query);
        while (page != null && query.wants(true, bytes)) {
            // A cached page can overlap one that was only loaded, and then the row ends.
            if (!row.isEmpty() && CellNames.compare(page.until, row.getLast().from()) != 0) {
                break;
            }
            row.add(page.toPage());
            bytes += page.footprint();
            page = CellNames.compare(query.from(), page.from) < 0
                    ? loaded.answering(key, new PageQuery(key.key, query.from(), page.from, 1, 0, true))
                    : null;
        }
        out.addAll(row.reversed());
    }

    /** Unless that is the page's own start, the reader is left on its cell. */
    private byte[] nameAtCursor(CachedPage page) {
        return reader.reset(page.cells).next() && moveToCursor(reader, page.cursor, page.cells.length)
                ? reader.copyName()
                : page.from;
    }

    /** Takes a reader from a page's first cell to the one at a position, or else to its last. Returns whether that is past the first. */
    static boolean moveToCursor(CellReader reader, int cursor, int cellsEnd) {
        boolean isPastFirst = reader.end() <= cursor;
        while (reader.end() <= cursor && reader.end() < cellsEnd) {
            reader.next();
        }
        return isPastFirst;
    }

    /** About so many bytes of a page, from its cursor on. */
    Page atCursor(CachedKey key, CachedPage page, int bytes) {
        byte[] from = nameAtCursor(page);
        return excerpt(page, from, new PageQuery(key.key, from, CellNames.LAST, bytes), 0);
    }

    /** The part of a page from a name on that a query wants, up to the cell that follows it. */
    private Page excerpt(CachedPage page, byte[] from, PageQuery query, int bytesSoFar) {
        boolean whole = CellNames.compare(page.from, from) == 0
                && CellNames.compare(page.until, query.until()) <= 0
                && bytesSoFar + page.cells.length <= query.wantedBytes();
        if (whole) {
            return page.toPage();
        }
        writer.clear();
        for (boolean more = reader.reset(page.cells).seek(from); more; more = reader.next()) {
            boolean wanted = query.wants(reader.compareTo(query.until()) < 0, bytesSoFar + writer.size());
            if (!wanted && reader.compareTo(from) > 0) {
                return new Page(from, reader.copyName(), writer.toArray());
            }
            writer.add(reader);
            if (reader.compareTo(query.until()) < 0) {
                writer.addFollowing(reader, query.until(), query.wantedBytes() - bytesSoFar);
            }
        }
        return new Page(from, page.until, writer.toArray());
    }
}
