package dev.tidewater.engine.storage.cell;

import java.util.ArrayList;
import java.util.List;

/** Collects cells, which must come in order, as an unbroken row of pages. Each page ends with the cell that takes it to a size. */
public final class PageRow {
    private final List<Page> pages = new ArrayList<>();
    private final CellWriter cells = new CellWriter();
    private final int pageBytes;
    private byte[] pageFrom;
    private int earlierBytes;

    public PageRow(byte[] from, int pageBytes) {
        this.pageFrom = from;
        this.pageBytes = pageBytes;
    }

    /** Adds the cell that a reader stands on. */
    public void add(CellReader cell) {
        if (cells.size() >= pageBytes) {
            endPage(cell.copyName());
        }
        cells.add(cell);
    }

    /** See {@link CellWriter#addFollowing}. */
    public void addFollowing(CellReader reader, byte[] bound, int maxSize) {
        cells.addFollowing(reader, bound, Math.min(pageBytes, maxSize - earlierBytes));
    }

    public int size() {
        return earlierBytes + cells.size();
    }

    public List<Page> finish(byte[] until) {
        endPage(until);
        return pages;
    }

    private void endPage(byte[] until) {
        pages.add(new Page(pageFrom, until, cells.toArray()));
        earlierBytes += cells.size();
        pageFrom = until;
        cells.clear();
    }
}
