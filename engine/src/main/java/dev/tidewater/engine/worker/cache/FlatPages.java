package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.worker.cache.PageView.Part;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All the pages of a small key in one array, which has no references for the collector to follow. The cells that the key
 * {@linkplain RecentCells used last} can be read and overwritten where they lie. For anything else the key is opened, and its pages are
 * later written back over the same array. The layout never leaves memory:
 *
 * <pre>
 * the number of pages, and where their headers start
 * for each recent cell: its name, where its page's header and cells start, and its {@link CellPlace}
 * for each page: a header, with the fields of {@link CachedPage}
 * for each page: its bounds and its cells
 * </pre>
 *
 * <p>See journal/decisions/flat-keys.md.
 */
final class FlatPages {
    /** Opening a key copies all of it. Beyond these sizes that costs an event more than the objects do. */
    static final int MAX_BYTES = 4096;

    static final int MAX_PAGES = 24;

    /** What {@link #find} says of a name that is not among the recent ones. */
    static final int UNKNOWN = -1;

    private static final VarHandle SHORT = MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private static final int PAGE_COUNT = 0;
    private static final int HEADERS_START = 1;
    private static final int RECENT_CELLS = 3;

    // What follows a recent cell's name.
    private static final int CELL_HEADER = 0;
    private static final int CELL_PAGE_START = 2;
    private static final int CELL_PLACE = 4;
    private static final int CELL_BYTES = 8;

    // A page's header.
    private static final int WRITTEN_IN = 0;
    private static final int LAST_CALL = 8;
    private static final int CURSOR = 12;
    private static final int CELLS_LENGTH = 14;
    private static final int FLAGS = 16;
    private static final int HEADER_BYTES = 17;

    private static final int USED_LATELY = 1;
    private static final int WALKED = 2;
    private static final int PASSED = 4;

    /** The page starts where the one before it ends, so that bound is stored once. */
    private static final int ADJOINS = 8;

    private static final int ON_THE_WAY = 16;
    private static final int OF_ENTRIES = 32;
    private static final int SPARED = 64;

    private static final int CACHE_LINE_BYTES = 64;

    private FlatPages() {}

    /** How long an array {@link #write} needs. */
    static int sizeOf(RecentCells pages) {
        int bytes = recentCellsEnd(pages);
        CachedPage before = null;
        for (int i = 0; i < pages.pageCount(); i++) {
            CachedPage page = Objects.requireNonNull(pages.at(i));
            bytes += HEADER_BYTES + Short.BYTES + page.until.length + page.cells.length;
            bytes += adjoins(before, page) ? 0 : Short.BYTES + page.from.length;
            before = page;
        }
        return bytes;
    }

    /** The recent cells must have been {@linkplain RecentCells#locateAll located}. */
    static void write(RecentCells pages, byte[] flat) {
        int headers = recentCellsEnd(pages);
        flat[PAGE_COUNT] = (byte) pages.pageCount();
        setShort(flat, HEADERS_START, headers);
        int at = headers + pages.pageCount() * HEADER_BYTES;
        CachedPage before = null;
        for (int i = 0; i < pages.pageCount(); i++) {
            CachedPage page = Objects.requireNonNull(pages.at(i));
            int header = headers + i * HEADER_BYTES;
            boolean adjoins = adjoins(before, page);
            writeHeader(page, adjoins, flat, header);
            at = adjoins ? at : writeBound(page.from, flat, at);
            at = writeBound(page.until, flat, at);
            System.arraycopy(page.cells, 0, flat, at, page.cells.length);
            writeRecentCellsIn(page, pages, flat, header, at);
            at += page.cells.length;
            before = page;
        }
    }

