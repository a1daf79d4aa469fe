package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.LongNames;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.sst.Shard;
import dev.tidewater.engine.worker.state.CellFilter;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.PageSource;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.WorkingSetPart;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** One epoch's cells in pages: its writes since the last flush, which must stay, and whatever else is in use. */
public final class RangeCache implements StateBackend {
    /** Nothing is known of the size of loads until the first has come, and values can be megabytes. */
    private static final int MAX_LOADS_AT_FIRST = 32;

    private static final int MAX_LOADS = 512;

    /** A brief is small and needs no disk, so several count as one load. */
    private static final int BRIEFS_PER_LOAD = 4;

    /** Looking at a slot counts as copying this much, so that an export of nothing also ends in time. */
    private static final int VISIT_BYTES = 16;

    private static final int SLOTS_PER_WARMING = 32;

    /** A larger load is a scan, which is over by the time that its pages could be evicted. */
    private static final int MAX_BYTES_ON_THE_WAY = 4 << 10;

    private final CacheBudget memory;
    private final KeyTable table;
    private final ReadAhead readAhead = new ReadAhead();
    private final CommonNames commonNames = new CommonNames();
    private final FrozenCaches frozenCaches = new FrozenCaches();
    private final BulkLoads bulkLoads;
    private final CacheShare share;
    private final Evictor evictor;
    private final Prefetches prefetches;

    private long lastCommit;
    private long usualLoadBytes;
    private long loadedBytes;
    private int loadsInFlight;
    private int briefsInFlight;

    public RangeCache(CacheBudget memory, PageSource source) {
        this.memory = memory;
        this.bulkLoads = new BulkLoads(memory);
        this.share = new CacheShare(memory, source, this::loadAtOnce);
        this.table = new KeyTable(share);
        this.evictor = new Evictor(table, share);
        this.prefetches = new Prefetches(this, source::isAtHand, source::takePrefetchTurn);
        memory.register(this);
    }

    @Override
    public CachedKey open(int hash, byte[] bytes, int offset, int length) {
        int slot = table.slotOf(hash, bytes, offset, length);
        CachedKey key = slot == KeyTable.NONE ? null : table.at(slot);
        if (key != null) {
            return key;
        }
        byte[] own = Arrays.copyOfRange(bytes, offset, offset + length);
        return slot == KeyTable.NONE ? add(own, hash) : takeFromShard(slot, own, hash);
    }

    private CachedKey takeFromShard(int slot, byte[] bytes, int hash) {
        CachedKey key = newKey(bytes, hash);
        List<Page> pages = table.pagesAt(slot);
        table.replaceAt(slot, key);
        account(key.footprint());
        inherit(key, pages);
        return key;
    }

    @Override
    public CachedKey open(byte[] bytes) {
        return open(Keys.hash(bytes), bytes, 0, bytes.length);
    }

    @Override
    public boolean lacks(int hash, byte[] bytes, int offset, int length) {
        int slot = table.slotOf(hash, bytes, offset, length);
        CachedKey key = slot == KeyTable.NONE ? null : table.at(slot);
        return slot == KeyTable.NONE || (key != null && key.isCold());
    }

    @Override
    public void apply(KeyHandle handle, WriteSet writes, long commit) {
        CachedKey key = own(handle);
        if (commit < lastCommit || writes.unencoded() != null) {
            throw new IllegalStateException(
                    "writes of commit " + commit + " are unencoded, or follow those of commit " + lastCommit);
        }
        lastCommit = commit;
        account(memory.editor.apply(key, writes, commit));
        key.onApplied();
    }

    /** A query joins one in flight that starts at the same name. It also joins a key's first, which often brings all of it. */
    @Override
    public void load(KeyHandle handle, PageQuery query, boolean mustCache, Consumer<Loaded> then) {
        CachedKey key = own(handle);
        joinOrStart(loadToJoin(key, query), key, query, mustCache, then);
    }

