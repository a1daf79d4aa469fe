package dev.tidewater.engine.state;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.engine.cell.CellNames;
import dev.tidewater.engine.cell.CellReader;
import dev.tidewater.engine.cell.PageQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A job's view of one key for one call: its own writes over the pages in memory. Reused from call to call. */
public final class StateAccess implements KeyState {
    private static final int GET_READ_AHEAD_BYTES = 64;
    private static final int SCAN_BYTES = 64 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 1 << 20;

    /** Unwinds a call that has missed. A job that catches it gains nothing, because the miss is also recorded. */
    public static final class Miss extends Error {
        private Miss() {
            super("the state is not in memory yet; the call will be run again", null, false, false);
        }
    }

    /** Receives a scan's cells. The arrays are valid only during the call. */
    interface CellVisitor {
        void visit(byte[] name, int nameLength, byte[] value, int valueStart, int valueLength);
    }

    private final Miss miss = new Miss();
    private final WriteSet writes = new WriteSet();
    private final CellReader reader = new CellReader();
    private final Map<String, DeclaredState> states = new HashMap<>();
    private CachedKey key = new CachedKey(CellNames.FIRST, 0);
    private @Nullable PageQuery missed;
    private long eventOffset;
    private long bytesRead;
    private boolean keyIsHot;
    private @Nullable List<CachedPage> pagesRead;

    /** @param offset that of the event, or {@link RangeCache#NO_EVENT} */
    public void begin(CachedKey newKey, long offset) {
        eventOffset = offset;
        key = newKey;
        missed = null;
        bytesRead = 0;
        keyIsHot = false;
        pagesRead = null;
        writes.clear();
    }

    /** Lets this call leave a value {@link Unencoded}. */
    public void expectMoreEvents() {
        keyIsHot = true;
    }

    /** Has this call note the pages that it reads, so that they can be {@linkplain KeptPages kept}. */
    public void notePages() {
        pagesRead = new ArrayList<>();
    }

    /** What the call needed and memory lacked. If there is any such thing, nothing else that the call did counts. */
    public @Nullable PageQuery missed() {
        return missed;
    }

    public WriteSet writes() {
        return writes;
    }

    @Override
    public <T> ValueState<T> state(ValueSpec<T> spec) {
        return new StoredValue<>(this, startOf(spec.name(), ValueSpec.class), spec.codec());
    }

