package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.PackedKey;
import org.jspecify.annotations.Nullable;

/**
 * Packs the {@linkplain WorkingSetPart#BRIEF brief} of a flat key without opening it. An old owner makes tens of thousands a second
 * just when it is busiest. This is a short cut for the usual key, which needs none of the choices that {@link PageExport} makes.
 */
final class FlatBriefs {
    private final CellReader reader = new CellReader();
    private final CellWriter cells = new CellWriter();
    private final PackedKey.Builder out = new PackedKey.Builder(FlatPages.MAX_BYTES);

    /** Null if the key is to be sent whole, or has more than a brief can take. */
    @Nullable
    PackedKey of(byte[] key, byte[] flat, int maxBytes) {
        if (!hasExcerpts(flat)) {
            return null;
        }
        out.clear();
        int cursors = 0;
        int rowLacksBytes = 0;
        for (FlatPages.Walk page = new FlatPages.Walk(flat); page.next(); ) {
            rowLacksBytes = page.adjoins() && rowLacksBytes > 0 ? add(flat, page, 0, rowLacksBytes) : 0;
            if (page.isPassed()) {
                continue;
            }
            if (page.read(reader).next() && reader.isWholeState()) {
                add(flat, page, 0, Integer.MAX_VALUE);
            } else if (page.wasVisited()) {
                cursors++;
                rowLacksBytes = add(flat, page, page.cursor(), PageExport.BRIEF_CURSOR_BYTES);
            }
        }
        boolean fits = cursors <= PageExport.MAX_CURSORS && out.size() > 0 && out.size() <= maxBytes;
        return fits ? out.build(key) : null;
    }

    private static boolean hasExcerpts(byte[] flat) {
        boolean wasOfEntries = false;
        for (FlatPages.Walk page = new FlatPages.Walk(flat); page.next() && (!wasOfEntries || page.adjoins()); ) {
            wasOfEntries = page.isOfEntries();
        }
        return wasOfEntries;
    }

    /** Adds about so many bytes of a page, from the cell at a cursor on. Returns how many of those the page was too short for. */
    private int add(byte[] flat, FlatPages.Walk page, int cursor, int wantedBytes) {
        boolean more = page.read(reader).next();
        if (more && PageExport.moveToCursor(reader, page.cellsStart + cursor, page.cellsEnd)) {
            out.addBound(reader.name(), 0, reader.nameLength());
        } else {
            out.addBound(flat, page.fromStart, page.fromLength);
        }
        cells.clear();
        for (; more && cells.size() < wantedBytes; more = reader.next()) {
            cells.add(reader);
        }
        if (more) {
            out.addBound(reader.name(), 0, reader.nameLength());
        } else {
            out.addBound(flat, page.untilStart, page.untilLength);
        }
        out.addCells(cells.array(), cells.size());
        return wantedBytes - cells.size();
    }
}