    /** To open a flat key and flatten it again costs more than the read does, and a new owner seldom asks twice. */
    @Override
    public void loadToSend(KeyHandle handle, PageQuery query, Consumer<Loaded> then) {
        CachedKey key = own(handle);
        if (!PageExport.staysFlatFor(key, query) || loadToJoin(key, query) != null) {
            load(key, query, false, then);
            return;
        }
        PageLoad load = new PageLoad(query, key.evictedThrough);
        load.isOnlyToSend = true;
        load.waiters.add(then);
        start(key, load, query);
    }

    @Override
    public void loadKey(KeyHandle handle, List<PageQuery> likely, Runnable then) {
        CachedKey key = own(handle);
        if (key.loads == null && share.source.mayHaveBrief(key.hash)) {
            PageQuery first = likely.getFirst().withKey(key.key);
            PageLoad load = new PageLoad(first, key.evictedThrough);
            load.wantsBrief = true;
            start(key, load, readAhead.extend(key.hash, first));
        }
        if (key.loads == null || !key.loads.getFirst().wantsBrief) {
            loadTogether(key, likely, then);
            return;
        }
        key.loads.getFirst().waiters.add(_ -> {
            if (key.isCold()) {
                loadTogether(key, likely, then);
            } else {
                then.run();
            }
        });
    }

    private void loadTogether(CachedKey key, List<PageQuery> likely, Runnable then) {
        boolean isLoading = key.loads != null;
        int[] left = {likely.size()};
        Consumer<Loaded> count = _ -> {
            if (--left[0] == 0) {
                then.run();
            }
        };
        for (PageQuery ofAnyKey : likely) {
            PageQuery query = ofAnyKey.withKey(key.key);
            joinOrStart(isLoading ? loadToJoin(key, query) : null, key, query, true, count);
        }
    }

    /** Null if the call must wait. One that waits finds its key's later events, for which {@link BulkLoads} may bring a larger map. */
    private @Nullable LoadedPages loadAtOnce(CachedKey key, PageQuery query, boolean mustCache) {
        if (isClosed() || loadToJoin(key, query) != null) {
            return null;
        }
        if (readAhead.beginsABurst(key.hash)) {
            return mustCache ? null : bulkLoads.loadAtOnce(key, query, gap -> readAtOnce(key, gap, false));
        }
        return readAtOnce(key, readAhead.extend(key.hash, query), mustCache);
    }

    private @Nullable LoadedPages readAtOnce(CachedKey key, PageQuery query, boolean mustCache) {
        List<Page> pages = share.source.loadAtOnce(query, key.hash, key.pageCount() == 0);
        return pages.isEmpty() ? null : take(key, mustCache, query, pages);
    }

    /** The writes of a key that has been in memory before may all have left it. */
    private CachedKey newKey(byte[] bytes, int hash) {
        CachedKey key = new CachedKey(bytes, hash, share);
        key.evictedThrough = hasEvictedWrites(hash) ? evictor.snapshotThrough() : 0;
        return key;
    }

    private void joinOrStart(
            @Nullable PageLoad joined, CachedKey key, PageQuery query, boolean mustCache, Consumer<Loaded> then) {
        PageLoad load = joined == null ? new PageLoad(query, key.evictedThrough) : joined;
        load.mustCache |= mustCache;
        load.waiters.add(then);
        if (joined == null) {
            start(key, load, readAhead.extend(key.hash, query));
        }
    }

    @Override
    public boolean loadInBulk(KeyHandle handle, PageQuery missed, int calls) {
        CachedKey key = own(handle);
        return bulkLoads.start(this, key, missed, calls);
    }

    /** A lookup is a chain of reads that each wait for main memory. Taking many chains a link at a time lets the processor wait for them together. */
    @Override
    public void warm(int[] hashes, int count) {
        table.warm(hashes, count);
    }

    @Override
    public int loadsInFlight() {
        return loadsInFlight;
    }

    @Override
    public long loadedBytes() {
        return loadedBytes;
    }

    boolean hasRoomForPrefetch() {
        return loadsInFlight < MAX_LOADS / 2 && hasRoomForLoad();
    }

    @Override
    public boolean hasRoomForLoad() {
        int weighed = loadsInFlight - briefsInFlight + briefsInFlight / BRIEFS_PER_LOAD;
        return weighed < (usualLoadBytes == 0 ? MAX_LOADS_AT_FIRST : MAX_LOADS);
    }

