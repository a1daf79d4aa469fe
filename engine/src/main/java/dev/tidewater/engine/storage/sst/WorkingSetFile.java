package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The contents of a run of the family {@link ColumnFamily#WORKING_SET}: for each key one cell, which holds the pages of its maps
 * and lists that were in use. Within its bounds such a page stands for all older layers of entries, so a worker that has this
 * small file and the newer layers can answer most reads before it has the large ones.
 */
public final class WorkingSetFile {
    private static final byte[] NAME = CellNames.startOf("\u0001w");

    /** A key that has changed more than this since its pages were saved is read in the ordinary way. */
    private static final int MAX_CELLS_READ = 2048;

    static final int MAX_BYTES_READ = 64 << 10;

    private WorkingSetFile() {}

    /** Appends one key's group to a section that is to be folded into the file. */
    public static void write(ByteWriter section, PackedKey key) {
        CellWriter cell = new CellWriter();
        cell.add(NAME, NAME.length, key.pages(), 0, key.pages().length);
        Groups.write(section, Keys.hash(key.key()), key.key(), cell);
    }

    /** A key's saved pages as they are now, with its values; or none. They may overlap. */
    static List<Page> read(List<SstReader> newestFirst, byte[] key) throws IOException {
        Lookup whole = Lookup.of(new PageQuery(key, CellNames.FIRST, CellNames.LAST, 1));
        List<SstReader> current = new ArrayList<>();
        Optional<SstReader> file = Optional.empty();
        for (SstReader reader : newestFirst) {
            ColumnFamily family = reader.layer().run().family();
            if (!reader.layer().slice().contains(whole.key().hash())) {
                continue;
            }
            if (family == ColumnFamily.WORKING_SET) {
                file = file.or(() -> Optional.of(reader));
            } else if (family == ColumnFamily.VALUES || file.isEmpty()) {
                current.add(reader);
            }
        }
        if (file.isEmpty()) {
            return List.of();
        }
        Page found = Lookup.of(new PageQuery(key, NAME, CellNames.after(NAME), 1))
                .readFrom(List.of(file.get()), Integer.MAX_VALUE)
                .getFirst();
        CellReader saved = new CellReader().reset(found.cells());
        if (!saved.next()) {
            return List.of();
        }
        CellMerge changes = new CellMerge();
        for (int age = 0; age < current.size(); age++) {
            KeyScan scan = new KeyScan(current.get(age), age, whole);
            if (scan.seek()) {
                changes.add(scan);
            }
        }
        return pagesNow(new ByteReader(saved.array(), saved.valueStart(), saved.valueLength()), changes);
    }

    /**
     * @param saved reads the value of a key's cell in the file
     * @param merge has the key's values, and its entries that are newer than the file
     */
    static List<Page> pagesNow(ByteReader saved, CellMerge merge) throws IOException {
        List<Page> values = new ArrayList<>();
        Optional<byte[]> changes = changes(merge, values);
        if (changes.isEmpty()) {
            return List.of();
        }
        List<Page> pages = PackedKey.unpack(saved);
        CellReader change = new CellReader();
        for (int i = 0; i < pages.size(); i++) {
            pages.set(i, update(pages.get(i), change.reset(changes.get()), merge.deletions()));
        }
        pages.addAll(values);
        return pages;
    }

    /** All that the merge has of the key, deletions included. Each value is also made a page. */
    private static Optional<byte[]> changes(CellMerge merge, List<Page> values) throws IOException {
        CellWriter cells = new CellWriter();
        CellWriter value = new CellWriter();
        int count = 0;
        for (CellReader cell = merge.next(); cell != null; cell = merge.next()) {
            if (++count > MAX_CELLS_READ || cells.size() > MAX_BYTES_READ) {
                return Optional.empty();
            }
            cells.add(cell);
            if (cell.isWholeState() && !cell.isDeletion()) {
                value.clear();
                value.add(cell);
                byte[] name = cell.copyName();
                values.add(new Page(name, CellNames.after(name), value.toArray()));
            }
        }
        return Optional.of(cells.toArray());
    }

    /** The changes hold every value that exists, so a value among the saved cells is ignored. */
    private static Page update(Page page, CellReader change, RangeDeletions deletions) {
        boolean hasChange = change.seek(page.from()) && change.compareTo(page.until()) < 0;
        if (!hasChange && deletions.isEmpty() && CellNames.areEntries(page.from(), page.until())) {
            return page;
        }
        CellReader old = new CellReader().reset(page.cells());
        CellWriter out = new CellWriter();
        boolean hasOld = old.next();
        while (hasOld || hasChange) {
            int order = !hasChange ? -1 : !hasOld ? 1 : old.compareTo(change);
            boolean oldIsLive = order < 0
                    && !old.isWholeState()
                    && (deletions.isEmpty() || deletions.covering(old.copyName()) == null);
            if (order < 0 ? oldIsLive : !change.isDeletion()) {
                out.add(order < 0 ? old : change);
            }
            hasOld = order <= 0 ? old.next() : hasOld;
            hasChange = order >= 0 ? change.next() && change.compareTo(page.until()) < 0 : hasChange;
        }
        return new Page(page.from(), page.until(), out.toArray());
    }
}