    /** Copies the pages out. The array is left as it is. */
    static RecentCells open(byte[] flat) {
        RecentCells pages = new RecentCells(pageCount(flat));
        int headers = shortAt(flat, HEADERS_START);
        int at = headersEnd(flat);
        byte[] until = null;
        for (int header = headers; header < headersEnd(flat); header += HEADER_BYTES) {
            byte[] from = until;
            if (from == null || (flat[header + FLAGS] & ADJOINS) == 0) {
                from = copyOfBound(flat, at);
                at += Short.BYTES + from.length;
            }
            until = copyOfBound(flat, at);
            at += Short.BYTES + until.length;
            byte[] cells = Arrays.copyOfRange(flat, at, at + shortAt(flat, header + CELLS_LENGTH));
            at += cells.length;
            pages.append(readPage(from, until, cells, flat, header));
        }
        at = RECENT_CELLS;
        for (int slot = 0; slot < RecentCells.SLOTS; slot++, at = nextRecent(flat, at)) {
            if (flat[at] > 0) {
                int cell = at + 1 + flat[at];
                CachedPage page = pages.at((shortAt(flat, cell + CELL_HEADER) - headers) / HEADER_BYTES);
                pages.set(slot, Arrays.copyOfRange(flat, at + 1, cell), page, placeOf(flat, cell));
            }
        }
        return pages;
    }

    /** The pages where they lie. */
    static List<PageView> views(byte[] flat) {
        List<PageView> views = new ArrayList<>(pageCount(flat));
        int at = headersEnd(flat);
        for (int header = shortAt(flat, HEADERS_START); header < headersEnd(flat); header += HEADER_BYTES) {
            int flags = flat[header + FLAGS];
            boolean adjoins = (flags & ADJOINS) != 0;
            Part from = adjoins ? views.getLast().until() : boundAt(flat, at);
            Part until = boundAt(flat, adjoins ? at : from.end());
            Part cells = new Part(flat, until.end(), shortAt(flat, header + CELLS_LENGTH));
            at = cells.end();
            views.add(new PageView(
                    from,
                    until,
                    cells,
                    adjoins,
                    (flags & OF_ENTRIES) != 0,
                    (int) INT.get(flat, header + LAST_CALL),
                    shortAt(flat, header + CURSOR),
                    (flags & WALKED) != 0,
                    (flags & PASSED) != 0,
                    (flags & ON_THE_WAY) != 0));
        }
        return views;
    }

    private static byte[] copyOfBound(byte[] flat, int at) {
        return Arrays.copyOfRange(flat, at + Short.BYTES, at + Short.BYTES + shortAt(flat, at));
    }

    private static Part boundAt(byte[] flat, int at) {
        return new Part(flat, at + Short.BYTES, shortAt(flat, at));
    }

    static int pageCount(byte[] flat) {
        return flat[PAGE_COUNT];
    }

    /** The recent cell that has a name, or {@link #UNKNOWN}. */
    static int find(byte[] flat, byte[] name) {
        int headers = shortAt(flat, HEADERS_START);
        for (int at = RECENT_CELLS; at < headers; at = nextRecent(flat, at)) {
            if (flat[at] == name.length && Arrays.equals(flat, at + 1, at + 1 + name.length, name, 0, name.length)) {
                return at + 1 + name.length;
            }
        }
        return UNKNOWN;
    }

    /** Whether the key is known to have no such cell. */
    static boolean isAbsent(byte[] flat, int cell) {
        return placeOf(flat, cell) == CellPlace.ABSENT;
    }

    static int valueStart(byte[] flat, int cell) {
        return shortAt(flat, cell + CELL_PAGE_START) + CellPlace.valueStart(placeOf(flat, cell));
    }

    static int valueLength(byte[] flat, int cell) {
        return CellPlace.valueLength(placeOf(flat, cell));
    }

    /** Notes a read. A key that reads a recent entry again has not moved in its map, so its cursor stays. */
    static void use(byte[] flat, int cell, boolean inMap, int callNumber) {
        int header = shortAt(flat, cell + CELL_HEADER);
        flat[header + FLAGS] = (byte) ((flat[header + FLAGS] | USED_LATELY) & ~PASSED);
        if (inMap) {
            INT.set(flat, header + LAST_CALL, callNumber);
        }
    }

