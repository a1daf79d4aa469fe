package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions.Stretch;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes a key's pages. Each method returns how many bytes it added to memory. */
final class PageEditor {
    /** Pages are searched and rewritten whole, so they are kept small. */
    private static final int LARGEST_PAGE_BYTES = 768;

    private static final int CUT_PAGE_BYTES = 512;

    /** A piece that only one call reads is never rewritten, and is seldom searched. */
    private static final int UNCACHED_PAGE_BYTES = 8192;

    final CellReader reader = new CellReader();
    final SharedNames names = new SharedNames();
    private final CellWriter writer = new CellWriter();

    /** Whether the reader stands on a cell that {@link #cut} has yet to take or pass over. */
    private boolean hasUncut;

    /**
     * Takes from a loaded page only what lies in the gaps between the pages that the key has. It may keep the page's array.
     *
     * @param keep whether the key gets those pieces too
     * @param pieces is given them, in order
     */
    int fillGaps(CachedKey key, Page loaded, boolean keep, List<CachedPage> pieces) {
        int firstNew = pieces.size();
        if (loaded.cells().length <= (keep ? LARGEST_PAGE_BYTES : UNCACHED_PAGE_BYTES) && isAllGap(key, loaded)) {
            pieces.add(newPage(loaded.from(), loaded.until(), loaded.cells(), 0));
        } else {
            cutGaps(key, loaded, keep ? CUT_PAGE_BYTES : UNCACHED_PAGE_BYTES, pieces);
        }
        int growth = 0;
        for (int i = firstNew; keep && i < pieces.size(); i++) {
            growth += key.add(pieces.get(i));
        }
        return growth;
    }

    /** Takes from a page only the one gap that a query begins in. A walk asks for each gap, and the key may have thousands there. */
    List<CachedPage> cutGapFor(PageQuery query, CachedKey key, CachedPage page) {
        byte[] place = query.backward() ? query.until() : query.from();
        CachedPage before = key.lower(place);
        CachedPage after = key.ceiling(place);
        byte[] from = before == null ? page.from : CellNames.later(before.until, page.from);
        byte[] until = after == null ? page.until : CellNames.earlier(after.from, page.until);
        List<CachedPage> pieces = new ArrayList<>(2);
        if (Arrays.equals(from, page.from) && Arrays.equals(until, page.until)) {
            pieces.add(newPage(from, until, page.cells, 0));
        } else {
            beginCutting(page.cells);
            cut(from, until, 0, UNCACHED_PAGE_BYTES, pieces);
        }
        return pieces;
    }

    private static boolean isAllGap(CachedKey key, Page loaded) {
        CachedPage before = key.lower(loaded.until());
        return CellNames.compare(loaded.from(), loaded.until()) < 0
                && (before == null || CellNames.compare(before.until, loaded.from()) <= 0);
    }

    private void cutGaps(CachedKey key, Page loaded, int pageBytes, List<CachedPage> pieces) {
        byte[] from = loaded.from();
        beginCutting(loaded.cells());
        while (CellNames.compare(from, loaded.until()) < 0) {
            CachedPage known = key.covering(from);
            if (known != null) {
                from = known.until;
                continue;
            }
            CachedPage next = key.ceiling(from);
            byte[] until = next == null ? loaded.until() : CellNames.earlier(next.from, loaded.until());
            cut(from, until, 0, pageBytes, pieces);
            from = until;
        }
    }

    int apply(CachedKey key, WriteSet writes, long commit) {
        int growth = 0;
        for (Stretch deleted : writes.deletedRanges()) {
            growth += deleteRange(key, deleted.from(), deleted.until(), commit);
        }
        int first = 0;
        while (first < writes.size()) {
            byte[] name = writes.name(first);
            if (overwriteRecent(key, name, writes.value(first), commit)) {
                first++;
                continue;
            }
            CachedPage page = key.covering(name);
            if (page == null) {
                // A write needs no read: it makes its own cell known, and nothing around it.
                page = newPage(name, CellNames.after(name), CellNames.FIRST, commit);
                growth += key.add(page);
            }
            int end = first + 1 == writes.size() ? writes.size() : writes.ceiling(page.until);
            page.writtenIn = commit;
            page.usedLately = true;
            growth += write(key, page, writes, first, end);
            first = end;
        }
        return growth;
    }

    private static boolean overwriteRecent(CachedKey key, byte[] name, byte @Nullable [] value, long commit) {
        if (value == null) {
            return false;
        }
        byte[] flat = key.flat();
        if (flat != null) {
            return FlatPages.overwrite(flat, name, value, commit);
        }
        RecentCells recent = key.pages();
        int slot = recent.slotOf(name);
        CachedPage page = recent.pageIn(slot);
        if (page == null || value.length != CellPlace.valueLength(recent.placeIn(slot))) {
            return false;
        }
        System.arraycopy(value, 0, page.cells, CellPlace.valueStart(recent.placeIn(slot)), value.length);
        page.cursor = Math.min(page.cursor, CellPlace.start(recent.placeIn(slot)));
        page.writtenIn = commit;
        page.usedLately = true;
        return true;
    }