    @Override
    public long expectedBytes() {
        return loadsInFlight * usualLoadBytes;
    }

    @Override
    public boolean hasEvictedWrites(int hash) {
        return evictor.hasEvictedWrites(hash);
    }

    @Override
    public long evictedThrough(byte[] bytes) {
        int slot = table.slotOf(Keys.hash(bytes), bytes);
        CachedKey key = slot == KeyTable.NONE ? null : table.at(slot);
        return key == null ? Long.MAX_VALUE : key.evictedThrough;
    }

    /** Written pages that are not in use may then take a quarter of the cache. */
    @Override
    public void spareWrites(boolean spare) {
        evictor.spareWrites(spare);
    }

    @Override
    public void inherit(PackedKey inherited) {
        int hash = Keys.hash(inherited.key());
        if (isClosed() || hasEvictedWrites(hash)) {
            return;
        }
        int slot = table.slotOf(hash, inherited.key());
        CachedKey key = withoutPagesAt(slot);
        if (slot == KeyTable.NONE) {
            table.add(hash, table.shards.add(hash, inherited));
        } else if (key != null) {
            inherit(key, inherited.unpack());
        }
    }

    @Override
    public void install(Shard shard) {
        if (isClosed() || shard.isEmpty()) {
            return;
        }
        long first = table.shards.addAll(shard);
        for (int record = 0; record < shard.records(); record++) {
            Groups found = shard.record(record);
            int hash = found.hash();
            int slot = table.slotOf(hash, found.array(), found.keyStart(), found.keyLength());
            boolean isCurrent = !hasEvictedWrites(hash);
            if (isCurrent && slot == KeyTable.NONE) {
                table.add(hash, first + record);
                continue;
            }
            CachedKey key = withoutPagesAt(slot);
            if (isCurrent && key != null) {
                inherit(key, shard.pagesOf(record));
            }
            table.shards.remove(first + record);
        }
    }

    /** A key that has pages has had its first touch, which brought the same as is being inherited. */
    private @Nullable CachedKey withoutPagesAt(int slot) {
        CachedKey key = slot == KeyTable.NONE ? null : table.at(slot);
        return key != null && key.pageCount() == 0 ? key : null;
    }

    @Override
    public void takeUp(StateBackend frozen, IntPredicate isUnchanged) {
        frozenCaches.add((RangeCache) frozen, isUnchanged);
    }

    @Override
    public boolean isTakingUp() {
        return !frozenCaches.isEmpty();
    }

    @Override
    public boolean drainClosed(int slots) {
        return frozenCaches.drain(slots, this);
    }

    @Override
    public void inheritRest(PackedKey inherited) {
        int hash = Keys.hash(inherited.key());
        int slot = table.slotOf(hash, inherited.key());
        if (slot == KeyTable.NONE || isClosed() || hasEvictedWrites(hash)) {
            return;
        }
        CachedKey key = table.at(slot);
        if (key == null) {
            table.replaceAt(slot, inherited);
        } else {
            inherit(key, inherited.unpack());
        }
    }

    @Override
    public void onFlushed(long commit) {
        evictor.onFlushed(commit);
        memory.onSnapshot();
    }

    @Override
    public boolean knows(KeyHandle handle, Loaded loaded, PageQuery query) {
        CachedKey key = own(handle);
        return LoadedPages.of(loaded).answering(key, query) != null;
    }

    @Override
    public Optional<PageQuery> restOf(KeyHandle handle, PageQuery query) {
        CachedKey key = own(handle);
        if (PageExport.staysFlatFor(key, query)) {
            return Optional.of(query.withMaxNameBytes(0));
        }
        byte[] from = query.from();
        int bytes = 0;
        while (!query.backward() && bytes < query.wantedBytes() && CellNames.compare(from, query.until()) < 0) {
            CachedPage page = key.covering(from);
            if (page == null) {
                return Optional.of(
                        new PageQuery(key.key, from, query.until(), query.wantedBytes() - bytes, query.aheadBytes()));
            }
            bytes += page.cells.length;
            from = page.until;
        }
        return Optional.empty();
    }

