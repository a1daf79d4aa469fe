package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.worker.cache.CachedPage.Depth;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open key's pages, and where its last value and the last two other cells that it read were found. The usual event then neither
 * searches a page to read them nor to overwrite them. Each of the three has a numbered slot.
 *
 * <p>The slots are fields, because another object would cost each event a read from main memory.
 */
final class RecentCells extends SortedPages {
    static final int NONE = -1;
    static final int SLOTS = 3;

    private static final int VALUE = 0;
    private static final int NEWER = 1;
    private static final int OLDER = 2;

    /** Null while the slot is empty. */
    private byte @Nullable [] valueName;

    private byte @Nullable [] newerName;
    private byte @Nullable [] olderName;

    /** Null while it is not known where the cell lies. */
    private @Nullable CachedPage valuePage;

    private @Nullable CachedPage newerPage;
    private @Nullable CachedPage olderPage;

    /** Packed by {@link CellPlace}. */
    private int valuePlace;

    private int newerPlace;
    private int olderPlace;

    RecentCells(int capacity) {
        super(capacity);
    }

    /** The slot that says where a cell with this name lies, or {@link #NONE}. */
    int slotOf(byte[] name) {
        int slot = slotNamed(name);
        return pageIn(slot) == null || placeIn(slot) == CellPlace.ABSENT ? NONE : slot;
    }

    byte @Nullable [] nameIn(int slot) {
        return switch (slot) {
            case VALUE -> valueName;
            case NEWER -> newerName;
            default -> olderName;
        };
    }

    /** Null for {@link #NONE}. */
    @Nullable
    CachedPage pageIn(int slot) {
        return switch (slot) {
            case VALUE -> valuePage;
            case NEWER -> newerPage;
            case OLDER -> olderPage;
            default -> null;
        };
    }

    int placeIn(int slot) {
        return switch (slot) {
            case VALUE -> valuePlace;
            case NEWER -> newerPlace;
            default -> olderPlace;
        };
    }

    /** @param name must be short enough to be shared with other keys, so that comparing it does not wait for main memory */
    void remember(byte[] name, boolean inMap, @Nullable CachedPage page, int place) {
        int slot = slotNamed(name);
        if (slot == NONE) {
            slot = inMap ? NEWER : VALUE;
            if (inMap || valueName != null) {
                set(OLDER, newerName, newerPage, newerPlace);
                set(NEWER, valueName, valuePage, valuePlace);
            }
        }
        set(slot, name, page, place);
    }

    void set(int slot, byte @Nullable [] name, @Nullable CachedPage page, int place) {
        switch (slot) {
            case VALUE -> {
                valueName = name;
                valuePage = page;
                valuePlace = place;
            }
            case NEWER -> {
                newerName = name;
                newerPage = page;
                newerPlace = place;
            }
            default -> {
                olderName = name;
                olderPage = page;
                olderPlace = place;
            }
        }
    }

    /** Finds the cells that have moved, and empties the slots of those that it cannot place. */
    void locateAll(CellReader reader) {
        for (int slot = 0; slot < SLOTS; slot++) {
            byte[] name = nameIn(slot);
            if (name == null || pageIn(slot) != null) {
                continue;
            }
            CachedPage page = covering(name);
            boolean found = page != null && reader.reset(page.cells).seek(name) && reader.compareTo(name) == 0;
            if (page == null || (found && !CellPlace.fits(reader))) {
                set(slot, null, null, CellPlace.ABSENT);
            } else {
                set(slot, name, page, found ? CellPlace.of(reader) : CellPlace.ABSENT);
            }
        }
    }

    boolean hasRecentCellIn(CachedPage page) {
        for (int slot = 0; slot < SLOTS; slot++) {
            byte[] name = nameIn(slot);
            if (name != null && page.covers(name)) {
                return true;
            }
        }
        return false;
    }

    /** Must hear of every page whose cells move. */
    void forgetCellsIn(CachedPage page) {
        if (page == valuePage) {
            valuePage = null;
        }
        if (page == newerPage) {
            newerPage = null;
        }
        if (page == olderPage) {
            olderPage = null;
        }
    }

    @Override
    int remove(CachedPage page) {
        forgetCellsIn(page);
        return super.remove(page);
    }

    /** The page that the next event is most likely to need. */
    @Nullable
    CachedPage likelyPage() {
        return valuePage != null && valuePlace != CellPlace.ABSENT ? valuePage : first();
    }

    /** Touches what the next event is likely to read, for {@link KeyTable#warm}. The result means nothing. */
    int touchLikely(Depth depth) {
        if (newerPage == null && olderPage == null) {
            return touchRecent(depth);
        }
        return touch(valuePage, valuePlace, depth)
                + touch(newerPage, newerPlace, depth)
                + touch(olderPage, olderPlace, depth);
    }

    private int slotNamed(byte[] name) {
        if (Arrays.equals(name, valueName)) {
            return VALUE;
        }
        if (Arrays.equals(name, olderName)) {
            return OLDER;
        }
        return Arrays.equals(name, newerName) ? NEWER : NONE;
    }

    private static int touch(@Nullable CachedPage page, int place, Depth depth) {
        if (page == null) {
            return 0;
        }
        return depth == Depth.LIKELY_CELLS && place != CellPlace.ABSENT
                ? page.cells[CellPlace.valueStart(place) - 1] + page.cells[CellPlace.end(place) - 1]
                : page.touch(depth);
    }
}
