package dev.tidewater.engine.worker.cache;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What memory holds of one key. */
public final class CachedKey extends RecentCells {
    private static final int OVERHEAD_BYTES = 168;

    final byte[] key;
    final int hash;

    /** The loads in flight, oldest first. Null if there is none. */
    @Nullable
    List<PageLoad> loads;

    private boolean retained;

    /** Only while it is retained. */
    BulkLoads.@Nullable OfKey bulk;

    /** The commit in which the two positions below are valid. They let a hot key overwrite its own records. */
    private long markedIn;

    private int groupPosition;
    private long upsertPosition;

    /**
     * A value that is newer than the pages, and not in the commit yet.
     */
    @Nullable
    Unencoded<?> held;

    /** What an earlier owner had of a key that this one has not used yet. Such a key has no pages, and nobody holds it. */
    byte @Nullable [] packed;

    /** Cleared by the clock that evicts. */
    boolean packedLately;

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

    /** Whether a glance shows that it has some state. If not, it may have some all the same. */
    public boolean plainlyHasState() {
        CachedPage page = likelyPage();
        return held != null || (page != null && page.cells.length > 0);
    }

    /** Whether any read of it would miss. */
    public boolean isCold() {
        return pageCount() == 0 && held == null;
    }

    public boolean isHolding() {
        return held != null;
    }

    /** While calls wait to run on this key, the object must stay in its cache even if all its pages go. */
    public void setRetained(boolean isRetained) {
        retained = isRetained;
        if (!isRetained) {
            dropBulk();
        }
    }

    void dropBulk() {
        if (bulk != null) {
            bulk.drop();
        }
    }

    boolean isUnused() {
        return pageCount() == 0 && packed == null && loads == null && held == null && !retained;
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
}
