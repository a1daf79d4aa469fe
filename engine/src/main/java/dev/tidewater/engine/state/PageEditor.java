package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.CellWriter;
import dev.tidewater.engine.cell.Page;
import dev.tidewater.engine.cell.PageQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a key's pages. Each method returns how many bytes it added to memory. */
final class PageEditor {
    /** Pages are searched and rewritten whole, so they are kept small. */
    private static final int LARGEST_PAGE_BYTES = 768;

    private static final int CUT_PAGE_BYTES = 512;

    private final CellReader reader = new CellReader();
    private final CellWriter writer = new CellWriter();
    private final SharedNames names = new SharedNames();

    /** Whether the reader stands on a cell that {@link #cut} has yet to take or pass over. */
    private boolean hasUncut;

    /** Takes from a loaded page only what lies in the gaps between the pages that the key has. */
    int fillGaps(CachedKey key, Page loaded, long neededAt) {
        int growth = 0;
        byte[] from = loaded.from();
        beginCutting(loaded.cells());
        while (CellNames.compare(from, loaded.until()) < 0) {
            int index = key.find(from);
            if (index >= 0) {
                key.page(index).use(neededAt);
                from = key.page(index).until;
                continue;
            }
            int next = -1 - index;
            boolean reachesNext = next < key.pageCount() && CellNames.compare(key.page(next).from, loaded.until()) < 0;
            byte[] until = reachesNext ? key.page(next).from : loaded.until();
            growth += key.splice(next, 0, cut(from, until, 0, neededAt));
            from = until;
        }
        return growth;
    }

    /** The part of a page that a query wants, up to the cell that follows it. */
    Page excerpt(CachedPage page, PageQuery query, int wantedBytes) {
        byte[] from = CellNames.compare(page.from, query.from()) < 0 ? query.from() : page.from;
        writer.clear();
        for (boolean more = reader.reset(page.cells).seek(from); more; more = reader.next()) {
            if (reader.compareTo(query.until()) >= 0 || (writer.size() > 0 && writer.size() >= wantedBytes)) {
                return new Page(from, reader.copyName(), writer.toArray());
            }
            writer.add(reader);
        }
        return new Page(from, page.until, writer.toArray());
    }

    /** Whether a page's first cell is a whole state, as a value is, rather than one entry of a map. */
    boolean startsWithValue(CachedPage page) {
        return reader.reset(page.cells).next() && reader.isWholeState();
    }

    int apply(CachedKey key, WriteSet writes, long commit) {
        CachedPage known = writes.size() == 1 ? key.pageOfValue(writes.name(0)) : null;
        if (known != null && writes.soleValueLength() == key.valueLength) {
            System.arraycopy(writes.value(0), 0, known.cells, key.valueStart, key.valueLength);
            known.writtenIn = commit;
            known.usedLately = true;
            return 0;
        }
        int growth = 0;
        int first = 0;
        while (first < writes.size()) {
            byte[] name = writes.name(first);
            int index = key.find(name);
            if (index < 0) {
                // A write needs no read: it makes its own cell known, and nothing around it.
                index = -1 - index;
                growth += key.splice(index, 0, List.of(newPage(name, CellNames.after(name), CellNames.FIRST, commit)));
            }
            CachedPage page = key.page(index);
            int end = first + 1 == writes.size() ? writes.size() : writes.ceiling(page.until);
            page.writtenIn = commit;
            page.usedLately = true;
            boolean found = reader.reset(page.cells).seek(name);
            if (end > first + 1 || !found || !overwrite(page, name, writes.value(first))) {
                growth += rewrite(key, index, writes, first, end, found);
            }
            first = end;
        }
        return growth;
    }

    private CachedPage newPage(byte[] from, byte[] until, byte[] cells, long writtenIn) {
        return new CachedPage(names.share(from), names.share(until), cells, writtenIn);
    }

