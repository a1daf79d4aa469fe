package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.Arrays;

/**
 * Decides how far a load reads beyond what was asked for, and whether the cache keeps it.
 *
 * <p>Keys often walk through a map in step, as when each reads the entry of a week ago. A miss therefore brings the next
 * few dozen entries too, which lie in the same block. The amount is drawn afresh for each load, or all keys would run out
 * together. A key that comes straight back for what follows gets twice as much each time, as a file's reader would.
 *
 * <p>It remembers only the latest loads, in small tables by the key's hash, where a collision costs no more than a load.
 */
final class ReadAhead {
    private static final int MIN_BYTES = 96;
    private static final int SPREAD_BYTES = 640;
    private static final int MAX_BYTES = 256 << 10;

    /** A scan that brings more than this is kept only if its key was scanned lately too. */
    private static final int LARGE_SCAN_BYTES = 8 << 10;

    /** One earlier scan can be chance: among 25,000 keys that are billed at random, it is for one in a hundred. */
    private static final int SCANS_TO_ENTER_A_FULL_CACHE = 2;

    private static final int SLOTS = 256;

    /** A cold key's first event seldom makes more loads than this. */
    private static final int LOADS_BEFORE_A_BURST = 6;

    private static final int LOADS_PER_BURST = 64;

    /** Where a key's last load ended, and how many it has made since another key last took its slot. */
    private record Walk(int hash, int untilHash, int aheadBytes, boolean wasLarge, boolean cached, int loads) {}

    private final Walk[] walks = new Walk[SLOTS];
    private final int[] scannedLately = new int[SLOTS];
    private final byte[] scans = new byte[SLOTS];
    private long draws;

    /** Adds to a query that wants read-ahead. */
    PageQuery extend(int hash, PageQuery query) {
        if (query.aheadBytes() == 0) {
            return query;
        }
        long mixed = (hash + ++draws * 0x9E3779B97F4A7C15L) * 0xBF58476D1CE4E5B9L;
        int bytes = MIN_BYTES + (int) ((mixed >>> 40) % SPREAD_BYTES);
        if (continues(hash, query)) {
            bytes = Math.max(bytes, 2 * walks[slotOf(hash)].aheadBytes());
        }
        return query.withAheadBytes(Math.min(Math.max(bytes, query.aheadBytes()), MAX_BYTES));
    }

    /**
     * Notes an answer, and returns whether it is worth caching. A whole history that is read once would push out pages that
     * are used all the time, and cutting it into pages would cost as much as reading it.
     */
    boolean onLoaded(int hash, PageQuery query, Page last, int bytes, boolean isCacheFull) {
        int slot = slotOf(hash);
        boolean cached = true;
        boolean isLarge = query.wantedBytes() > LARGE_SCAN_BYTES && bytes > LARGE_SCAN_BYTES + query.aheadBytes();
        if (isLarge) {
            // A lazy scan begins with small loads. That they were kept earns the rest no place in a full cache.
            boolean isSameScan = continues(hash, query) && (walks[slot].wasLarge() || !isCacheFull);
            int earlierScans = scannedLately[slot] == hash + 1 ? scans[slot] : 0;
            cached =
                    isSameScan ? walks[slot].cached() : earlierScans >= (isCacheFull ? SCANS_TO_ENTER_A_FULL_CACHE : 1);
            scannedLately[slot] = hash + 1;
            scans[slot] = (byte) Math.clamp(earlierScans + (isSameScan ? 0L : 1L), 1, SCANS_TO_ENTER_A_FULL_CACHE);
        }
        int loads = (loadsOf(hash) + 1) % LOADS_PER_BURST;
        walks[slot] = new Walk(hash, Arrays.hashCode(last.until()), query.aheadBytes(), isLarge, cached, loads);
        return cached;
    }

    /** Whether a key has just begun to miss again and again. That is said for a few loads, and then not for many. */
    boolean beginsABurst(int hash) {
        return loadsOf(hash) / LOADS_BEFORE_A_BURST == 1;
    }

    private int loadsOf(int hash) {
        Walk walk = walks[slotOf(hash)];
        return walk != null && walk.hash() == hash ? walk.loads() : 0;
    }

    private boolean continues(int hash, PageQuery query) {
        Walk walk = walks[slotOf(hash)];
        return walk != null && walk.hash() == hash && walk.untilHash() == Arrays.hashCode(query.from());
    }

    private static int slotOf(int hash) {
        return hash & (SLOTS - 1);
    }
}
