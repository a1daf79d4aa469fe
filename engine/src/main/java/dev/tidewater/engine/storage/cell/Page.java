package dev.tidewater.engine.storage.cell;

import java.util.ArrayList;
import java.util.List;

/** All the cells that a key has from one name up to but not including another. It holds no deletions. */
public record Page(byte[] from, byte[] until, byte[] cells) {
    /** The state of a key that has none. */
    public static final Page NOTHING = new Page(CellNames.FIRST, CellNames.LAST, new byte[0]);

    /** The same as an unbroken row of pages, each of which ends with the cell that takes it to so many bytes. */
    public List<Page> cut(int pageBytes) {
        if (cells.length <= 2 * pageBytes) {
            return List.of(this);
        }
        List<Page> row = new ArrayList<>();
        CellReader reader = new CellReader().reset(cells);
        CellWriter writer = new CellWriter();
        byte[] start = from;
        while (reader.next()) {
            if (writer.size() >= pageBytes) {
                row.add(new Page(start, reader.copyName(), writer.toArray()));
                start = row.getLast().until();
                writer.clear();
            }
            writer.add(reader);
            writer.addFollowing(reader, until, pageBytes);
        }
        row.add(new Page(start, until, writer.toArray()));
        return row;
    }
}
