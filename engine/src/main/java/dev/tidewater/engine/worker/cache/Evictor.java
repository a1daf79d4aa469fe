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

    /** A key that has had no event in so many rounds loses even the pages on its way, since it may have stopped for good. */
    private static final int ROUNDS_ON_THE_WAY = 256;

    private static final double SHARE_OF_WHOLE_PAGES_AHEAD = 0.5;
    private static final double SHARE_OF_ALL_PAGES_AHEAD = 0.7;

    /** A page that is cut short keeps from this much to twice as much, or else all keys would run out together. */
    private static final int MIN_SHORT_BYTES = 96;

    private static final int MAX_SHORT_BYTES = 256;

    private final KeyTable table;
    private final CacheShare share;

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

    private boolean sparesWrites;

    /** In this round of the hand. */
    private long sparedBytes;

    private long bytesOnTheWay;
    private int rounds;

    /** {@link #snapshotThrough} as each of the latest rounds ended. */
    private final long[] snapshotByRound = new long[ROUNDS_ON_THE_WAY];

    Evictor(KeyTable table, CacheShare share) {
        this.table = table;
        this.share = share;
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

    void snapshotHolds(long commit) {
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
            if (!sparesWrites && key.outgrows(ROOMY_KEY_BYTES)) {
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
            }
            handName = CellNames.FIRST;
            isHandKeyUnflushed = false;
            hand = (hand + 1) % table.capacity();
            if (hand == 0) {
                snapshotByRound[Math.floorMod(rounds++, ROUNDS_ON_THE_WAY)] = snapshotThrough;
                bytesOnTheWay = 0;
                sparedBytes = 0;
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
        }
        sweep(key, page);
        return true;
    }

    private void sweepFlat(CachedKey key, byte[] flat) {
        int writtenBytes = FlatPages.bytesWrittenAfter(flat, snapshotThrough);
        unflushedBytesPassed += writtenBytes > 0 ? writtenBytes + key.footprint() : 0;
        int idleBytes = FlatPages.idleBytesAhead(flat, snapshotThrough);
        if (idleBytes == 0
                || (idleBytes != FlatPages.UNKNOWN && takeRoomAhead(key, idleBytes, SHARE_OF_WHOLE_PAGES_AHEAD))) {
            FlatPages.clearUsedLately(flat);
            return;
        }
        for (CachedPage page = key.first(); page != null; page = after(key, page)) {
            sweep(key, page);
        }
        key.flatten();
    }

    private void evictPassedPages(CachedKey key) {
        for (CachedPage page = key.first(); page != null; page = after(key, page)) {
            if (page.passed) {
                sweep(key, page);
            }
        }
    }

    private static @Nullable CachedPage after(CachedKey key, CachedPage page) {
        return key.ceiling(page.until);
    }

    private void sweep(CachedKey key, CachedPage page) {
        if (!evicts(key, page)) {
            return;
        }
        share.account(-key.remove(page));
        int bytes = shortBytesOf(key);
        if (page.liesAhead()
                && !isShort(page)
                && takeRoomAhead(key, CachedPage.wayBytes(bytes), SHARE_OF_ALL_PAGES_AHEAD)) {
            Page part = share.memory.export.atCursor(key, page, bytes);
            if (part.cells().length <= MAX_SHORT_BYTES) {
                share.account(key.add(page.shortenedTo(part, share.memory.editor.names)));
            }
        }
    }

    private void leave(CachedKey key) {
        if (key.packed != null && !key.packedLately) {
            key.dropPacked();
        }
        key.packedLately = false;
        if (key.isUnused()) {
            key.flatten();
            share.account(-key.footprint());
            table.removeAt(hand);
        }
    }

    /**
     * A key may step through a map only once in many minutes. If pages that are used once pushed out its read-ahead meanwhile, all keys
     * would miss at their next step, together. So such pages may keep half of the cache, unless their map ends in them. Beyond that they
     * are cut short, which costs their keys an earlier prefetch and no miss.
     */
    private boolean staysOnTheWay(CachedKey key, CachedPage page) {
        double limit = isShort(page) ? SHARE_OF_ALL_PAGES_AHEAD : SHARE_OF_WHOLE_PAGES_AHEAD;
        return page.liesAhead() && takeRoomAhead(key, CachedPage.wayBytes(page.cells.length), limit);
    }

    private boolean takeRoomAhead(CachedKey key, int bytes, double shareOfCache) {
        boolean hasStopped = (key.hash + rounds) % ROUNDS_ON_THE_WAY == 0
                && key.lastCommit() <= snapshotByRound[Math.floorMod(rounds, ROUNDS_ON_THE_WAY)];
        boolean hasRoom = !hasStopped && bytesOnTheWay + bytes < shareOfCache * share.usedBytes();
        bytesOnTheWay += hasRoom ? bytes : 0;
        return hasRoom;
    }

    private static boolean isShort(CachedPage page) {
        return page.cells.length <= MAX_SHORT_BYTES;
    }

    private static int shortBytesOf(CachedKey key) {
        return MIN_SHORT_BYTES + key.hash % MIN_SHORT_BYTES;
    }

    private boolean evicts(CachedKey key, CachedPage page) {
        if (page.usedLately || page.writtenIn > snapshotThrough || page.pins > 0) {
            page.usedLately = false;
            return false;
        }
        if (staysOnTheWay(key, page)) {
            return false;
        }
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
        return key.loads == null || page.writtenIn <= key.loads.getFirst().holdsThrough;
    }
}
