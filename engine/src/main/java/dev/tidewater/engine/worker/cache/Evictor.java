package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Page;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Keeps one range's cache small: it flattens the keys that have been opened, and evicts pages by a clock. It never runs during a call. */
final class Evictor {
    private static final int EVICTED_WRITE_BITS = 1 << 20;

    /** A key of this size gives up the pages that it has walked past, rather than take a larger array. */
    private static final int ROOMY_KEY_BYTES = 2048;

    /** A page is not cut short for less than this. */
    private static final int MIN_CUT_BYTES = 48;

    private static final int SMALL_CELL_BYTES = 128;

    private final KeyTable table;
    private final CacheShare share;
    private final WalkingKeys walking;

    /** By hash, the keys with writes that may no longer be in memory. A false positive costs only speed. */
    private final BitSet evictedWrites = new BitSet();

    private long snapshotThrough;

    /** The clock's hand: a slot of the table, and a name among the pages of the key there. */
    private int hand;

    private byte[] handName = CellNames.FIRST;

    /** What the hand found to be waiting for a snapshot in its last whole round, and so far in this one. */
    private long unflushedBytes;

    private long unflushedBytesPassed;
    private boolean isHandKeyUnflushed;

    /** The same for what waiting calls hold. */
    private long bytesInUse;

    private long bytesInUsePassed;

    private boolean sparesWrites;

    /** In this round of the hand. */
    private long sparedBytes;

    Evictor(KeyTable table, CacheShare share) {
        this.table = table;
        this.share = share;
        this.walking = new WalkingKeys(table, share);
    }

    boolean hasEvictedWrites(int hash) {
        return evictedWrites.get(hash % EVICTED_WRITE_BITS);
    }

    void spareWrites(boolean spare) {
        sparesWrites = spare;
    }

    long snapshotThrough() {
        return snapshotThrough;
    }

    void onFlushed(long commit) {
        snapshotThrough = Math.max(snapshotThrough, commit);
        unflushedBytes = 0;
        unflushedBytesPassed = 0;
    }

    long unflushedBytes() {
        return unflushedBytes;
    }

    /** Not while nearly all of it must stay: the hand would go round and round, on time that events need. */
    boolean isWorthSweeping() {
        return share.usedBytes() - unflushedBytes > unflushedBytes / 4;
    }

    /** Returns how many it flattened. A key that is in use waits for a later time. */
    int flattenOpenKeys(int maxKeys) {
        int flattened = 0;
        for (int left = Math.min(share.openKeys.size(), maxKeys); left > 0; left--) {
            CachedKey key = share.openKeys.removeFirst();
            if (key.unlistWhileRetained()) {
                continue;
            }
            if (key.isInUse()) {
                share.openKeys.add(key);
                continue;
            }
            // The hand would have to open the key again for them.
            if (!sparesWrites && (share.memory.isOverBudget() ? key.isOpenAndSmall() : key.outgrows(ROOMY_KEY_BYTES))) {
                evictPassedPages(key);
            }
            key.flatten();
            key.isListedAsOpen = false;
            flattened++;
        }
        return flattened;
    }

    /** Moves the clock's hand over some slots and pages, and returns whether it has gone all the way round. */
    boolean sweep(int steps) {
        for (int left = steps; left > 0; left--) {
            CachedKey key = table.at(hand);
            byte[] flat = key == null ? null : key.flat();
            if (key != null && flat != null) {
                left -= FlatPages.pageCount(flat);
                sweepFlat(key, flat);
            } else if (key != null && sweepNextPage(key)) {
                continue;
            }
            if (key != null) {
                leave(key);
            } else if (table.isInShard(hand) && table.markIdle(hand)) {
                table.removeAt(hand);
            }
            handName = CellNames.FIRST;
            isHandKeyUnflushed = false;
            hand = (hand + 1) % table.capacity();
            if (hand == 0) {
                walking.endRound();
                sparedBytes = 0;
                bytesInUse = bytesInUsePassed;
                bytesInUsePassed = 0;
                unflushedBytes = unflushedBytesPassed;
                unflushedBytesPassed = 0;
                return true;
            }
        }
        return false;
    }

