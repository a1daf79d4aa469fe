package dev.tidewater.engine.state;

import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.KeyPages;
import dev.tidewater.engine.cell.Page;
import dev.tidewater.engine.cell.PageQuery;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** One epoch's cells in memory: its writes since the last snapshot, which must stay, and whatever else is in use. */
public final class RangeCache {
    /** In place of an event's offset, for a read or a fetch. */
    public static final long NO_EVENT = -1;

    private static final int EVICTED_WRITE_BITS = 1 << 20;

    private record Loaded(long offset, int bytes) {}

    private final Memory memory;
    private final PageSource source;
    private final KeptPages kept;
    private final KeyTable table = new KeyTable();

    /** By hash, the keys with writes that are no longer in memory. A false positive costs only speed. */
    private final BitSet evictedWrites = new BitSet();

    private final Deque<Loaded> loadedAhead = new ArrayDeque<>();
    private long loadedAheadBytes;
    private long usualLoadBytes = 512;
    private long nextEventOffset;
    private long snapshotThrough;
    private long usedBytes;
    private int loadsInFlight;
    private long loadsStarted;
    private int hand;
    private boolean closed;

    public RangeCache(Memory memory, PageSource source) {
        this.memory = memory;
        this.source = source;
        this.kept = new KeptPages(memory);
        memory.register(this);
    }

    /** Finds or adds a key. The result is good until the next sweep, or for as long as it is loading. */
    public CachedKey key(int hash, byte[] bytes, int offset, int length) {
        CachedKey key = table.find(hash, bytes, offset, length);
        if (key == null) {
            key = new CachedKey(Arrays.copyOfRange(bytes, offset, offset + length), hash);
            table.add(key);
            account(key.footprint());
        }
        return key;
    }

    public CachedKey key(byte[] bytes) {
        return key(Keys.hash(bytes), bytes, 0, bytes.length);
    }

    public void apply(CachedKey key, WriteSet writes, long commit) {
        account(memory.editor.apply(key, writes, commit));
    }

    /**
     * Runs an action when more of a key is known. A key has one load in flight however hot it is, so that may not be
     * what this query asked for: the action must try again and see.
     */
    public void load(CachedKey key, PageQuery query, Runnable then) {
        loadForEvent(NO_EVENT, key, query, List.of(), then);
    }

    /**
     * As {@link #load}, and what is loaded stays until the event has run, however small memory is.
     *
     * @param guesses more of the same key that may be wanted next
     */
    public void loadForEvent(long offset, CachedKey key, PageQuery query, List<PageQuery> guesses, Runnable then) {
        if (key.isLoading()) {
            whenLoaded(key, then);
            return;
        }
        key.waiters = new ArrayList<>(2);
        key.waiters.add(then);
        loadsStarted++;
        ask(offset, key, query);
        for (PageQuery guess : guesses) {
            if (!knows(key, guess)) {
                ask(offset, key, guess);
            }
        }
    }

    /**
     * Touches what memory has of keys that are about to be used. A lookup is a chain of reads that each wait for main
     * memory; taking many chains a link at a time lets the processor wait for them together.
     */
    public void warm(int[] hashes, int count) {
        table.warm(hashes, count);
    }

    /** For a key that is loading. */
    public void whenLoaded(CachedKey key, Runnable then) {
        Objects.requireNonNull(key.waiters).add(then);
    }

    public KeptPages kept() {
        return kept;
    }

    public long loadsStarted() {
        return loadsStarted;
    }

    public int loadsInFlight() {
        return loadsInFlight;
    }

    /** Says that the events before an offset have run, so that what was loaded for them may go. */
    public void advanceTo(long offset) {
        nextEventOffset = offset;
        while (!loadedAhead.isEmpty() && loadedAhead.getFirst().offset() < offset) {
            loadedAheadBytes -= loadedAhead.removeFirst().bytes();
        }
    }

    /** Whether more may be loaded for events whose turn has not come. All of it has to stay in memory until it does. */
    public boolean hasRoomAhead() {
        return loadedAheadBytes + loadsInFlight * usualLoadBytes < memory.lookAheadShare();
    }

    /** Whether a previous owner's copy of a key may be older than the gaps in memory. */
    public boolean hasEvictedWrites(int hash) {
        return evictedWrites.get(hash % EVICTED_WRITE_BITS);
    }

    /** Takes pages that the previous owner had in memory. */
    public void inherit(KeyPages inherited) {
        if (!closed && !hasEvictedWrites(Keys.hash(inherited.key()))) {
            fillGaps(key(inherited.key()), inherited.pages(), NO_EVENT);
        }
    }

    /** Says that loads will find the writes of all commits up to this one. */
    public void snapshotHolds(long commit) {
        snapshotThrough = commit;
    }

    /** Whether memory can answer the start of a query. */
    public boolean knows(CachedKey key, PageQuery query) {
        return key.find(query.from()) >= 0;
    }

