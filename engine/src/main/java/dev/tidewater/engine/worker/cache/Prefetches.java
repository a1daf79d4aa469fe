package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads the pages that a range's keys are about to walk into. Nothing waits for them.
 *
 * <p>Keys often step on together, as when a quarter hour begins, and so all ask just when the worker is busiest. What there is no
 * time for is therefore put off. It is not dropped, since a key may not ask again before it needs the page.
 */
final class Prefetches {
    private static final int MAX_PUT_OFF = 32_768;
    private static final int MAX_PASSED_OVER = 128;

    private record Wish(CachedKey key, byte[] name) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Wish that && key == that.key && Arrays.equals(name, that.name);
        }

        @Override
        public int hashCode() {
            return 31 * key.hash + Arrays.hashCode(name);
        }

        boolean isOpen() {
            return key.pageCount() > 0 && key.covering(name) == null;
        }
    }

    private final RangeCache cache;
    private final IntPredicate isAtHand;
    private final BooleanSupplier takeTurn;
    private final SequencedSet<Wish> putOff = new LinkedHashSet<>();

    /**
     * @param isAtHand whether the key with a hash can be read from this worker's disk
     * @param takeTurn says whether there is time for one more load now, and counts it
     */
    Prefetches(RangeCache cache, IntPredicate isAtHand, BooleanSupplier takeTurn) {
        this.isAtHand = isAtHand;
        this.cache = cache;
        this.takeTurn = takeTurn;
    }

    void add(CachedKey key, List<byte[]> names) {
        for (byte[] name : names) {
            Wish wish = new Wish(key, name);
            boolean mustWait = isAtHand.test(key.hash) ? !settle(wish) : wish.isOpen();
            if (mustWait && putOff.size() < MAX_PUT_OFF) {
                putOff.add(wish);
            }
        }
    }

    /** Keys land one after another in a move, so those that have not must not hold up the rest. */
    void catchUp() {
        int passes = Math.min(putOff.size(), MAX_PASSED_OVER);
        while (!putOff.isEmpty() && passes > 0) {
            Wish wish = putOff.getFirst();
            if (!isAtHand.test(wish.key().hash)) {
                putOff.addLast(wish);
                passes--;
            } else if (settle(wish)) {
                putOff.removeFirst();
            } else {
                return;
            }
        }
    }

    void clear() {
        putOff.clear();
    }

    /** Returns false if it must wait. */
    private boolean settle(Wish wish) {
        if (!wish.isOpen()) {
            return true;
        }
        if (!cache.hasRoomForPrefetch() || !takeTurn.getAsBoolean()) {
            return false;
        }
        byte[] name = wish.name();
        cache.load(wish.key(), new PageQuery(wish.key().bytes(), name, CellNames.after(name), 1, 1), () -> {});
        return true;
    }
}
