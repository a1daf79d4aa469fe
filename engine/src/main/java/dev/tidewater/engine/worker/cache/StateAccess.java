package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.KeySpelling;
import dev.tidewater.api.spi.ListWalks;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.worker.state.CallState;
import dev.tidewater.engine.worker.state.KeyHandle;
import dev.tidewater.engine.worker.state.Loaded;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.StoredBytes;
import dev.tidewater.engine.worker.state.Unencoded;
import dev.tidewater.engine.worker.state.WriteSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call's view of a key whose cells lie in pages. */
public final class StateAccess implements CallState {
    /** What one read may turn into objects. Beyond it the call fails, and not the worker. */
    static final long MAX_READ_BYTES = 128 << 20;

    static final int OBJECT_BYTES_PER_CELL = 64;

    /** The exact limit on a call's writes is checked at its end. This only stops one before it fills the heap. */
    private static final long MAX_WRITE_BYTES = 32 << 20;

    /** Up to this many cells that memory has are deleted one by one, since a range deletion makes each later load dearer. */
    private static final int MAX_SINGLE_DELETIONS = 16;

    private static final int FIRST_LAZY_SCAN_BYTES = 2 << 10;
    private static final int SCAN_BYTES = 256 << 10;
    private static final int MAX_LOAD_BYTES = 1 << 20;

    /** The next page is fetched when a key has walked to within this many small cells of a page's end. */
    private static final int PREFETCH_DISTANCE = 5;

    private static final int MAX_PREFETCHED_CELL_BYTES = 128;
    private static final int MAX_PREFETCHES = 8;

    /** A call that has loaded more without a wait is parked all the same, so that the loop can do other things and the cache can evict. */
    private static final int MAX_BYTES_AT_ONCE = 128 << 10;

    /** A load counts for the block that it reads, besides what it brings. */
    private static final int BYTES_PER_LOAD = 4 << 10;

    private static final byte[] NO_CELLS = {};
    private static final CachedKey NO_KEY = new CachedKey(CellNames.FIRST, 0);

    /** What all the calls of one stage share. */
    public static final class Shared implements Factory {
        private final Map<String, DeclaredState> states = new HashMap<>();
        private final SharedNames entryNames = new SharedNames();
        private int calls;

        @Override
        public CallState newCall(
                Misses misses, Runnable checkThread, Consumer<StateSpec> checkSpec, KeySpelling spelling) {
            return new StateAccess(this, misses, checkThread, checkSpec, spelling);
        }

        @Override
        public Pins newPins() {
            return new PinnedPages();
        }
    }

    private record DeclaredState(Class<?> kind, byte[] start) {}

    private final Shared shared;
    private final Misses misses;
    private final Runnable checkThread;
    private final Consumer<StateSpec> checkSpec;
    private final KeySpelling spelling;
    private final WriteSet writes = new WriteSet();
    private final CellReader reader = new CellReader();
    private final List<byte[]> prefetches = new ArrayList<>(0);
    private final Map<String, ListWalks> listWalks = new HashMap<>(0);
    private CachedKey key = NO_KEY;
    private LoadedPages loaded = LoadedPages.NONE;
    private @Nullable PinnedPages pins;
    private byte @Nullable [] lastAbsent;
    private int callNumber;
    private long bytesRead;
    private long copiedBytes;
    private long walkedBytes;
    private long bytesAtOnce;
    private boolean keyIsHot;
    private boolean peeks;
    private boolean isOverEarlierWrites;

    public StateAccess(Shared shared, Misses misses) {
        this(shared, misses, () -> {}, _ -> {}, KeySpelling.CANONICAL);
    }

    private StateAccess(
            Shared shared, Misses misses, Runnable checkThread, Consumer<StateSpec> checkSpec, KeySpelling spelling) {
        this.checkSpec = checkSpec;
        this.spelling = spelling;
        this.checkThread = checkThread;
        this.shared = shared;
        this.misses = misses;
    }

    @Override
    public void begin(KeyHandle newKey, @Nullable Pins newPins, boolean hot) {
        key = (CachedKey) newKey;
        key.requireNotEvicted();
        pins = (PinnedPages) newPins;
        lastAbsent = null;
        keyIsHot = hot;
        isOverEarlierWrites = false;
        callNumber = ++shared.calls;
        bytesRead = 0;
        copiedBytes = 0;
        walkedBytes = 0;
        bytesAtOnce = 0;
        dropLoaded();
        prefetches.clear();
        if (!listWalks.isEmpty()) {
            listWalks.clear();
        }
        writes.clear();
    }