    /**
     * The pages that answer a query, which must be {@linkplain #knows known}.
     *
     * @param extraBytes room for the key's other pages, if they are likely to be wanted
     */
    public KeyPages answer(CachedKey key, PageQuery query, int extraBytes) {
        List<Page> pages = new ArrayList<>();
        int index = key.find(query.from());
        int bytes = 0;
        do {
            Page part = memory.editor.excerpt(key.page(index++), query, query.wantedBytes() - bytes);
            pages.add(part);
            bytes += part.cells().length;
        } while (index < key.pageCount()
                && bytes < query.wantedBytes()
                && CellNames.compare(key.page(index).from, query.until()) < 0);
        addWorkingSet(key, extraBytes, pages);
        return new KeyPages(key.key, pages);
    }

    /**
     * Copies out about {@code maxBytes} of a slice's working set, and returns where to go on from, or -1 at the end.
     * Keys that come or go meanwhile may be missed or repeated.
     */
    public int exportWorkingSet(Slice slice, int position, int maxBytes, int bytesPerKey, List<KeyPages> out) {
        int slot = position;
        for (int bytes = 0; slot < table.capacity() && bytes < maxBytes; slot++) {
            CachedKey key = table.at(slot);
            if (key != null && slice.contains(key.hash)) {
                List<Page> pages = new ArrayList<>(1);
                bytes += addWorkingSet(key, bytesPerKey, pages);
                if (!pages.isEmpty()) {
                    out.add(new KeyPages(key.key, pages));
                }
            }
        }
        return slot < table.capacity() ? slot : -1;
    }

    public void close() {
        kept.release();
        account(-usedBytes);
        closed = true;
        memory.unregister(this);
    }

    /** Moves the clock's hand over some slots and pages, and returns whether it has gone all the way round. */
    boolean sweep(int steps) {
        for (int left = steps; left > 0 && hand < table.capacity(); hand++, left--) {
            CachedKey key = table.at(hand);
            if (key != null && !key.isLoading()) {
                left -= key.pageCount();
                account(-key.removeIf(page -> evicts(key, page)));
                if (key.pageCount() == 0) {
                    account(-key.footprint());
                    table.removeAt(hand);
                }
            }
        }
        hand %= table.capacity();
        return hand == 0;
    }

    private void ask(long offset, CachedKey key, PageQuery query) {
        loadsInFlight++;
        key.queriesInFlight++;
        source.load(query, key.hash, key.pageCount() == 0 && key.queriesInFlight == 1, pages -> {
            loadsInFlight--;
            if (closed) {
                return;
            }
            int bytes = fillGaps(key, pages, offset);
            usualLoadBytes += (bytes - usualLoadBytes) / 16;
            if (offset >= nextEventOffset) {
                loadedAhead.add(new Loaded(offset, bytes));
                loadedAheadBytes += bytes;
            }
            if (--key.queriesInFlight == 0) {
                List<Runnable> waiters = Objects.requireNonNull(key.waiters);
                key.waiters = null;
                waiters.forEach(Runnable::run);
            }
        });
    }

    private boolean evicts(CachedKey key, CachedPage page) {
        if (page.usedLately || page.writtenIn > snapshotThrough || page.neededAt >= nextEventOffset || page.kept) {
            page.usedLately = false;
            return false;
        }
        if (page.writtenIn > 0) {
            evictedWrites.set(key.hash % EVICTED_WRITE_BITS);
        }
        return true;
    }

    /** Adds all of a small key. Of a big one it adds the values, and then what its last event touched, while that fits. */
    private int addWorkingSet(CachedKey key, int maxBytes, List<Page> out) {
        if (maxBytes == 0) {
            return 0;
        }
        long lastEvent = NO_EVENT;
        long keyBytes = 0;
        for (int i = 0; i < key.pageCount(); i++) {
            lastEvent = Math.max(lastEvent, key.page(i).neededAt);
            keyBytes += key.page(i).footprint();
        }
        boolean small = keyBytes <= maxBytes;
        long last = lastEvent;
        int bytes = addPages(key, page -> small || memory.editor.startsWithValue(page), maxBytes, out);
        return small
                ? bytes
                : bytes
                        + addPages(
                                key,
                                page -> page.neededAt == last && !memory.editor.startsWithValue(page),
                                maxBytes - bytes,
                                out);
    }

    private static int addPages(CachedKey key, Predicate<CachedPage> wanted, int maxBytes, List<Page> out) {
        int bytes = 0;
        for (int i = 0; i < key.pageCount(); i++) {
            CachedPage page = key.page(i);
            if (bytes + page.footprint() <= maxBytes && wanted.test(page)) {
                out.add(page.toPage());
                bytes += page.footprint();
            }
        }
        return bytes;
    }

    private int fillGaps(CachedKey key, List<Page> pages, long neededAt) {
        int bytes = 0;
        for (Page page : pages) {
            bytes += memory.editor.fillGaps(key, page, neededAt);
        }
        account(bytes);
        return bytes;
    }

    private void account(long bytes) {
        usedBytes += bytes;
        memory.account(bytes);
    }
}
