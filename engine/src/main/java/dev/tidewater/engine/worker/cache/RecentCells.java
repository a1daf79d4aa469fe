package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.worker.cache.CachedPage.Depth;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where a key's last value and its last two map entries were found, so that the usual event neither searches a page to
 * read them nor to overwrite them. Each of the three has a numbered slot.
 *
 * <p>{@link CachedKey} extends this, and the slots are fields, because another object would cost each event a read from main memory.
 */
class RecentCells extends SortedPages {
    static final int NONE = -1;

    private static final int VALUE = 0;
    private static final int NEWER_ENTRY = 1;
    private static final int OLDER_ENTRY = 2;

    private byte @Nullable [] valueName;
    private byte @Nullable [] newerName;
    private byte @Nullable [] olderName;

    /** Null while the slot is empty. */
    private @Nullable CachedPage valuePage;

    private @Nullable CachedPage newerPage;
    private @Nullable CachedPage olderPage;

    /** Packed by {@link CellPlace}. */
    private int valuePlace;

    private int newerPlace;
    private int olderPlace;

    /** The slot that has a name, or {@link #NONE}. A value's name is always the same array. */
    final int slotOf(byte[] name) {
        if (name == valueName) {
            return valuePage == null ? NONE : VALUE;
        }
        if (olderPage != null && Arrays.equals(name, olderName)) {
            return OLDER_ENTRY;
        }
        return newerPage != null && Arrays.equals(name, newerName) ? NEWER_ENTRY : NONE;
    }

    /** Null for {@link #NONE}. */
    final @Nullable CachedPage pageIn(int slot) {
        return switch (slot) {
            case VALUE -> valuePage;
            case NEWER_ENTRY -> newerPage;
            case OLDER_ENTRY -> olderPage;
            default -> null;
        };
    }

    final int placeIn(int slot) {
        return switch (slot) {
            case VALUE -> valuePlace;
            case NEWER_ENTRY -> newerPlace;
            default -> olderPlace;
        };
    }

    final void rememberValue(byte[] name, CachedPage page, int place) {
        valueName = name;
        valuePage = page;
        valuePlace = place;
    }

    /** @param name should be shared with other keys, so that comparing it does not wait for main memory */
    final void rememberEntry(byte[] name, CachedPage page, int place) {
        if (newerPage != null) {
            olderName = newerName;
            olderPage = newerPage;
            olderPlace = newerPlace;
        }
        newerName = name;
        newerPage = page;
        newerPlace = place;
    }

    /** Must hear of every page whose cells move. */
    final void forgetCellsIn(CachedPage page) {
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
    final int remove(CachedPage page) {
        forgetCellsIn(page);
        return super.remove(page);
    }

    /** The page that the next event is most likely to need. */
    final @Nullable CachedPage likelyPage() {
        return valuePage != null ? valuePage : first();
    }

    /** Touches what the next event is likely to read, for {@link KeyTable#warm}. The result means nothing. */
    final int touchLikely(Depth depth) {
        if (newerPage == null && olderPage == null) {
            return touchRecent(depth);
        }
        return touch(valuePage, valuePlace, depth)
                + touch(newerPage, newerPlace, depth)
                + touch(olderPage, olderPlace, depth);
    }

    private static int touch(@Nullable CachedPage page, int place, Depth depth) {
        if (page == null) {
            return 0;
        }
        return depth == Depth.LIKELY_CELLS
                ? page.cells[CellPlace.valueStart(place) - 1] + page.cells[CellPlace.end(place) - 1]
                : page.touch(depth);
    }
}
