package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.worker.state.CellFilter;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;

/** Copies a key's first cells between two names out of its pages. */
final class CellRange {
    private static final int MAX_BYTES = 1 << 20;
    private static final int LOAD_BYTES_PER_CELL = 64;

    private final CellWriter out = new CellWriter();
    private final int limit;
    private final CellFilter filter;
    private int count;
    private int leftOutBytes;

    private CellRange(int limit, CellFilter filter) {
        this.filter = filter;
        this.limit = limit;
    }

    /** See {@link StateBackend#readCells}. */
    static Optional<PageQuery> read(
            CachedKey key,
            byte[] from,
            byte[] until,
            int limit,
            CellFilter filter,
            PinnedPages pins,
            Consumer<byte[]> then) {
        CellRange range = new CellRange(limit, filter);
        Optional<PageQuery> missed = range.collect(key, from, until, pins);
        if (missed.isEmpty()) {
            then.accept(range.out.toArray());
        }
        return missed;
    }

    private Optional<PageQuery> collect(CachedKey key, byte[] from, byte[] until, PinnedPages pins) {
        byte[] next = from;
        // Only a value can be held, and its name is the first of its state.
        if (key.held != null && Arrays.equals(key.held.name(), from)) {
            byte[] value = key.held.encode();
            if (filter.keeps(value, 0, value.length)) {
                out.add(from, from.length, value, 0, value.length);
                count++;
            }
            next = CellNames.after(from);
        }
        CellReader cell = new CellReader();
        while (CellNames.compare(next, until) < 0) {
            CachedPage page = key.covering(next);
            if (page == null) {
                int wantedBytes = LOAD_BYTES_PER_CELL * (limit - count + 1) + 4 * (out.size() + leftOutBytes);
                return Optional.of(new PageQuery(key.key, next, until, Math.min(wantedBytes, MAX_BYTES)));
            }
            page.usedLately = true;
            pins.add(page);
            for (boolean more = cell.reset(page.cells).seek(next);
                    more && cell.compareTo(until) < 0;
                    more = cell.next()) {
                boolean isKept = filter.keeps(cell.array(), cell.valueStart(), cell.valueLength());
                if ((isKept && count == limit) || out.size() + leftOutBytes >= MAX_BYTES) {
                    out.add(cell.name(), cell.nameLength(), cell.array(), 0, -1);
                    return Optional.empty();
                }
                if (isKept) {
                    out.add(cell);
                    count++;
                } else {
                    leftOutBytes += cell.nameLength() + cell.valueLength();
                }
            }
            next = page.until;
        }
        return Optional.empty();
    }
}