    @Override
    public void beginOver(WriteSet earlier) {
        writes.setTo(earlier);
        isOverEarlierWrites = true;
    }

    @Override
    public void beginWith(Loaded pages) {
        loaded = LoadedPages.of(pages);
    }

    @Override
    public void peek(boolean onlyPeeks) {
        peeks = onlyPeeks;
    }

    @Override
    public void clear() {
        key = NO_KEY;
        pins = null;
        peeks = false;
        writes.clear();
    }

    @Override
    public void dropLoaded() {
        reader.reset(NO_CELLS);
        if (loaded != LoadedPages.NONE) {
            loaded = LoadedPages.NONE;
        }
    }

    @Override
    public long bytesRead() {
        return bytesRead + loaded.bytes();
    }

    @Override
    public long copiedBytes() {
        return copiedBytes;
    }

    @Override
    public List<byte[]> prefetches() {
        return prefetches;
    }

    @Override
    public WriteSet writes() {
        return writes;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return new StoredValue<>(this, startOf(spec, ValueSpec.class), spec.codec());
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        // The values may be the keys of another map.
        return new StoredMap<>(
                this,
                startOf(spec, MapSpec.class),
                spelling.applyTo(spec.keyCodec()),
                spelling.applyTo(spec.valueCodec()));
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        byte[] start = startOf(spec, ListSpec.class);
        return new StoredList<>(
                new StoredValue<>(this, start, StoredList.Bounds.CODEC),
                new StoredMap<>(this, start, Codecs.LONG, spec.codec()),
                listWalks.computeIfAbsent(spec.name(), _ -> new ListWalks()));
    }

    /** @param inMap whether the cell is one of many, so that a miss should also load those that follow */
    <T> @Nullable T get(byte[] name, Codec<T> codec, boolean inMap) {
        requireItsThread();
        Unencoded<?> own = writes.unencoded();
        if (own != null && own.isOf(name)) {
            return own.read(codec);
        }
        int written = writes.find(name);
        if (written >= 0) {
            byte[] value = writes.value(written);
            return value == null ? null : StoredBytes.decode(codec, value, 0, value.length);
        }
        if (writes.deletionCovering(name) != null) {
            return null;
        }
        if (key.held != null && key.held.isOf(name)) {
            stopIfPeeking();
            return key.held.read(codec);
        }
        byte[] flat = key.flat();
        // Only a page that is an object can be pinned.
        int cell = flat == null || pins != null ? FlatPages.UNKNOWN : FlatPages.find(flat, name);
        return flat != null && cell != FlatPages.UNKNOWN
                ? readFlat(flat, cell, codec, inMap)
                : readFromPages(name, codec, inMap);
    }

    private <T> @Nullable T readFlat(byte[] flat, int cell, Codec<T> codec, boolean inMap) {
        FlatPages.use(flat, cell, inMap, callNumber);
        stopIfPeeking();
        if (FlatPages.isAbsent(flat, cell)) {
            return null;
        }
        int length = FlatPages.valueLength(flat, cell);
        bytesRead += length;
        return StoredBytes.decode(codec, flat, FlatPages.valueStart(flat, cell), length);
    }

    private <T> @Nullable T readFromPages(byte[] name, Codec<T> codec, boolean inMap) {
        RecentCells recent = key.pages();
        int slot = recent.slotOf(name);
        CachedPage known = recent.pageIn(slot);
        if (known != null) {
            return readAgain(name, codec, known, recent.placeIn(slot), inMap);
        }
        CachedPage cached = key.covering(name);
        // An earlier load says nothing of a value, which may have been held then and have been encoded since.
        CachedPage page = cached != null || !inMap ? cached : loaded.covering(name);
        if (page == null && inMap && key.bulk != null) {
            page = key.bulk.pageForCell(name);
        }
        if (page == null && inMap && isSurelyAbsent(name)) {
            stopIfPeeking();
            return null;
        }
        while (page == null) {
            page = load(name, CellNames.after(name), 1, inMap);
        }
        boolean found = seek(reader, page, name, inMap) && reader.compareTo(name) == 0;
        if (!found || CellPlace.fits(reader)) {
            remember(name, inMap, page == cached ? page : null, found ? CellPlace.of(reader) : CellPlace.ABSENT);
        }
        if (!found) {
            return null;
        }
        bytesRead += reader.valueLength();
        return StoredBytes.decode(codec, page.cells, reader.valueStart(), reader.valueLength());
    }

    /** A call often asks twice, as when it puts an entry that expires. */
    private boolean isSurelyAbsent(byte[] name) {
        if (!Arrays.equals(name, lastAbsent) && !key.surelyLacks(name)) {
            return false;
        }
        lastAbsent = name;
        return true;
    }