    /** Overwrites a recent cell with a value of the same length, and returns whether it could. */
    static boolean overwrite(byte[] flat, byte[] name, byte[] value, long commit) {
        int cell = find(flat, name);
        if (cell == UNKNOWN || isAbsent(flat, cell) || valueLength(flat, cell) != value.length) {
            return false;
        }
        System.arraycopy(value, 0, flat, valueStart(flat, cell), value.length);
        int header = shortAt(flat, cell + CELL_HEADER);
        LONG.set(flat, header + WRITTEN_IN, commit);
        setShort(flat, header + CURSOR, Math.min(shortAt(flat, header + CURSOR), CellPlace.start(placeOf(flat, cell))));
        flat[header + FLAGS] = (byte) (flat[header + FLAGS] | USED_LATELY);
        return true;
    }

    /**
     * The {@linkplain CachedPage#flatBytes size} of the pages that have not been used lately and have no write after a commit, or
     * {@link #UNKNOWN} unless the clock spared them all last time, and the key has not walked past any since.
     */
    static int idleBytesIfSpared(byte[] flat, long throughCommit) {
        int bytes = 0;
        for (int header = shortAt(flat, HEADERS_START); header < headersEnd(flat); header += HEADER_BYTES) {
            int flags = flat[header + FLAGS];
            if ((flags & USED_LATELY) == 0 && writtenIn(flat, header) <= throughCommit) {
                if ((flags & (SPARED | PASSED)) != SPARED) {
                    return UNKNOWN;
                }
                bytes += CachedPage.flatBytes(shortAt(flat, header + CELLS_LENGTH));
            }
        }
        return bytes;
    }

    /** Returns whether any page had been used. */
    static boolean clearUsedLately(byte[] flat) {
        int flags = 0;
        for (int header = shortAt(flat, HEADERS_START); header < headersEnd(flat); header += HEADER_BYTES) {
            flags |= flat[header + FLAGS];
            flat[header + FLAGS] = (byte) (flat[header + FLAGS] & ~USED_LATELY);
        }
        return (flags & USED_LATELY) != 0;
    }

    /** About how much of the array must stay for the writes after a commit; 0 if there are none. */
    static int bytesWrittenAfter(byte[] flat, long commit) {
        int bytes = flat.length;
        boolean any = false;
        for (int header = shortAt(flat, HEADERS_START); header < headersEnd(flat); header += HEADER_BYTES) {
            if (writtenIn(flat, header) > commit) {
                any = true;
            } else {
                bytes -= HEADER_BYTES + shortAt(flat, header + CELLS_LENGTH);
            }
        }
        return any ? bytes : 0;
    }

    /** Makes the pages those of a later epoch, which has written nothing to them. */
    static void markAsLoaded(byte[] flat) {
        for (int header = shortAt(flat, HEADERS_START); header < headersEnd(flat); header += HEADER_BYTES) {
            LONG.set(flat, header + WRITTEN_IN, 0L);
            flat[header + FLAGS] = (byte) (flat[header + FLAGS] | USED_LATELY);
        }
    }

    /** Brings the recent cells' names and the first headers into the processor's cache. The result means nothing. */
    static int touchFront(byte[] flat) {
        // A branch is guessed, so these reads need not wait for the length.
        if (flat.length > 3 * CACHE_LINE_BYTES) {
            return flat[CACHE_LINE_BYTES] + flat[2 * CACHE_LINE_BYTES] + flat[3 * CACHE_LINE_BYTES];
        }
        return flat[flat.length / 2] + flat[flat.length - 1];
    }

    /** The same for their values. */
    static int touchValues(byte[] flat) {
        int sum = 0;
        int headers = shortAt(flat, HEADERS_START);
        for (int at = RECENT_CELLS; at < headers; at = nextRecent(flat, at)) {
            if (flat[at] > 0) {
                int cell = at + 1 + flat[at];
                int start = valueStart(flat, cell);
                sum += flat[start - 1] + flat[start + valueLength(flat, cell) - 1];
            }
        }
        return sum;
    }

    static int touchAll(byte[] flat) {
        int sum = 0;
        for (int at = CACHE_LINE_BYTES; at < flat.length; at += CACHE_LINE_BYTES) {
            sum += flat[at];
        }
        return sum;
    }