    @Override
    public List<Page> answer(KeyHandle handle, Loaded loaded, PageQuery query, int extraBytes) {
        CachedKey key = own(handle);
        List<Page> row = new ArrayList<>();
        memory.export.addAnswer(key, LoadedPages.of(loaded), query, row);
        List<Page> pages = LongNames.cutBefore(query, row);
        PackedKey brief = extraBytes > 0 ? memory.workingSets.of(key, extraBytes, WorkingSetPart.BRIEF) : null;
        if (brief != null) {
            pages.addAll(brief.unpack());
        }
        return pages;
    }

    @Override
    public int exportWorkingSet(
            Slice slice,
            int position,
            int maxBytes,
            IntUnaryOperator bytesByHash,
            WorkingSetPart part,
            List<PackedKey> out) {
        int slot = position;
        for (int bytes = 0; slot < table.capacity() && bytes < maxBytes; slot++) {
            if (slot % SLOTS_PER_WARMING == 0) {
                table.warmWhole(slot, slot + SLOTS_PER_WARMING, slice);
            }
            bytes += VISIT_BYTES;
            int hash = table.hashAt(slot);
            int keyBytes = !table.isFree(slot) && slice.contains(hash) ? bytesByHash.applyAsInt(hash) : 0;
            PackedKey packed = keyBytes > 0 ? export(slot, keyBytes, part) : null;
            if (packed != null) {
                out.add(packed);
                bytes += packed.key().length + packed.pages().length;
            }
        }
        return slot < table.capacity() ? slot : -1;
    }

    @Override
    public @Nullable PackedKey briefOf(byte[] bytes, int maxBytes) {
        int slot = table.slotOf(Keys.hash(bytes), bytes);
        return slot == KeyTable.NONE ? null : export(slot, maxBytes, WorkingSetPart.BRIEF);
    }

    private @Nullable PackedKey export(int slot, int maxBytes, WorkingSetPart part) {
        CachedKey key = table.at(slot);
        if (key == null) {
            return table.packedAt(slot);
        }
        return key.pageCount() == 0 ? null : memory.workingSets.of(key, maxBytes, part);
    }

    @Override
    public Optional<PageQuery> readCells(
            KeyHandle key, byte[] from, byte[] until, int limit, CellFilter filter, Pins pins, Consumer<byte[]> then) {
        return CellRange.read(own(key), from, until, limit, filter, (PinnedPages) pins, then);
    }

    @Override
    public void prefetch(KeyHandle key, List<byte[]> names) {
        prefetches.add(own(key), names);
    }

    @Override
    public void tick() {
        bulkLoads.dropLatest();
        prefetches.catchUp();
    }

    @Override
    public void freeze() {
        bulkLoads.dropLatest();
        prefetches.clear();
    }

    @Override
    public void close() {
        bulkLoads.dropLatest();
        share.close();
        frozenCaches.clear();
        memory.unregister(this);
    }

    boolean isClosed() {
        return share.isClosed();
    }

    KeyTable table() {
        return table;
    }

    void addIfAbsent(byte[] bytes, int hash) {
        if (table.slotOf(hash, bytes) == KeyTable.NONE) {
            add(bytes, hash);
        }
    }

    private CachedKey add(byte[] bytes, int hash) {
        CachedKey key = newKey(bytes, hash);
        table.add(key);
        account(key.footprint());
        if (isTakingUp() && !hasEvictedWrites(hash)) {
            frozenCaches.fill(key, this);
        }
        return key;
    }

    Evictor evictor() {
        return evictor;
    }

    boolean isWorthSweeping() {
        return evictor.isWorthSweeping();
    }

    private static @Nullable PageLoad loadToJoin(CachedKey key, PageQuery query) {
        if (key.loads == null) {
            return null;
        }
        for (PageLoad load : key.loads) {
            if (load.startsLike(query)) {
                return load;
            }
        }
        return key.pageCount() == 0 ? key.loads.getFirst() : null;
    }

