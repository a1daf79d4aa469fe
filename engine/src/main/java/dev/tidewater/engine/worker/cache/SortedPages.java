package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Pages that do not overlap, in the order of their names. Most keys have a few, which lie in an array. A key with many
 * has a tree, so that adding a page costs little however large the key is.
 *
 * <p>{@link RecentCells} extends this rather than holding one, which saves every event a read from main memory.
 */
class SortedPages {
    private static final int MAX_ARRAY_PAGES = 64;

    /** The tree's node, and bounds that no other key shares. */
    private static final int TREE_BYTES_PER_PAGE = 96;

    /** Once there is a tree, it holds only the two pages that were last found there, as long as they are in it. */
    private CachedPage[] array;

    private @Nullable TreeMap<byte[], CachedPage> tree;
    private int count;

    /**
     * Where in the array the last four searches found their pages: a byte each, counted from 1, with the latest lowest. Those
     * pages are tried first, since each step of a search waits for main memory. They are only guesses, so pages may move.
     */
    private int recentPlaces;

    SortedPages(int capacity) {
        array = new CachedPage[capacity];
    }

    final int pageCount() {
        return count;
    }

    final boolean hasManyPages() {
        return tree != null;
    }

    final @Nullable CachedPage first() {
        return tree == null ? array[0] : valueOf(tree.firstEntry());
    }

    final @Nullable CachedPage covering(byte[] name) {
        if (tree != null) {
            return coveringIn(tree, name);
        }
        for (int places = recentPlaces; places != 0; places >>>= Byte.SIZE) {
            CachedPage page = at((places & 0xFF) - 1);
            if (page != null && page.covers(name)) {
                return page;
            }
        }
        int place = countBefore(name, true);
        if (place == 0 || CellNames.compare(name, array[place - 1].until) >= 0) {
            return null;
        }
        recentPlaces = recentPlaces << Byte.SIZE | place;
        return array[place - 1];
    }

    /** A row of timers, like any queue, is written at its two ends. */
    private @Nullable CachedPage coveringIn(NavigableMap<byte[], CachedPage> pages, byte[] name) {
        for (CachedPage recent : array) {
            if (recent != null && recent.covers(name)) {
                return recent;
            }
        }
        CachedPage page = valueOf(pages.floorEntry(name));
        if (page == null || CellNames.compare(name, page.until) >= 0) {
            return null;
        }
        if (array[0] != null) {
            array[1] = array[0];
        }
        array[0] = page;
        return page;
    }

    /** For {@link KeyTable#warm}. The result means nothing. */
    final int touchArray() {
        return array.length;
    }

    /** The same for the pages that were found lately. */
    final int touchRecent(CachedPage.Depth depth) {
        int sum = 0;
        for (int places = recentPlaces; places != 0; places >>>= Byte.SIZE) {
            CachedPage page = at((places & 0xFF) - 1);
            if (page != null) {
                sum += page.touch(depth);
            }
        }
        return sum;
    }

    /** The first page that starts at a name or later. */
    final @Nullable CachedPage ceiling(byte[] name) {
        return tree == null ? at(countBefore(name, false)) : valueOf(tree.ceilingEntry(name));
    }

    /** The last page that starts before a name. */
    final @Nullable CachedPage lower(byte[] name) {
        return tree == null ? at(countBefore(name, false) - 1) : valueOf(tree.lowerEntry(name));
    }

    /** The page that has what the asker of a query needs first. */
    final @Nullable CachedPage answering(PageQuery query) {
        CachedPage page = query.backward() ? lower(query.until()) : covering(query.from());
        return page != null && query.isAnsweredBy(page.from, page.until) ? page : null;
    }

    /** Returns how many bytes that adds to memory. */
    final int add(CachedPage page) {
        int growth = page.footprint();
        if (tree == null && count == MAX_ARRAY_PAGES) {
            tree = new TreeMap<>(CellNames::compare);
            for (int i = 0; i < count; i++) {
                tree.put(array[i].from, array[i]);
            }
            array = new CachedPage[2];
            recentPlaces = 0;
            growth += count * TREE_BYTES_PER_PAGE;
        }
        if (tree != null) {
            tree.put(page.from, page);
            growth += TREE_BYTES_PER_PAGE;
        } else {
            int index = countBefore(page.from, false);
            if (count == array.length) {
                array = Arrays.copyOf(array, count + 1 + count / 2);
            }
            System.arraycopy(array, index, array, index + 1, count - index);
            array[index] = page;
        }
        count++;
        return growth;
    }

    /** For a page that follows all the others, and for which the constructor made room. */
    final void append(CachedPage page) {
        array[count++] = page;
    }

    /** Not for a key that has many pages. */
    final int footprint() {
        int bytes = 0;
        for (int i = 0; i < count; i++) {
            bytes += array[i].footprint();
        }
        return bytes;
    }

    /** Not for a key that has many pages. */
    final boolean hasPinnedPage() {
        for (int i = 0; i < count; i++) {
            if (array[i].pins > 0) {
                return true;
            }
        }
        return false;
    }

    /** Returns how many bytes that frees. */
    int remove(CachedPage page) {
        if (tree != null) {
            CachedPage removed = tree.remove(page.from);
            for (int i = 0; i < array.length; i++) {
                if (array[i] == removed) {
                    Arrays.fill(array, i, i + 1, null);
                }
            }
            count--;
            return page.footprint() + TREE_BYTES_PER_PAGE;
        }
        int index = countBefore(page.from, false);
        System.arraycopy(array, index + 1, array, index, --count - index);
        Arrays.fill(array, count, count + 1, null);
        return page.footprint();
    }

    private int countBefore(byte[] name, boolean orAt) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (CellNames.compare(array[middle].from, name) < (orAt ? 1 : 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Not for a key that has many pages. */
    final @Nullable CachedPage at(int index) {
        return index >= 0 && index < count ? array[index] : null;
    }

    private static @Nullable CachedPage valueOf(Map.@Nullable Entry<byte[], CachedPage> entry) {
        return entry == null ? null : entry.getValue();
    }
}
