package dev.tidewater.engine.worker.state;

import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.List;
import java.util.function.Consumer;

/** Where a range's misses go. */
public interface PageSource {
    /**
     * Answers later, and only with success: with pages of the key, one of which contains the start of the query. They
     * must hold every write that has been evicted from memory.
     *
     * @param firstTouch whether nothing else of the key is known or asked for
     */
    void load(PageQuery query, int hash, boolean firstTouch, Consumer<List<Page>> then);

    /** The answer that {@link #load} would give, if that takes little time and no wait. Otherwise it is empty. */
    default List<Page> loadAtOnce(PageQuery query, int hash, boolean firstTouch) {
        return List.of();
    }

    /** Whether an earlier owner may have a key in memory, so that {@link #loadBrief} is the quickest way to it. */
    default boolean mayHaveBrief(int hash) {
        return false;
    }

    /**
     * As a first touch, but the answer may be any pages of the key, or none.
     *
     * @param likely what to read from elsewhere if that owner is slow
     */
    default void loadBrief(PageQuery likely, int hash, Consumer<List<Page>> then) {
        load(likely, hash, true, then);
    }

    /** Whether it can tell at once that a load would not find a map entry. */
    default boolean isSurelyAbsent(byte[] key, byte[] name) {
        return false;
    }

    /** Whether the key with a hash can be read from this worker's disk, so that a prefetch is cheap. */
    default boolean isAtHand(int hash) {
        return true;
    }

    /** Says whether there is time for one more prefetch now, and counts it. */
    default boolean takePrefetchTurn() {
        return true;
    }
}