    private boolean overwrite(CachedPage page, byte[] name, byte @Nullable [] value) {
        boolean fits = value != null && reader.compareTo(name) == 0 && reader.valueLength() == value.length;
        if (fits) {
            System.arraycopy(value, 0, page.cells, reader.valueStart(), reader.valueLength());
        }
        return fits;
    }

    /**
     * Encodes again only the cells from the first write to just after the last.
     *
     * @param found what the reader said when it sought the first
     */
    private int rewrite(CachedKey key, int index, WriteSet writes, int first, int end, boolean found) {
        CachedPage page = key.page(index);
        key.forgetValueIn(page);
        writer.beginWithPassed(reader, writes.name(first));
        boolean more = found;
        for (int i = first; i < end; i++) {
            while (more && reader.compareTo(writes.name(i)) <= 0) {
                if (reader.compareTo(writes.name(i)) < 0) {
                    writer.add(reader);
                }
                more = reader.next();
            }
            if (writes.value(i) != null) {
                writes.writeTo(writer, i);
            }
        }
        if (more) {
            writer.endWithRest(reader);
        }
        byte[] cells = writer.toArray();
        if (cells.length > LARGEST_PAGE_BYTES) {
            beginCutting(cells);
            return key.splice(index, 1, cut(page.from, page.until, page.writtenIn, page.neededAt));
        }
        int growth = cells.length - page.cells.length;
        page.cells = cells;
        return cells.length == 0 ? growth + joinEmpty(key, index) : growth;
    }

    /** A map that is used as a queue would otherwise leave a trail of empty pages, for every scan to walk. */
    private static int joinEmpty(CachedKey key, int index) {
        if (index == 0) {
            return 0;
        }
        CachedPage before = key.page(index - 1);
        CachedPage page = key.page(index);
        if (before.cells.length > 0 || !Arrays.equals(before.until, page.from)) {
            return 0;
        }
        CachedPage joined = new CachedPage(before.from, page.until, page.cells, page.writtenIn);
        joined.use(Math.max(before.neededAt, page.neededAt));
        return key.splice(index - 1, 2, List.of(joined));
    }

    private void beginCutting(byte[] cells) {
        hasUncut = reader.reset(cells).next();
    }

    /**
     * Copies the next cells between two names into small pages. A page also ends where its state does, so that a value
     * which is written all the time does not keep a map's cells in memory with it.
     */
    private List<CachedPage> cut(byte[] from, byte[] until, long writtenIn, long neededAt) {
        hasUncut = hasUncut && (reader.compareTo(from) >= 0 || reader.seek(from));
        List<CachedPage> pages = new ArrayList<>(1);
        byte[] pageFrom = from;
        boolean more = hasUncut && reader.compareTo(until) < 0;
        do {
            byte[] cells = more ? takePage(until) : CellNames.FIRST;
            more = hasUncut && reader.compareTo(until) < 0;
            CachedPage page = newPage(pageFrom, more ? reader.copyName() : until, cells, writtenIn);
            page.use(neededAt);
            pages.add(page);
            pageFrom = page.until;
        } while (more);
        return pages;
    }

    /** Only a page's first cell is encoded again, with its whole name. The rest are copied as they lie. */
    private byte[] takePage(byte[] until) {
        byte[] source = reader.array();
        int stateLength =
                source.length > LARGEST_PAGE_BYTES ? CellNames.stateLength(reader.name(), reader.nameLength()) : 0;
        writer.clear();
        writer.add(reader);
        int restStart = reader.end();
        int restEnd = restStart;
        while ((hasUncut = reader.next())
                && writer.size() + restEnd - restStart < CUT_PAGE_BYTES
                && reader.sharedLength() >= stateLength
                && reader.compareTo(until) < 0) {
            restEnd = reader.end();
        }
        byte[] cells = Arrays.copyOf(writer.array(), writer.size() + restEnd - restStart);
        System.arraycopy(source, restStart, cells, writer.size(), restEnd - restStart);
        return cells;
    }
}
