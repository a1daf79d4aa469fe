package dev.tidewater.engine.worker.state;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One epoch's cells in memory, in front of the {@link PageSource} that has the rest. Every backend keeps these rules:
 *
 * <ul>
 *   <li>A read sees the latest write that was applied, or else what the source has. "Not loaded" is never taken for "absent".
 *   <li>A write stays in memory until its commit has been {@linkplain #onFlushed flushed}.
 *   <li>What is loaded or inherited only fills gaps. It never replaces a write, even if it was asked for before that was made.
 *   <li>A load ends in a later step of the loop, and never fails.
 * </ul>
 *
 * <p>It is open, then {@linkplain #freeze frozen}, and then closed. Only the loop's thread uses it.
 */
public interface StateBackend extends WorkingSet {
    /** Finds or adds a key, and loads nothing. It allocates nothing for a key that is in memory. */
    KeyHandle open(int hash, byte[] bytes, int offset, int length);

    default KeyHandle open(byte[] bytes) {
        return open(Keys.hash(bytes), bytes, 0, bytes.length);
    }

    /** Whether a key may be {@linkplain KeyHandle#isCold cold}. It is cheaper than to open one that is not. */
    boolean lacks(int hash, byte[] bytes, int offset, int length);

    /** Whether memory, or a load that has just ended, can answer the start of a query. */
    boolean knows(KeyHandle key, Loaded loaded, PageQuery query);

    /**
     * The pages that answer a query, which must be {@linkplain #knows known}. They leave out a value that the key holds.
     *
     * @param extraBytes room for the brief of the key's working set, which follows them
     */
    List<Page> answer(KeyHandle key, Loaded loaded, PageQuery query, int extraBytes);

    /** As {@link #load}, for an {@link #answer} to another worker. The key must not be written any more, and memory may be left as it is. */
    void loadToSend(KeyHandle key, PageQuery query, Consumer<Loaded> then);

    /** The answer to a query, if memory has it. */
    default Optional<List<Page>> cachedAnswer(PageQuery query) {
        KeyHandle key = open(query.key());
        return knows(key, Loaded.NONE, query) ? Optional.of(answer(key, Loaded.NONE, query, 0)) : Optional.empty();
    }

    /** What is left of a forward query after the cells that memory has at its start, unless those are all that it wants. */
    Optional<PageQuery> restOf(KeyHandle key, PageQuery query);

    /**
     * Hands over a key's first cells between two names, or else returns what memory lacks for that. If it stops early, the next cell's
     * name follows them as a deletion. Unlike a job's scan, it needs nothing beyond its limit.
     */
    Optional<PageQuery> readCells(
            KeyHandle key, byte[] from, byte[] until, int limit, CellFilter filter, Pins pins, Consumer<byte[]> then);

    /** Reads nothing. Commits must not go back, and no value may be {@linkplain WriteSet#encodeAllOf unencoded}. */
    void apply(KeyHandle key, WriteSet writes, long commit);

    /** Says that loads will find the writes of all commits up to this one, so those may be evicted. */
    void onFlushed(long commit);

    /** Whether a previous owner's copy of a key may be older than the gaps in memory. */
    boolean hasEvictedWrites(int hash);

    /** Memory has every write to a key after this commit, and keeps it until the key's loads that are under way have ended. */
    long evictedThrough(byte[] key);

    /**
     * Asks it to evict flushed writes last. To evict one would send all later misses of its key to the store, since the previous owner
     * would then be out of date.
     */
    void spareWrites(boolean spare);

    /**
     * Runs an action when there is more of a key. That may not be what was asked for: the action must look again.
     *
     * @param mustKeep false if the caller can read what it is given, so that a large scan need not stay in memory
     */
    void load(KeyHandle key, PageQuery query, boolean mustKeep, Consumer<Loaded> then);

    default void load(KeyHandle key, PageQuery query, Runnable then) {
        load(key, query, true, _ -> then.run());
    }

    /**
     * Loads what a call is likely to read of a cold key, or joins the loads that are doing so. Runs an action when they have ended.
     *
     * @param likely at least one query, of any key. They do not wait for each other.
     */
    void loadKey(KeyHandle key, List<PageQuery> likely, Runnable then);

    /**
     * May load all of the map in which a retained key has just missed again. Nothing waits for it.
     *
     * @param calls how many of the key's calls are pending
     * @return whether it has begun a load
     */
    boolean loadInBulk(KeyHandle key, PageQuery missed, int calls);

    int loadsInFlight();

    /** Whether a call that is not yet in its turn may add to them. */
    boolean hasRoomForLoad();

    /** A guess at what the loads in flight will bring. */
    long expectedBytes();

    /** May load a key's cells from each of these names on, now or at a later {@link #tick}. Nothing waits for them. */
    void prefetch(KeyHandle key, List<byte[]> names);

    /** May bring what memory has of keys that are about to be opened into the processor's caches. */
    void warm(int[] hashes, int count);

    /** Goes on with what it has put off. */
    void tick();

    /** No more calls will be made, though one last commit may apply the values that keys hold. It still loads and answers for successors. */
    void freeze();

    /** Gives its memory back. Loads in flight never end. */
    void close();
}