    @Override
    public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
        return new StoredMap<>(this, startOf(spec.name(), MapSpec.class), spec.keyCodec(), spec.valueCodec());
    }

    @Override
    public <T> ListState<T> state(ListSpec<T> spec) {
        byte[] start = startOf(spec.name(), ListSpec.class);
        return new StoredList<>(
                new StoredValue<>(this, start, Codecs.LONG), new StoredMap<>(this, start, Codecs.LONG, spec.codec()));
    }

    /** @param inMap whether the cell is one of many, so that a miss should also load those that follow */
    <T> @Nullable T get(byte[] name, Codec<T> codec, boolean inMap) {
        if (writes.unencoded != null && writes.unencoded.isOf(name)) {
            return writes.unencoded.read(codec);
        }
        int written = writes.find(name);
        if (written >= 0) {
            byte[] value = writes.value(written);
            return value == null ? null : decode(codec, value, 0, value.length);
        }
        if (key.held != null && key.held.isOf(name)) {
            return key.held.read(codec);
        }
        CachedPage known = key.pageOfValue(name);
        if (known != null) {
            use(known);
            return decode(codec, known.cells, key.valueStart, key.valueLength);
        }
        int index = key.find(name);
        if (index < 0) {
            throw miss(name, inMap ? CellNames.endOfState(name) : CellNames.after(name), GET_READ_AHEAD_BYTES);
        }
        CachedPage page = key.page(index);
        use(page);
        bytesRead += name.length;
        boolean found = reader.reset(page.cells).seek(name) && reader.compareTo(name) == 0;
        if (found && !inMap) {
            key.rememberValue(name, page, reader.valueStart(), reader.valueLength());
        }
        return found ? decode(codec, page.cells, reader.valueStart(), reader.valueLength()) : null;
    }

    <T> void set(byte[] name, Codec<T> codec, T value) {
        if (!(keyIsHot && writes.putUnencoded(name, codec, value))) {
            writes.put(name, codec.encode(value));
        }
    }

    void put(byte[] name, byte @Nullable [] value) {
        writes.put(name, value);
    }

    /** Visits the cells between two names of one state, in order. It misses, if at all, before it visits any. */
    void scan(byte[] from, byte[] until, CellVisitor visitor) {
        if (CellNames.compare(from, until) >= 0) {
            return;
        }
        int first = key.find(from);
        int end = requirePages(first, from, until);
        int write = writes.ceiling(from);
        int writesEnd = writes.ceiling(until);
        for (int index = first; index < end; index++) {
            reader.reset(key.page(index).cells);
            for (boolean more = reader.seek(from); more && reader.compareTo(until) < 0; more = reader.next()) {
                int order = 1;
                while (write < writesEnd && order > 0 && (order = reader.compareTo(writes.name(write))) >= 0) {
                    visitWrite(write++, visitor);
                }
                if (order != 0) {
                    visitor.visit(
                            reader.name(),
                            reader.nameLength(),
                            reader.array(),
                            reader.valueStart(),
                            reader.valueLength());
                }
            }
        }
        while (write < writesEnd) {
            visitWrite(write++, visitor);
        }
    }

    List<CachedPage> pagesRead() {
        return pagesRead == null ? List.of() : pagesRead;
    }

    /** Stored bytes that a codec refuses are a fault of the job, and must not pass for a bad input record. */
    static <T> T decode(Codec<T> codec, byte[] bytes, int offset, int length) {
        try {
            return codec.decode(bytes, offset, length);
        } catch (BadRecordException e) {
            throw new IllegalStateException("stored state does not suit its codec: " + e.getMessage(), e);
        }
    }

    private void use(CachedPage page) {
        page.use(eventOffset);
        if (pagesRead != null) {
            pagesRead.add(page);
        }
    }

    /** Returns the end of the unbroken row of pages that covers two names. */
    private int requirePages(int first, byte[] from, byte[] until) {
        byte[] knownUntil = from;
        int index = first;
        while (CellNames.compare(knownUntil, until) < 0) {
            if (index < 0 || index == key.pageCount() || CellNames.compare(key.page(index).from, knownUntil) > 0) {
                throw miss(knownUntil, until, SCAN_BYTES);
            }
            CachedPage page = key.page(index++);
            use(page);
            bytesRead += page.cells.length;
            knownUntil = page.until;
        }
        return index;
    }

    private void visitWrite(int index, CellVisitor visitor) {
        byte[] value = writes.value(index);
        if (value != null) {
            visitor.visit(writes.name(index), writes.name(index).length, value, 0, value.length);
        }
    }

    /** The more a call has read, the more is loaded, so that one which reads a lot is not run again very often. */
    private Miss miss(byte[] from, byte[] until, int readAheadBytes) {
        if (missed == null) {
            missed = new PageQuery(
                    key.key, from, until, (int) Math.min(readAheadBytes + 4 * bytesRead, MAX_READ_AHEAD_BYTES));
        }
        return miss;
    }

    private record DeclaredState(Class<?> kind, byte[] start) {}

    private byte[] startOf(String name, Class<?> kind) {
        DeclaredState state = states.get(name);
        if (state == null) {
            state = new DeclaredState(kind, CellNames.startOf(name));
            states.put(name, state);
        }
        if (state.kind() != kind) {
            throw new IllegalArgumentException("state '" + name + "' is declared by both a " + kind.getSimpleName()
                    + " and a " + state.kind().getSimpleName() + "; rename one");
        }
        return state.start();
    }
}