    /** Values that keep their length are overwritten where they lie, up to the first write that does not. */
    private int write(CachedKey key, CachedPage page, WriteSet writes, int first, int end) {
        reader.reset(page.cells);
        for (int next = first; next < end; next++) {
            byte[] name = writes.name(next);
            boolean found = reader.seek(name);
            if (next == first) {
                page.cursor = reader.passedUntil();
            }
            if (!found || !overwrite(page, name, writes.value(next))) {
                // A rewrite copies what one search from the page's start has passed.
                boolean foundAfresh =
                        next == first ? found : reader.reset(page.cells).seek(name);
                return rewrite(key, page, writes, next, end, foundAfresh);
            }
        }
        return 0;
    }

    /** One empty page takes the place of whatever was known between the names. */
    private int deleteRange(CachedKey key, byte[] from, byte[] until, long commit) {
        List<CachedPage> pages = new ArrayList<>(3);
        int growth = 0;
        CachedPage first = key.covering(from);
        CachedPage page = first != null ? first : key.ceiling(from);
        for (; page != null && CellNames.compare(page.from, until) < 0; page = key.ceiling(page.until)) {
            growth -= key.remove(page);
            if (CellNames.compare(page.from, from) < 0) {
                beginCutting(page.cells);
                cut(page.from, from, page.writtenIn, CUT_PAGE_BYTES, pages);
            }
            if (CellNames.compare(until, page.until) < 0) {
                beginCutting(page.cells);
                cut(until, page.until, page.writtenIn, CUT_PAGE_BYTES, pages);
            }
        }
        CachedPage emptied = newPage(from, until, CellNames.FIRST, commit);
        pages.add(emptied);
        for (CachedPage added : pages) {
            growth += key.add(added);
        }
        return growth + joinEmpty(key, emptied);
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
    private int rewrite(CachedKey key, CachedPage page, WriteSet writes, int first, int end, boolean found) {
        key.pages().forgetCellsIn(page);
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
            return split(key, page, cells);
        }
        int before = page.footprint();
        page.cells = cells;
        int growth = page.footprint() - before;
        return cells.length == 0 ? growth + joinEmpty(key, page) : growth;
    }

    private int split(CachedKey key, CachedPage page, byte[] cells) {
        List<CachedPage> pieces = new ArrayList<>(2);
        beginCutting(cells);
        cut(page.from, page.until, page.writtenIn, CUT_PAGE_BYTES, pieces);
        int growth = -key.remove(page);
        for (CachedPage piece : pieces) {
            piece.isOnTheWay = page.isOnTheWay;
            growth += key.add(piece);
        }
        pieces.getLast().lastCall = page.lastCall;
        return growth;
    }

    /** A map that is used as a queue would otherwise leave a trail of empty pages, for every scan to walk. */
    private static int joinEmpty(CachedKey key, CachedPage page) {
        CachedPage before = key.lower(page.from);
        if (before == null || before.cells.length > 0 || !Arrays.equals(before.until, page.from)) {
            return 0;
        }
        int freed = key.remove(before) + key.remove(page);
        return key.add(new CachedPage(before.from, page.until, page.cells, page.writtenIn)) - freed;
    }

    private void beginCutting(byte[] cells) {
        hasUncut = reader.reset(cells).next();
    }

    /**
     * Copies the next cells between two names into small pages. A page also ends where its state does, so that a value
     * which is written all the time does not keep a map's cells in memory with it.
     */
    private void cut(byte[] from, byte[] until, long writtenIn, int pageBytes, List<CachedPage> pages) {
        hasUncut = hasUncut && (reader.compareTo(from) >= 0 || reader.seek(from));
        byte[] pageFrom = from;
        boolean more = hasUncut && reader.compareTo(until) < 0;
        do {
            byte[] cells = more ? takePage(until, pageBytes) : CellNames.FIRST;
            more = hasUncut && reader.compareTo(until) < 0;
            CachedPage page = newPage(pageFrom, more ? reader.copyName() : until, cells, writtenIn);
            pages.add(page);
            pageFrom = page.until;
        } while (more);
    }

    private byte[] takePage(byte[] until, int pageBytes) {
        int stateLength = reader.array().length > LARGEST_PAGE_BYTES
                ? CellNames.stateLength(reader.name(), reader.nameLength())
                : 0;
        writer.clear();
        do {
            writer.add(reader);
            writer.addFollowing(reader, until, pageBytes);
            hasUncut = reader.next();
        } while (hasUncut
                && writer.size() < pageBytes
                && reader.sharedLength() >= stateLength
                && reader.compareTo(until) < 0);
        return writer.toArray();
    }
}