    /** @param page null if it may not be the key's own */
    private void remember(byte[] name, boolean inMap, @Nullable CachedPage page, int place) {
        RecentCells recent = key.pages();
        // Only a flat key gains by knowing that a cell is absent.
        if (SharedNames.unsharedBytes(name) == 0 && !(place == CellPlace.ABSENT && recent.hasManyPages())) {
            recent.remember(inMap ? shared.entryNames.share(name) : name, inMap, page, place);
        }
    }

    private <T> T readAgain(byte[] name, Codec<T> codec, CachedPage page, int place, boolean inMap) {
        use(page);
        if (inMap) {
            onVisit(page, name, name.length, CellPlace.start(place), CellPlace.end(place));
        }
        bytesRead += CellPlace.valueLength(place);
        return StoredBytes.decode(codec, page.cells, CellPlace.valueStart(place), CellPlace.valueLength(place));
    }

    <T> void set(byte[] name, Codec<T> codec, T value) {
        requireItsThread();
        if (!(keyIsHot && writes.putUnencoded(name, codec, value))) {
            writes.put(name, codec.encode(value));
        }
    }

    void put(byte[] name, byte @Nullable [] value) {
        requireItsThread();
        writes.put(name, value);
        if (writes.bytes() > MAX_WRITE_BYTES) {
            throw new IllegalStateException("one event wrote far more than the 8 MiB that a call may write and emit");
        }
    }

    /** Deletes the cells between two names of one state, without loading any. */
    void deleteRange(byte[] from, byte[] until) {
        requireItsThread();
        if (CellNames.compare(from, until) >= 0) {
            return;
        }
        // To forget an earlier call's write would not undo it.
        List<byte[]> few = isOverEarlierWrites ? null : fewCachedNames(from, until);
        if (few != null) {
            writes.forget(from, until);
            few.forEach(name -> put(name, null));
        } else if (CellNames.stateLength(from, from.length) == from.length) {
            // An entry with an empty key is stored among the values.
            put(from, null);
            writes.deleteRange(CellNames.after(from), until);
        } else {
            writes.deleteRange(from, until);
        }
    }

    /** @param toItsEnd whether the caller will read all of it, so that loads should be large from the first */
    CellCursor cursor(byte[] from, byte[] until, boolean descending, boolean toItsEnd) {
        requireItsThread();
        return CellCursor.of(this, from, until, descending, toItsEnd ? SCAN_BYTES : FIRST_LAZY_SCAN_BYTES);
    }

    void onCellCopied(long bytes) {
        copiedBytes += bytes;
    }

    void requireItsThread() {
        checkThread.run();
    }

    void onCellRead(long valueBytes) {
        bytesRead += valueBytes + OBJECT_BYTES_PER_CELL;
    }

    CachedPage pageAt(byte[] name, byte[] until, int wantedBytes) {
        CachedPage page = find(name);
        if (page == null && key.bulk != null) {
            page = key.bulk.pageForScan(new PageQuery(key.key, name, until, wantedBytes));
        }
        while (page == null) {
            page = load(name, until, grown(wantedBytes), true);
        }
        return page;
    }

    /** The page that reaches up to a name. */
    CachedPage pageBefore(byte[] from, byte[] until, int wantedBytes) {
        PageQuery query = new PageQuery(key.key, from, until, grown(wantedBytes), 0, true);
        CachedPage page = loaded.answering(key, query);
        if (page == null && key.bulk != null) {
            page = key.bulk.pageForScan(query);
        }
        while (page == null) {
            loaded = load(query);
            page = loaded.answering(key, query);
        }
        return page;
    }

    /** A call that has read much is likely to read as much again. */
    private int grown(int wantedBytes) {
        return (int) Math.min(wantedBytes + bytesRead, MAX_LOAD_BYTES);
    }

    /** Null unless the cache knows all the names between two, and they are few. */
    private @Nullable List<byte[]> fewCachedNames(byte[] from, byte[] until) {
        List<byte[]> names = new ArrayList<>();
        byte[] at = from;
        for (int pages = 0; CellNames.compare(at, until) < 0; pages++) {
            CachedPage page = key.covering(at);
            if (page == null || pages == MAX_SINGLE_DELETIONS) {
                return null;
            }
            for (boolean more = reader.reset(page.cells).seek(at);
                    more && reader.compareTo(until) < 0;
                    more = reader.next()) {
                if (names.size() == MAX_SINGLE_DELETIONS) {
                    return null;
                }
                names.add(reader.copyName());
            }
            at = page.until;
        }
        return names;
    }

