package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A page where it lies, whether its key is flat or open. It is valid until the key changes. The last fields are those of {@link CachedPage}.
 *
 * @param adjoins whether it starts where the page before it ends
 * @param isOfEntries whether all its names are entries of one map or list
 */
record PageView(
        Part from,
        Part until,
        Part cells,
        boolean adjoins,
        boolean isOfEntries,
        int lastCall,
        int cursor,
        boolean walked,
        boolean passed,
        boolean isOnTheWay) {

    /** Some bytes of an array. */
    record Part(byte[] array, int start, int length) {
        static Part of(byte[] all) {
            return new Part(all, 0, all.length);
        }

        /** As {@link dev.tidewater.engine.storage.cell.CellNames#compare}. */
        int compareTo(byte[] name) {
            return Arrays.compareUnsigned(array, start, end(), name, 0, name.length);
        }

        int end() {
            return start + length;
        }
    }

    static PageView of(CachedPage page, @Nullable CachedPage before, boolean passed) {
        return new PageView(
                Part.of(page.from),
                Part.of(page.until),
                Part.of(page.cells),
                before != null && Arrays.equals(before.until, page.from),
                CellNames.areEntries(page.from, page.until),
                page.lastCall,
                page.cursor,
                page.walked,
                passed,
                page.isOnTheWay);
    }

    CellReader read(CellReader reader) {
        return reader.reset(cells.array, cells.start, cells.length);
    }

    int bytesFrom(int position) {
        return Math.max(0, cells.length - position);
    }
}
