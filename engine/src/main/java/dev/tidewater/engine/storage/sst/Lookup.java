package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.PageRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers one query from layers.
 *
 * @param stateMark the filters' mark for the state that is asked for; the key's own if the query spans states
 * @param limit how far the answer may reach: layers that a filter ruled out say nothing about later states
 * @param numbers null unless it starts at a numbered entry
 * @param hasAllLayers whether a key that none of the layers holds has no state at all
 */
record Lookup(
        PageQuery query,
        Key key,
        long keyMark,
        long stateMark,
        byte[] limit,
        @Nullable NumberedNames numbers,
        boolean hasAllLayers) {
    /** Deletions do not count towards a page's size, so something else has to bound the work. */
    private static final int MAX_DELETIONS = 1 << 20;

    private static final int SHORT_PAGE_BYTES = 512;
    private static final int FEW_LAYERS = 3;

    /** Each block of a layer that is so much thinner than another is read that much more often, and stays in the page cache. */
    private static final int THIN_LAYER_RATIO = 32;

    static Lookup of(PageQuery query) {
        byte[] from = query.from();
        if (CellNames.compare(from, query.until()) >= 0) {
            throw new IllegalArgumentException("a query must end after it starts");
        }
        Key key = Key.of(query.key());
        long keyMark = BloomFilter.markOf(key);
        int stateLength = CellNames.stateLength(from, from.length);
        if (stateLength > 0 && from[stateLength - 1] == 0) {
            byte[] endOfState = CellNames.endOfState(from);
            if (CellNames.compare(query.until(), endOfState) <= 0) {
                return new Lookup(
                        query,
                        key,
                        keyMark,
                        BloomFilter.markOf(keyMark, from, stateLength),
                        endOfState,
                        NumberedNames.from(key.hash(), from),
                        true);
            }
        }
        return new Lookup(query, key, keyMark, keyMark, CellNames.LAST, null, true);
    }

    /** For layers that tell the whole truth only up to a name. */
    Lookup notBeyond(byte[] name) {
        return new Lookup(query, key, keyMark, stateMark, CellNames.earlier(limit, name), numbers, false);
    }

    /** Returns an unbroken row of pages of about so many bytes. */
    List<Page> readFrom(List<SstReader> newestFirst, int pageBytes) throws IOException {
        byte[][] ceilings = new byte[newestFirst.size()][];
        byte[] horizon = horizon();
        int layersToMerge = 0;
        int oldest = 0;
        for (int i = 0; i < ceilings.length; i++) {
            SstReader reader = newestFirst.get(i);
            ceilings[i] = reader.layer().slice().contains(key.hash()) ? ceilingIn(reader) : CellNames.LAST;
            if (isOfEntries(reader) && CellNames.compare(ceilings[i], horizon) < 0) {
                layersToMerge++;
                oldest = i;
            }
        }
        // The oldest is the likeliest not to be in the page cache, and the others would then have been read in vain.
        if (layersToMerge > FEW_LAYERS && newestFirst.get(oldest).isOnLoop()) {
            new KeyScan(newestFirst.get(oldest), 0, this).seek();
        }
        return readFrom(newestFirst, ceilings, pageBytes, horizon);
    }

    /** Makes the first reads that it will need of one layer, which that layer's reader and the cache then remember. */
    void prefetch(SstReader reader) throws IOException {
        if (CellNames.compare(ceilingIn(reader), horizon()) < 0 && !query.backward()) {
            new KeyScan(reader, 0, this).seek();
        }
    }

    /** Tells the disk of the first blocks that it will need, and that are unlikely to be in memory. It reads only roots and indexes. */
    void announce(List<SstReader> newestFirst) throws IOException {
        double mostBytesPerHash = 0;
        byte[] horizon = horizon();
        for (SstReader reader : newestFirst.reversed()) {
            if (!isOfEntries(reader) || !reader.root().names().mayHold(query.from(), horizon)) {
                continue;
            }
            SstFile run = reader.layer().run();
            double bytesPerHash = (double) run.size() / run.slice().width();
            mostBytesPerHash = Math.max(mostBytesPerHash, bytesPerHash);
            if (reader.isLocal()
                    && bytesPerHash * THIN_LAYER_RATIO > mostBytesPerHash
                    && CellNames.compare(ceilingIn(reader), horizon) < 0) {
                new KeyScan(reader, 0, this).announce();
            }
        }
    }

    /** A short page will likely be full before it gets to layers whose cells start later. */
    private byte[] horizon() {
        return query.wantedBytes() <= SHORT_PAGE_BYTES ? CellNames.after(query.from()) : query.until();
    }

    private static boolean isOfEntries(SstReader reader) {
        return reader.layer().run().family() == ColumnFamily.ENTRIES;
    }

    /** A name, not before the query's start, before which a layer has no cell of the key from there on. It reads no data block. */
    private byte[] ceilingIn(SstReader reader) throws IOException {
        byte[] ceiling = reader.root().names().ceiling(query.from());
        return isNear(ceiling) && isOfEntries(reader) && numbers != null
                ? CellNames.later(ceiling, reader.ceilingOf(key, numbers))
                : ceiling;
    }

    /** Whether filters of prefixes can speak for all names from the query's start to beyond this one. */
    private boolean isNear(byte[] name) {
        return numbers != null && CellNames.compare(name, numbers.end()) < 0;
    }

    /**
     * Passes over the layers that have no cell before a horizon, and reads again with them if the page does reach one.
     */
    private List<Page> readFrom(List<SstReader> newestFirst, byte[][] ceilings, int pageBytes, byte[] horizon)
            throws IOException {
        boolean oneCell = query.aheadBytes() == 0 && Arrays.equals(query.until(), CellNames.after(query.from()));
        List<KeyScan> scans = new ArrayList<>();
        CellMerge merge = new CellMerge();
        byte[] reach = limit;
        List<SstReader> passedOver = new ArrayList<>(newestFirst.size());
        for (int i = 0; i < ceilings.length; i++) {
            SstReader reader = newestFirst.get(i);
            byte[] ceiling = ceilings[i];
            if (!reader.layer().slice().contains(key.hash())) {
                continue;
            }
            if (CellNames.compare(ceiling, horizon) >= 0) {
                reach = CellNames.earlier(reach, ceiling);
                passedOver.add(reader);
                continue;
            }
            KeyScan scan = new KeyScan(reader, scans.size(), this);
            boolean hasCell = scan.seek();
            if (numbers != null && isOfEntries(reader) && !(hasCell && scan.cell.compareTo(numbers.end()) < 0)) {
                reader.learnLastBlocks();
            }
            if (hasCell) {
                if (oneCell && scan.cell.compareTo(query.from()) == 0) {
                    return List.of(pageOf(scan.cell));
                }
                merge.add(scan);
            }
            if (scan.mayHoldKey()) {
                scans.add(scan);
            }
        }
        if (hasAllLayers && scans.isEmpty() && noneHoldsKey(passedOver)) {
            return List.of(Page.NOTHING);
        }
        List<Page> row = rowOf(merge, scans, reach, pageBytes);
        if (!Arrays.equals(row.getLast().until(), reach)) {
            return row;
        }
        if (CellNames.compare(reach, query.until()) < 0) {
            return readFrom(newestFirst, ceilings, pageBytes, query.until());
        }
        // One late write of any key begins a run just ahead of where all keys walk, and must not cost them their
        // read-ahead.
        boolean lacksReadAhead = merge.hasCell()
                && CellNames.compare(reach, limit) < 0
                && query.wants(false, row.getLast().cells().length);
        byte[] further = numbers != null && isNear(reach) ? numbers.end() : limit;
        return lacksReadAhead ? readFrom(newestFirst, ceilings, pageBytes, further) : row;
    }

    /** Worth asking, since a key that is known to be new has no more misses. */
    private boolean noneHoldsKey(List<SstReader> readers) throws IOException {
        for (SstReader reader : readers) {
            if (new KeyScan(reader, 0, this).passesFilters()) {
                return false;
            }
        }
        return true;
    }

    private Page pageOf(CellReader cell) {
        CellWriter cells = new CellWriter();
        if (!cell.isDeletion()) {
            cells.add(cell);
        }
        return new Page(query.from(), query.until(), cells.toArray());
    }

    /** The row reaches up to the first cell that it leaves out, which often proves later names absent too. */
    private List<Page> rowOf(CellMerge merge, List<KeyScan> scans, byte[] reach, int pageBytes) throws IOException {
        PageRow cells = new PageRow(query.from(), pageBytes);
        int deletions = 0;
        byte[] end = reach;
        boolean beforeUntil = true;
        CellReader cell = merge.next();
        for (; cell != null; cell = merge.next()) {
            if (beforeUntil && cell.compareTo(query.until()) >= 0) {
                // Every scan is now in its last block, so its frontier is final.
                beforeUntil = false;
                end = earliestFrontier(scans, reach);
            }
            if (cell.compareTo(end) >= 0) {
                break;
            } else if (cell.isDeletion() && (beforeUntil || query.aheadBytes() > 0)) {
                if (++deletions > MAX_DELETIONS && query.wantedBytes() < Integer.MAX_VALUE) {
                    break;
                }
            } else if (query.wants(beforeUntil, cells.size())) {
                cells.add(cell);
                if (beforeUntil) {
                    merge.addFollowing(cells, CellNames.earlier(query.until(), end), query.wantedBytes());
                } else {
                    merge.addFollowing(cells, end, query.aheadBytes());
                }
            } else {
                break;
            }
        }
        byte[] until = cell == null ? reach : CellNames.earlier(reach, cell.copyName());
        return cells.finish(earliestFrontier(scans, until));
    }

    private static byte[] earliestFrontier(List<KeyScan> scans, byte[] bound) {
        byte[] earliest = bound;
        for (KeyScan scan : scans) {
            earliest = CellNames.earlier(earliest, scan.frontier());
        }
        return earliest;
    }
}