    private void start(CachedKey key, PageLoad load, PageQuery query) {
        boolean firstTouch = key.pageCount() == 0 && key.loads == null;
        if (key.loads == null) {
            key.loads = new ArrayList<>(1);
        }
        key.loads.add(load);
        loadsInFlight++;
        briefsInFlight += load.wantsBrief ? 1 : 0;
        Consumer<List<Page>> onLoaded = pages -> {
            loadsInFlight--;
            briefsInFlight -= load.wantsBrief ? 1 : 0;
            if (isClosed()) {
                return;
            }
            LoadedPages loaded = load.isOnlyToSend && !load.mustCache ? memory.export.apart(key, query, pages) : null;
            if (loaded == null) {
                loaded = load.wantsBrief ? takeBrief(key, pages) : take(key, load.mustCache, query, pages);
            }
            List<PageLoad> loads = Objects.requireNonNull(key.loads);
            loads.remove(load);
            key.loads = loads.isEmpty() ? null : loads;
            for (Consumer<Loaded> waiter : load.waiters) {
                waiter.accept(loaded);
            }
        };
        if (load.wantsBrief) {
            share.source.loadBrief(query, key.hash, onLoaded);
        } else {
            share.source.load(query, key.hash, firstTouch, onLoaded);
        }
    }

    private LoadedPages takeBrief(CachedKey key, List<Page> pages) {
        inherit(key, pages);
        return LoadedPages.NONE;
    }

    /** @param pages the answer as an unbroken row, and then perhaps other pages of the key */
    private LoadedPages take(CachedKey key, boolean mustCache, PageQuery query, List<Page> pages) {
        int row = 0;
        int bytes = 0;
        do {
            bytes += pages.get(row++).cells().length;
        } while (row < pages.size()
                && Arrays.equals(pages.get(row - 1).until(), pages.get(row).from()));
        // It rises at once and falls slowly, since too low a guess costs memory and too high a one only a little time.
        usualLoadBytes = Math.max(usualLoadBytes + (bytes - usualLoadBytes) / 16, bytes / 2 + 1);
        boolean keep =
                readAhead.onLoaded(key.hash, query, pages.get(row - 1), bytes, memory.isNearlyFull()) || mustCache;
        loadedBytes += keep ? bytes : 0;
        List<CachedPage> pieces = new ArrayList<>(2);
        for (Page page : pages.subList(0, row)) {
            account(memory.editor.fillGaps(key, page, keep, pieces));
        }
        if (bytes <= MAX_BYTES_ON_THE_WAY && query.aheadBytes() > 0) {
            markIfOnTheWay(key, query.from(), pieces);
        }
        inherit(key, pages.subList(row, pages.size()));
        return new LoadedPages(pieces);
    }

    /** Pages are on the way if they go on where that ends, or begin in the middle of a map where those of many keys do. */
    private void markIfOnTheWay(CachedKey key, byte[] from, List<CachedPage> pages) {
        if (CellNames.stateLength(from, from.length) == from.length) {
            return;
        }
        CachedPage before = key.lower(from);
        if ((before != null && before.isOnTheWay && Arrays.equals(before.until, from)) || commonNames.count(from)) {
            for (CachedPage page : pages) {
                page.isOnTheWay = true;
                key.walks |= page.liesAhead();
            }
        }
    }

    /** The previous owner was at work where each row of pages starts, so that is passed on if the range moves again. */
    void inherit(CachedKey key, List<Page> pages) {
        List<CachedPage> pieces = new ArrayList<>(2);
        Page before = null;
        for (Page page : pages) {
            pieces.clear();
            account(memory.editor.fillGaps(key, page, true, pieces));
            boolean goesOn = before != null
                    && Arrays.equals(before.until(), page.from())
                    && CellNames.areEntries(before.from(), page.until());
            if (!pieces.isEmpty() && !goesOn && Arrays.equals(pieces.getFirst().from, page.from())) {
                pieces.getFirst().lastCall = 1;
            }
            markIfOnTheWay(key, page.from(), pieces);
            before = page;
        }
    }

    private CachedKey own(KeyHandle handle) {
        if (handle instanceof CachedKey key && key.isIn(share)) {
            key.requireNotEvicted();
            return key;
        }
        throw new IllegalStateException("a key of one epoch was used with the state of another");
    }

    void account(long bytes) {
        share.account(bytes);
    }
}