    private static int recentCellsEnd(RecentCells pages) {
        int end = RECENT_CELLS;
        for (int slot = 0; slot < RecentCells.SLOTS; slot++) {
            end += bytesOfRecent(pages.nameIn(slot));
        }
        return end;
    }

    private static int bytesOfRecent(byte @Nullable [] name) {
        return name == null ? 1 : 1 + name.length + CELL_BYTES;
    }

    private static int nextRecent(byte[] flat, int at) {
        return flat[at] == 0 ? at + 1 : at + 1 + flat[at] + CELL_BYTES;
    }

    private static void writeRecentCellsIn(CachedPage page, RecentCells pages, byte[] flat, int header, int pageStart) {
        int at = RECENT_CELLS;
        for (int slot = 0; slot < RecentCells.SLOTS; slot++) {
            byte[] name = pages.nameIn(slot);
            if (name == null) {
                flat[at] = 0;
            } else if (pages.pageIn(slot) == page) {
                flat[at] = (byte) name.length;
                System.arraycopy(name, 0, flat, at + 1, name.length);
                int cell = at + 1 + name.length;
                setShort(flat, cell + CELL_HEADER, header);
                setShort(flat, cell + CELL_PAGE_START, pageStart);
                INT.set(flat, cell + CELL_PLACE, pages.placeIn(slot));
            }
            at += bytesOfRecent(name);
        }
    }

    private static void writeHeader(CachedPage page, boolean adjoins, byte[] flat, int header) {
        LONG.set(flat, header + WRITTEN_IN, page.writtenIn);
        INT.set(flat, header + LAST_CALL, page.lastCall);
        setShort(flat, header + CURSOR, Math.min(page.cursor, Short.MAX_VALUE));
        setShort(flat, header + CELLS_LENGTH, page.cells.length);
        flat[header + FLAGS] = (byte) ((page.usedLately ? USED_LATELY : 0)
                | (page.walked ? WALKED : 0)
                | (page.passed ? PASSED : 0)
                | (page.isOnTheWay ? ON_THE_WAY : 0)
                | (CellNames.areEntries(page.from, page.until) ? OF_ENTRIES : 0)
                | (page.wasSpared ? SPARED : 0)
                | (adjoins ? ADJOINS : 0));
    }

    private static CachedPage readPage(byte[] from, byte[] until, byte[] cells, byte[] flat, int header) {
        CachedPage page = new CachedPage(from, until, cells, writtenIn(flat, header));
        page.lastCall = (int) INT.get(flat, header + LAST_CALL);
        page.cursor = shortAt(flat, header + CURSOR);
        page.usedLately = (flat[header + FLAGS] & USED_LATELY) != 0;
        page.walked = (flat[header + FLAGS] & WALKED) != 0;
        page.passed = (flat[header + FLAGS] & PASSED) != 0;
        page.isOnTheWay = (flat[header + FLAGS] & ON_THE_WAY) != 0;
        page.wasSpared = (flat[header + FLAGS] & SPARED) != 0;
        return page;
    }

    private static int writeBound(byte[] bound, byte[] flat, int at) {
        setShort(flat, at, bound.length);
        System.arraycopy(bound, 0, flat, at + Short.BYTES, bound.length);
        return at + Short.BYTES + bound.length;
    }

    private static boolean adjoins(@Nullable CachedPage before, CachedPage page) {
        return before != null && Arrays.equals(before.until, page.from);
    }

    private static int headersEnd(byte[] flat) {
        return shortAt(flat, HEADERS_START) + pageCount(flat) * HEADER_BYTES;
    }

    private static long writtenIn(byte[] flat, int header) {
        return (long) LONG.get(flat, header + WRITTEN_IN);
    }

    private static int placeOf(byte[] flat, int cell) {
        return (int) INT.get(flat, cell + CELL_PLACE);
    }

    private static int shortAt(byte[] flat, int at) {
        return (short) SHORT.get(flat, at);
    }

    private static void setShort(byte[] flat, int at, int value) {
        SHORT.set(flat, at, (short) value);
    }
}
