package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import java.util.Arrays;

/**
 * Says which idle pages the {@link Evictor}'s clock must spare. A key may step through a map only once in many minutes. If pages that are
 * used once pushed out its read-ahead meanwhile, all keys would miss at their next step, together. So such a key keeps a fair share of
 * read-ahead. It also keeps the cells that it used last, which it needs even sooner. See journal/decisions/a-full-cache.md.
 */
final class WalkingKeys {
    /** A key that has not been used in so many rounds is spared nothing, since it may have stopped for good. */
    private static final int IDLE_ROUNDS = 256;

    /** The read-ahead at one place may take about this part of what the cache has for each key. */
    private static final int ROWS_PER_KEY = 7;

    private static final int MIN_ROW_BYTES = 192;
    private static final int SPREAD = 64;

    private final KeyTable table;
    private final CacheShare share;

    private long sparedBytes;

    /** The row of read-ahead that the hand is in: whose it is, where its last page ended, and how much more it may keep. */
    private int rowHash;

    private byte[] rowUntil = CellNames.FIRST;
    private int rowBytesLeft;

    WalkingKeys(KeyTable table, CacheShare share) {
        this.table = table;
        this.share = share;
    }

    void endRound() {
        sparedBytes = 0;
    }

    static void onPassed(CachedKey key) {
        key.idleRounds = (short) Math.min(key.idleRounds + 1, IDLE_ROUNDS);
    }

    /** How much of a page, from its cursor on, is worth keeping as read-ahead. It must be shown all of a key's pages in order. */
    int bytesAheadIn(CachedKey key, CachedPage page) {
        if (!page.liesAhead()) {
            return 0;
        }
        boolean goesOn = key.hash == rowHash && Arrays.equals(page.from, rowUntil);
        int bytes = page.lastCall != 0 ? rowBytesOf(key) : goesOn ? rowBytesLeft : 0;
        rowHash = key.hash;
        rowUntil = page.until;
        rowBytesLeft = Math.max(0, bytes - Math.max(0, page.cells.length - page.cursor));
        return bytes;
    }

    /** A stretch from the middle of a map does not count. If it is not on the key's way, it was most likely read at random. */
    static boolean isAtWorkIn(CachedKey key, CachedPage page) {
        boolean isStretch = page.cells.length > MIN_ROW_BYTES / 2
                && page.endsInAMap()
                && CellNames.areEntries(page.from, page.until);
        return key.walks && !isStretch && key.pages().hasRecentCellIn(page);
    }

    /** Returns whether a key may keep so much more of the room that all share, and then counts it. */
    boolean spare(CachedKey key, int bytes, long roomBytes) {
        boolean isSpared = key.idleRounds < IDLE_ROUNDS && sparedBytes + bytes < roomBytes;
        sparedBytes += isSpared ? bytes : 0;
        return isSpared;
    }

    /** Keys get from half to one and a half times the mean, or they would all run out together. */
    private int rowBytesOf(CachedKey key) {
        long mean = Math.max(MIN_ROW_BYTES, share.usedBytes() / Math.max(1, table.size()) / ROWS_PER_KEY);
        return (int) Math.min(Integer.MAX_VALUE / 2, mean / 2 + mean * (key.hash % SPREAD) / SPREAD);
    }
}
