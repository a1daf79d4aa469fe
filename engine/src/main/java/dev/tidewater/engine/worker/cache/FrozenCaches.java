package dev.tidewater.engine.worker.cache;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The caches of earlier epochs on the same worker, from which a range takes the keys that nobody has changed since. A range has one
 * when it comes home, and when it is the part of a cut range that stays.
 *
 * <p>A frozen cache goes on answering other owners, and may have the only copy in memory of its last writes. So a key is copied when it is
 * first used, and the other keys are moved over only when that cache has been closed.
 */
final class FrozenCaches {
    private static final class Frozen {
        final RangeCache cache;
        final IntPredicate isUnchanged;
        int nextSlot;

        Frozen(RangeCache cache, IntPredicate isUnchanged) {
            this.cache = cache;
            this.isUnchanged = isUnchanged;
        }
    }

    private final List<Frozen> caches = new ArrayList<>();

    void add(RangeCache cache, IntPredicate isUnchanged) {
        caches.add(new Frozen(cache, isUnchanged));
    }

    boolean isEmpty() {
        return caches.isEmpty();
    }

    void clear() {
        caches.clear();
    }

    /** Gives a new key what a frozen cache has of it. */
    void fill(CachedKey key, RangeCache heir) {
        for (Frozen frozen : caches) {
            KeyTable table = frozen.cache.table();
            int slot = table.slotOf(key.hash, key.key);
            if (slot == KeyTable.NONE || !frozen.isUnchanged.test(key.hash)) {
                continue;
            }
            CachedKey old = table.at(slot);
            if (old == null) {
                heir.inherit(key, table.pagesAt(slot));
                return;
            }
            if (old.pageCount() > 0) {
                heir.account(take(old, key, frozen.cache.isClosed()));
                return;
            }
        }
    }

    /** Has the heir look up the keys in some slots of a closed cache. Returns whether there was such a cache. */
    boolean drain(int slots, RangeCache heir) {
        Frozen frozen =
                caches.stream().filter(it -> it.cache.isClosed()).findFirst().orElse(null);
        if (frozen == null) {
            return false;
        }
        KeyTable table = frozen.cache.table();
        int end = Math.min(table.capacity(), frozen.nextSlot + slots);
        for (; frozen.nextSlot < end; frozen.nextSlot++) {
            int slot = frozen.nextSlot;
            if (table.isFree(slot) || !frozen.isUnchanged.test(table.hashAt(slot))) {
                continue;
            }
            CachedKey old = table.at(slot);
            if (old == null) {
                heir.inherit(table.packedAt(slot));
            } else {
                heir.addIfAbsent(old.key, old.hash);
            }
        }
        if (end == table.capacity()) {
            caches.remove(frozen);
        }
        return true;
    }

    /** @param moves whether the old key may lose its pages. Cells are overwritten in place, so two keys can never share them. */
    private static int take(CachedKey old, CachedKey key, boolean moves) {
        if (old.flat() != null) {
            return key.takeFlat(old, moves);
        }
        int growth = 0;
        for (CachedPage page = old.first(); page != null; page = old.ceiling(page.until)) {
            if (moves) {
                old.remove(page);
            }
            growth += key.add(page.asLoaded(moves ? page.cells : page.cells.clone()));
        }
        return growth;
    }
}
