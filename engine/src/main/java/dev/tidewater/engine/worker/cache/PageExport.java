package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Copies pages out of the cache: the answer to a query, and a key's working set for its next owner. */
final class PageExport {
    /** What a page's bounds take in a message. */
    private static final int OVERHEAD_BYTES = 32;

    /** A key seldom walks through its maps at more places than this. */
    static final int MAX_CURSORS = 6;

    /** About three small cells. */
    static final int BRIEF_CURSOR_BYTES = 56;

    private final CellReader reader = new CellReader();
    private final CellWriter writer = new CellWriter();

    /** Adds the unbroken row of pages from the start of a query on, as far as it is wanted and known. */
    void addAnswer(CachedKey key, LoadedPages loaded, PageQuery query, List<Page> out) {
        if (query.backward()) {
            addAnswerBackward(key, loaded, query, out);
            return;
        }
        byte[] from = query.from();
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

    /**
     * Adds all of a small key, but for what it has walked past. Of a larger one it adds the values, and then what lies ahead of
     * the places where its latest calls looked.
     */
    void addWorkingSet(CachedKey key, int maxBytes, WorkingSetPart wanted, List<Page> out) {
        if (wanted == WorkingSetPart.REST && !hasExcerpts(key)) {
            return;
        }
        boolean isBrief = wanted == WorkingSetPart.BRIEF && hasExcerpts(key);
        List<CachedPage> pages = new ArrayList<>(Math.min(key.pageCount(), MAX_CURSORS));
        long keyBytes = 0;
        for (int i = 0; i < key.pageCount() && !key.pages().hasManyPages(); i++) {
            CachedPage page = Objects.requireNonNull(key.pages().at(i));
            if (!page.passed) {
                pages.add(page);
                keyBytes += page.cells.length - (page.walked ? page.cursor : 0) + OVERHEAD_BYTES;
            }
        }
        CachedPage likely = key.pages().likelyPage();
        if (key.pages().hasManyPages() && likely != null) {
            pages.add(likely);
            keyBytes = Long.MAX_VALUE;
        }
        List<CachedPage> walked = new ArrayList<>();
        int bytes = 0;
        for (CachedPage page : pages) {
            boolean hasValue = startsWithValue(page);
            if ((isBrief || keyBytes > maxBytes) && !hasValue) {
                walked.add(page);
            } else if (wanted != WorkingSetPart.ENTRIES || !hasValue || hasEntries(page)) {
                Page part = page.walked && !hasValue ? fromCursor(page) : page.toPage();
                if (bytes + part.cells().length + OVERHEAD_BYTES <= maxBytes) {
                    out.add(part);
                    bytes += part.cells().length + OVERHEAD_BYTES;
                }
            }
        }
        addCursors(key, walked, maxBytes - bytes, isBrief ? BRIEF_CURSOR_BYTES : maxBytes, out);
    }

    /** Whether it has pages that end in the middle of a map or a list, with a gap after them. */
    private static boolean hasExcerpts(CachedKey key) {
        for (int i = 0; i < key.pageCount() && !key.pages().hasManyPages(); i++) {
            CachedPage page = Objects.requireNonNull(key.pages().at(i));
            if (CellNames.areEntries(page.from, page.until) && key.covering(page.until) == null) {
                return true;
            }
        }
        return false;
    }

    private Page fromCursor(CachedPage page) {
        byte[] from = nameAtCursor(page);
        if (from == page.from) {
            return page.toPage();
        }
        writer.clear();
        writer.endWithRest(reader);
        return new Page(from, page.until, writer.toArray());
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

    private void addCursors(CachedKey key, List<CachedPage> pages, int maxBytes, int maxCursorBytes, List<Page> out) {
        pages.removeIf(page -> page.lastCall == 0);
        int reference = pages.isEmpty() ? 0 : pages.getFirst().lastCall;
        pages.sort(Comparator.<CachedPage, Boolean>comparing(page -> !page.isOnTheWay)
                .thenComparingInt(page -> reference - page.lastCall));
        int cursors = Math.min(pages.size(), MAX_CURSORS);
        // What the end of a map leaves of its share goes to the others.
        pages.subList(0, cursors)
                .sort(Comparator.comparing(page ->
                        key.covering(page.until) != null || page.cells.length > page.cursor + 2 * OVERHEAD_BYTES));
        int bytes = 0;
        for (int i = 0; i < cursors; i++) {
            int room = Math.min(maxCursorBytes, (maxBytes - bytes) / (cursors - i) - OVERHEAD_BYTES);
            CachedPage page = pages.get(i);
            List<Page> row = new ArrayList<>(2);
            if (room > 0) {
                addAnswer(key, LoadedPages.NONE, new PageQuery(key.key, nameAtCursor(page), CellNames.LAST, room), row);
            }
            for (Page part : row) {
                if (part.cells().length > maxBytes - bytes) {
                    break;
                }
                out.add(part);
                bytes += part.cells().length + OVERHEAD_BYTES;
            }
        }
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

    /** Whether a page's first cell is a whole state, as a value is, rather than one entry of a map. */
    private boolean startsWithValue(CachedPage page) {
        return !CellNames.areEntries(page.from, page.until)
                && reader.reset(page.cells).next()
                && reader.isWholeState();
    }

    private boolean hasEntries(CachedPage page) {
        for (reader.reset(page.cells); reader.next(); ) {
            if (!reader.isWholeState()) {
                return true;
            }
        }
        return false;
    }
}