    /** Returns false if the hand has passed the key's last page. */
    private boolean sweepNextPage(CachedKey key) {
        CachedPage page = key.pageCount() == 0 ? null : key.ceiling(handName);
        if (page == null) {
            return false;
        }
        handName = page.until;
        if (page.writtenIn > snapshotThrough) {
            unflushedBytesPassed += page.footprint() + (isHandKeyUnflushed ? 0 : key.footprint());
            isHandKeyUnflushed = true;
        } else if (page.pins > 0) {
            bytesInUsePassed += page.footprint();
        }
        sweep(key, page);
        return true;
    }

    private void sweepFlat(CachedKey key, byte[] flat) {
        int writtenBytes = FlatPages.bytesWrittenAfter(flat, snapshotThrough);
        unflushedBytesPassed += writtenBytes > 0 ? writtenBytes + key.footprint() : 0;
        int idleBytes = FlatPages.idleBytesIfSpared(flat, snapshotThrough);
        if (idleBytes == 0 || (idleBytes != FlatPages.UNKNOWN && walking.spare(key, idleBytes, roomAhead()))) {
            key.idleRounds = FlatPages.clearUsedLately(flat) ? 0 : key.idleRounds;
            return;
        }
        for (CachedPage page = key.first(); page != null; page = after(key, page)) {
            sweep(key, page);
        }
        key.flatten();
    }

    /** For a key that has few pages. */
    private void evictPassedPages(CachedKey key) {
        SortedPages pages = key.pages();
        for (int index = pages.pageCount() - 1; index >= 0; index--) {
            CachedPage page = pages.at(index);
            if (page != null && page.passed) {
                sweep(key, page);
            }
        }
    }

    private static @Nullable CachedPage after(CachedKey key, CachedPage page) {
        return key.ceiling(page.until);
    }

    private void sweep(CachedKey key, CachedPage page) {
        int aheadBytes = walking.bytesAheadIn(key, page);
        page.wasSpared = false;
        key.idleRounds = page.usedLately ? 0 : key.idleRounds;
        if (page.usedLately || page.writtenIn > snapshotThrough || page.pins > 0) {
            page.usedLately = false;
            return;
        }
        int keptBytes = Math.min(aheadBytes > 0 ? aheadBytes : page.cells.length, page.bytesNotWalked());
        boolean isTooLong = page.cells.length > keptBytes + MIN_CUT_BYTES;
        page.wasSpared = (aheadBytes > 0 || WalkingKeys.isAtWorkIn(key, page))
                && walking.spare(key, CachedPage.flatBytes(isTooLong ? keptBytes : page.cells.length), roomAhead());
        if ((isTooLong || !page.wasSpared) && mayEvict(key, page)) {
            share.account(-key.remove(page));
            if (page.wasSpared) {
                Page part = share.memory.export.atCursor(key, page, keptBytes);
                // One large cell is more than was spared.
                if (part.cells().length <= keptBytes + SMALL_CELL_BYTES) {
                    share.account(key.add(page.shortenedTo(part, share.memory.editor.names)));
                }
            }
        }
    }

    private void leave(CachedKey key) {
        WalkingKeys.onPassed(key);
        bytesInUsePassed += key.isRetained() && !isHandKeyUnflushed ? key.footprint() : 0;
        if (key.isUnused()) {
            key.flatten();
            share.account(-key.footprint());
            table.removeAt(hand);
            key.onEvicted();
        }
    }

    /**
     * Pages ahead give way twice as fast as writes and calls grow beyond a quarter of the cache. Otherwise nothing would be left for pages
     * that come and go, and the hand would race round and evict each load before its call had read it.
     */
    private long roomAhead() {
        long excessBytes = Math.max(0, unflushedBytes + bytesInUse - share.usedBytes() / 4);
        return share.usedBytes() * 3 / 4 - 2 * excessBytes;
    }

    private boolean mayEvict(CachedKey key, CachedPage page) {
        if (page.writtenIn == 0) {
            return true;
        }
        if (sparesWrites && sparedBytes + page.footprint() < share.usedBytes() / 4 && !hasEvictedWrites(key.hash)) {
            sparedBytes += page.footprint();
            return false;
        }
        key.dropBulk();
        // Set even if the page must stay for now. Later loads then go to our own runs, and do not hold it back in turn.
        evictedWrites.set(key.hash % EVICTED_WRITE_BITS);
        key.evictedThrough = Math.max(key.evictedThrough, page.writtenIn);
        return key.loads == null || page.writtenIn <= key.loads.getFirst().holdsThrough;
    }
}