    private @Nullable CachedPage find(byte[] name) {
        CachedPage cached = key.covering(name);
        return cached != null ? cached : loaded.covering(name);
    }

    /** Null if the call waited for somebody else's load, which brought something else. */
    private @Nullable CachedPage load(byte[] from, byte[] until, int wantedBytes, boolean readAhead) {
        // A call that keeps missing is walking through its state, so it gets more each time.
        int aheadBytes = readAhead ? (int) Math.min(1 + 3 * walkedBytes, MAX_LOAD_BYTES) : 0;
        loaded = load(new PageQuery(key.key, from, until, wantedBytes, aheadBytes));
        return find(from);
    }

    private LoadedPages load(PageQuery query) {
        boolean willRunAgain = peeks || isOverEarlierWrites;
        LoadedPages pages = bytesAtOnce < MAX_BYTES_AT_ONCE ? key.loadAtOnce(query, willRunAgain) : null;
        if (pages == null) {
            bytesAtOnce = 0;
            return LoadedPages.of(misses.await(query));
        }
        bytesAtOnce += BYTES_PER_LOAD + pages.bytes();
        return pages;
    }

    /** @param isPlace whether the name says where in a map the key is at work, as that of a value or a whole scan does not */
    boolean seek(CellReader reader, CachedPage page, byte[] name, boolean isPlace) {
        use(page);
        boolean found = reader.reset(page.cells).seek(name);
        if (isPlace) {
            int start = reader.passedUntil();
            onVisit(page, reader.name(), reader.nameLength(), start, found ? reader.end() : start);
        }
        return found;
    }

    /** Follows a key's way through a map, which has come to the cell between two positions of a page. */
    private void onVisit(CachedPage page, byte[] name, int nameLength, int start, int end) {
        walkedBytes += end - start;
        // A key that deletes what it has read goes on without moving in its page.
        boolean goesOn = page.lastCall == 0 ? leavePageBefore(page) : start >= page.cursor;
        page.walked = goesOn && (page.walked || page.lastCall == 0 || start > page.cursor);
        if (goesOn && page.lastCall != callNumber && isNearEnd(page, end - start, end)) {
            prefetchAfter(page, name, nameLength);
        }
        page.lastCall = callNumber;
        page.cursor = start;
    }

    /** A key that has walked out of a page seldom goes back. Returns whether that is how it came here. */
    private boolean leavePageBefore(CachedPage page) {
        CachedPage before = key.pages().hasManyPages() ? null : key.lower(page.from);
        if (before == null || before.lastCall == 0 || !Arrays.equals(before.until, page.from)) {
            return false;
        }
        before.lastCall = 0;
        before.usedLately = false;
        before.passed = true;
        return true;
    }

    private static boolean isNearEnd(CachedPage page, int cellBytes, int cellEnd) {
        return cellBytes > 0
                && cellBytes <= MAX_PREFETCHED_CELL_BYTES
                && page.cells.length - cellEnd <= PREFETCH_DISTANCE * cellBytes;
    }

    private void prefetchAfter(CachedPage page, byte[] name, int nameLength) {
        int state = CellNames.stateLength(name, nameLength);
        boolean stateGoesOn = page.until.length > state && Arrays.equals(page.until, 0, state, name, 0, state);
        // A write with no read makes a page that ends right after its own name.
        if (stateGoesOn && page.until.length != nameLength + 1 && prefetches.size() < MAX_PREFETCHES) {
            prefetches.add(page.until);
        }
    }

    /** Comes before anything in a page is read. */
    private void use(CachedPage page) {
        page.usedLately = true;
        page.passed = false;
        if (pins != null) {
            pins.add(page);
        }
        stopIfPeeking();
    }

    private void stopIfPeeking() {
        if (peeks) {
            misses.stopPeeking();
        }
    }

    private byte[] startOf(StateSpec spec, Class<?> kind) {
        requireItsThread();
        checkSpec.accept(spec);
        String name = spec.name();
        DeclaredState state = shared.states.get(name);
        if (state == null) {
            if (name.equals(RangeDeletions.STATE)) {
                throw new IllegalArgumentException("a state cannot be called U+0001, which the engine uses");
            }
            state = new DeclaredState(kind, CellNames.startOf(name));
            shared.states.put(name, state);
        }
        if (state.kind() != kind) {
            throw new IllegalArgumentException("state '" + name + "' is declared by both a " + kind.getSimpleName()
                    + " and a " + state.kind().getSimpleName() + "; rename one");
        }
        return state.start();
    }
}
