package dev.tidewater.engine.storage.cell;

import java.util.ArrayList;
import java.util.List;

/** Keeps names that are {@linkplain PageQuery#maxNameBytes too long for a query} out of its answer, so that the asker knows how large that can be. */
public final class LongNames {
    private LongNames() {}

    /** Ends an unbroken row of pages at a prefix of its first name that is too long. That prefix is itself too long, which tells the asker why. */
    public static List<Page> cutBefore(PageQuery query, List<Page> row) {
        if (query.maxNameBytes() == 0) {
            return row;
        }
        List<Page> kept = new ArrayList<>(row.size());
        for (Page page : row) {
            kept.add(cutBefore(query, page));
            if (kept.getLast().until().length > query.maxNameBytes()) {
                break;
            }
        }
        return kept;
    }

    private static Page cutBefore(PageQuery query, Page page) {
        CellWriter kept = new CellWriter();
        byte[] last = CellNames.later(query.from(), page.from());
        byte[] until = page.until();
        CellReader cell = new CellReader().reset(page.cells());
        while (cell.next()) {
            // An answer cannot end where it must start.
            if (cell.nameLength() > query.maxNameBytes() && cell.compareTo(last) > 0) {
                until = cell.copyName();
                break;
            }
            kept.add(cell);
            last = CellNames.later(last, cell.copyName());
        }
        return new Page(page.from(), CellNames.separator(last, until, query.maxNameBytes()), kept.toArray());
    }
}
