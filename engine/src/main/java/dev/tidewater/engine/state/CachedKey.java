package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.CellNames;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What memory holds of one key: pages that are sorted and do not overlap. */
public final class CachedKey {
    private static final int OVERHEAD_BYTES = 144;

    final byte[] key;
    final int hash;
    private CachedPage[] pages = new CachedPage[1];
    private int pageCount;

    /** Who waits for the load in flight. While there is one nothing is evicted, or its answer could be out of date. */
    @Nullable
    List<Runnable> waiters;

    int queriesInFlight;

    /** The commit in which the two positions below are valid. They let a hot key overwrite its own records. */
    private long markedIn;

    private int groupPosition;
    private long upsertPosition;

    /** Where the value that was last read lies, so that the usual event searches for nothing. */
    private byte @Nullable [] valueName;

    private @Nullable CachedPage valuePage;
    int valueStart;
    int valueLength;

    /**
     * A value that is newer than the pages, and not in the commit yet. Only a key that has written in the open commit
     * holds one, so the key stays in memory for as long as it does.
     */
    @Nullable
    Unencoded<?> held;

    CachedKey(byte[] key, int hash) {
        this.key = key;
        this.hash = hash;
    }

    public byte[] bytes() {
        return key;
    }

    public int hash() {
        return hash;
    }

    /** The commit that holds its last event, or 0 if it has had none since it was loaded. */
    public long lastCommit() {
        return markedIn;
    }

    public boolean isHolding() {
        return held != null;
    }

    public boolean isLoading() {
        return waiters != null;
    }

    /** Where this key's last group is in a commit, or -1. */
    public int groupPosition(long commit) {
        return markedIn == commit ? groupPosition : -1;
    }

    /** Where this key's last upsert is in a commit, or -1. */
    public long upsertPosition(long commit) {
        return markedIn == commit ? upsertPosition : -1;
    }

    public void mark(long commit, int newGroupPosition, long newUpsertPosition) {
        markedIn = commit;
        groupPosition = newGroupPosition;
        upsertPosition = newUpsertPosition;
    }

    int footprint() {
        return OVERHEAD_BYTES + key.length;
    }

    int pageCount() {
        return pageCount;
    }

    /** The page that the next event is most likely to need. */
    @Nullable
    CachedPage likelyPage() {
        return valuePage != null ? valuePage : pages[0];
    }

    /** The page that holds a value, if its place is known. A state's name is always the same array. */
    @Nullable
    CachedPage pageOfValue(byte[] name) {
        return name == valueName ? valuePage : null;
    }

    void rememberValue(byte[] name, CachedPage page, int start, int length) {
        valueName = name;
        valuePage = page;
        valueStart = start;
        valueLength = length;
    }

    /** Must hear of every page that is rewritten or removed. */
    void forgetValueIn(CachedPage page) {
        if (page == valuePage) {
            valuePage = null;
        }
    }

    CachedPage page(int index) {
        return pages[index];
    }

    /** The index of the page that covers a name; or else {@code -1 - i}, where {@code i} is that of the page after it. */
    int find(byte[] name) {
        int low = 0;
        int high = pageCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            CachedPage page = pages[middle];
            if (CellNames.compare(name, page.from) < 0) {
                high = middle - 1;
            } else if (CellNames.compare(name, page.until) >= 0) {
                low = middle + 1;
            } else {
                return middle;
            }
        }
        return -1 - low;
    }

    /** Puts pages in the place of {@code removed} others, and returns how many bytes that adds. */
    int splice(int index, int removed, List<CachedPage> added) {
        int growth = 0;
        for (int i = index; i < index + removed; i++) {
            growth -= pages[i].footprint();
            forgetValueIn(pages[i]);
        }
        int newCount = pageCount - removed + added.size();
        if (newCount > pages.length) {
            pages = Arrays.copyOf(pages, newCount + newCount / 2);
        }
        System.arraycopy(pages, index + removed, pages, index + added.size(), pageCount - index - removed);
        for (int i = 0; i < added.size(); i++) {
            pages[index + i] = added.get(i);
            growth += added.get(i).footprint();
        }
        pageCount = newCount;
        return growth;
    }

    /** Removes some pages, and returns how many bytes that frees. */
    int removeIf(Predicate<CachedPage> unwanted) {
        int freed = 0;
        int kept = 0;
        for (int i = 0; i < pageCount; i++) {
            if (unwanted.test(pages[i])) {
                freed += pages[i].footprint();
                forgetValueIn(pages[i]);
            } else {
                pages[kept++] = pages[i];
            }
        }
        if (kept < pageCount) {
            pages = Arrays.copyOf(pages, kept + 1);
            Arrays.fill(pages, kept, kept + 1, null);
            pageCount = kept;
        }
        return freed;
    }
}
