package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs a key's working set, for its next owner or the store. That is all of a small key, but for what it has walked past. Of a larger
 * one it is the values, and then what lies ahead of the places where its latest calls looked.
 *
 * <p>A worker does this for every key that it has, and an old owner just when it is busiest. So cells are copied from where they lie,
 * and a flat key stays flat.
 */
final class WorkingSetExport {
    /** What a page's bounds take in a message. */
    private static final int OVERHEAD_BYTES = 32;

    /** A key seldom walks through its maps at more places than this. */
    private static final int MAX_CURSORS = 6;

    /** About three small cells. */
    private static final int BRIEF_CURSOR_BYTES = 56;

    /** What is wanted of a page is nothing, one of these, or the bytes of a row that starts at its cursor. */
    private static final int ALL = -1;

    private static final int ALL_AHEAD = -2;

    private final CellReader reader = new CellReader();
    private final CellWriter cells = new CellWriter();
    private final PackedKey.Builder out = new PackedKey.Builder(FlatPages.MAX_BYTES);
    private final int[] cursors = new int[MAX_CURSORS];
    private int cursorCount;

    /** Null if nothing of it is wanted. */
    @Nullable
    PackedKey of(CachedKey key, int maxBytes, WorkingSetPart part) {
        byte[] flat = key.flat();
        boolean isLarge = flat == null && key.pages().hasManyPages();
        List<PageView> pages =
                flat != null ? FlatPages.views(flat) : isLarge ? likelyRowOf(key, maxBytes) : viewsOf(key.pages());
        boolean hasExcerpts = !isLarge && hasExcerpts(pages);
        if (part == WorkingSetPart.REST && !hasExcerpts) {
            return null;
        }
        boolean isBrief = part == WorkingSetPart.BRIEF && hasExcerpts;
        boolean takesAll = !isBrief && !isLarge && bytesAheadIn(pages) <= maxBytes;
        int[] wanted = new int[pages.size()];
        int room = maxBytes - chooseWholePages(pages, takesAll, part, maxBytes, wanted);
        shareAmongCursors(pages, room, isBrief ? BRIEF_CURSOR_BYTES : maxBytes, wanted);
        out.clear();
        for (int i = 0; i < pages.size(); i++) {
            PageView page = pages.get(i);
            if (wanted[i] < 0) {
                add(page, wanted[i] == ALL ? 0 : page.cursor(), Integer.MAX_VALUE, Integer.MAX_VALUE);
            } else if (wanted[i] > 0) {
                room = addRow(pages, i, wanted[i], room);
            }
        }
        return out.size() == 0 ? null : out.build(key.key);
    }

    private static List<PageView> viewsOf(SortedPages pages) {
        List<PageView> views = new ArrayList<>(pages.pageCount());
        for (int i = 0; i < pages.pageCount(); i++) {
            CachedPage page = Objects.requireNonNull(pages.at(i));
            views.add(PageView.of(page, pages.at(i - 1), page.passed));
        }
        return views;
    }

    /** Of a key with many pages, only the one that it is likely to need next, and those that a row from there may run into. */
    private static List<PageView> likelyRowOf(CachedKey key, int maxBytes) {
        List<PageView> views = new ArrayList<>();
        CachedPage before = null;
        CachedPage page = key.pages().likelyPage();
        for (int bytes = 0; page != null && bytes < maxBytes; page = key.covering(page.until)) {
            views.add(PageView.of(page, before, before != null));
            bytes += views.getLast().bytesFrom(before == null ? page.cursor : 0) + OVERHEAD_BYTES;
            before = page;
        }
        return views;
    }

    /** Whether it has pages that end in the middle of a map or a list, with a gap after them. */
    private static boolean hasExcerpts(List<PageView> pages) {
        for (int i = 0; i < pages.size(); i++) {
            if (pages.get(i).isOfEntries() && !goesOn(pages, i)) {
                return true;
            }
        }
        return false;
    }

    private static boolean goesOn(List<PageView> pages, int index) {
        return index + 1 < pages.size() && pages.get(index + 1).adjoins();
    }

    private static long bytesAheadIn(List<PageView> pages) {
        long bytes = 0;
        for (PageView page : pages) {
            bytes += page.passed() ? 0 : page.bytesFrom(page.walked() ? page.cursor() : 0) + OVERHEAD_BYTES;
        }
        return bytes;
    }

    /** Returns their size. The other pages at which the key is at work become the {@link #cursors}. */
    private int chooseWholePages(
            List<PageView> pages, boolean takesAll, WorkingSetPart part, int maxBytes, int[] wanted) {
        cursorCount = 0;
        int bytes = 0;
        for (int i = 0; i < pages.size(); i++) {
            PageView page = pages.get(i);
            if (page.passed()) {
                continue;
            }
            boolean hasValue = startsWithValue(page);
            if (!takesAll && !hasValue) {
                offerCursor(pages, i);
            } else if (part != WorkingSetPart.ENTRIES || !hasValue || hasEntries(page)) {
                boolean isCut = page.walked() && !hasValue;
                int size = page.bytesFrom(isCut ? page.cursor() : 0) + OVERHEAD_BYTES;
                if (size <= maxBytes - bytes) {
                    wanted[i] = isCut ? ALL_AHEAD : ALL;
                    bytes += size;
                }
            }
        }
        return bytes;
    }

    /** Keeps the best few, in order: those on the key's way first, and among equals the latest. */
    private void offerCursor(List<PageView> pages, int index) {
        PageView page = pages.get(index);
        int rank = cursorCount;
        while (rank > 0 && isBetter(page, pages.get(cursors[rank - 1]))) {
            rank--;
        }
        if (page.lastCall() != 0 && rank < MAX_CURSORS) {
            cursorCount = Math.min(cursorCount + 1, MAX_CURSORS);
            System.arraycopy(cursors, rank, cursors, rank + 1, cursorCount - 1 - rank);
            cursors[rank] = index;
        }
    }

    private static boolean isBetter(PageView page, PageView other) {
        return page.isOnTheWay() != other.isOnTheWay() ? page.isOnTheWay() : page.lastCall() - other.lastCall() > 0;
    }

    /** The shortest rows are served first, so what the end of a map leaves of its share goes to the others. */
    private void shareAmongCursors(List<PageView> pages, int maxBytes, int maxRowBytes, int[] wanted) {
        long[] byLength = new long[cursorCount];
        for (int i = 0; i < cursorCount; i++) {
            byLength[i] = (long) rowBytes(pages, cursors[i], maxRowBytes) << Integer.SIZE | cursors[i];
        }
        Arrays.sort(byLength);
        int left = maxBytes;
        for (int i = 0; i < cursorCount; i++) {
            int share = Math.clamp(left / (cursorCount - i) - OVERHEAD_BYTES, 0, maxRowBytes);
            wanted[(int) byLength[i]] = share;
            left -= share == 0 ? 0 : Math.min(share, (int) (byLength[i] >>> Integer.SIZE)) + OVERHEAD_BYTES;
        }
    }

    private static int rowBytes(List<PageView> pages, int first, int mostBytes) {
        int bytes = pages.get(first).bytesFrom(pages.get(first).cursor());
        for (int i = first; bytes < mostBytes && goesOn(pages, i); i++) {
            bytes += pages.get(i + 1).cells().length();
        }
        return bytes;
    }

    /** Returns how much room is left. A row ends with the cell that takes it to its size, if there is room for that. */
    private int addRow(List<PageView> pages, int first, int wantedBytes, int room) {
        int bytes = 0;
        for (int i = first; bytes < wantedBytes && (i == first || goesOn(pages, i - 1)); i++) {
            PageView page = pages.get(i);
            int added = add(page, i == first ? page.cursor() : 0, wantedBytes - bytes, room - bytes);
            if (added < 0) {
                break;
            }
            bytes += added;
        }
        return room - bytes;
    }

    /** Adds about so many bytes of a page, from the cell at a position on. Returns how many, or -1 if there was no room for them. */
    private int add(PageView page, int position, int wantedBytes, int room) {
        PageView.Part all = page.cells();
        if (position == 0 && all.length() <= Math.min(wantedBytes, room)) {
            addBound(page.from());
            addBound(page.until());
            out.addCells(all.array(), all.start(), all.length());
            return all.length();
        }
        boolean more = page.read(reader).next();
        boolean isPastFirst = more && PageExport.moveToCursor(reader, all.start() + position, all.end());
        if (more && reader.valueLength() > room) {
            return -1;
        }
        if (isPastFirst) {
            out.addBound(reader.name(), 0, reader.nameLength());
        } else {
            addBound(page.from());
        }
        cells.clear();
        for (;
                more && cells.size() < wantedBytes && reader.valueLength() <= room - cells.size();
                more = reader.next()) {
            cells.add(reader);
            cells.addFollowing(reader, CellNames.LAST, wantedBytes);
        }
        if (more) {
            out.addBound(reader.name(), 0, reader.nameLength());
        } else {
            addBound(page.until());
        }
        out.addCells(cells.array(), 0, cells.size());
        return more ? Math.max(cells.size(), wantedBytes) : cells.size();
    }

    private void addBound(PageView.Part bound) {
        out.addBound(bound.array(), bound.start(), bound.length());
    }

    /** Whether a page's first cell is a whole state, as a value is, rather than one entry of a map. */
    private boolean startsWithValue(PageView page) {
        return !page.isOfEntries() && page.read(reader).next() && reader.isWholeState();
    }

    private boolean hasEntries(PageView page) {
        for (page.read(reader); reader.next(); ) {
            if (!reader.isWholeState()) {
                return true;
            }
        }
        return false;
    }
}
