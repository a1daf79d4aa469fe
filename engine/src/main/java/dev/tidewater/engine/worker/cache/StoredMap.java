package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.worker.state.StoredBytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A map is one cell for each entry, whose sub-key is the entry's key. */
record StoredMap<K, V>(StateAccess access, byte[] start, Codec<K> keyCodec, Codec<V> valueCodec)
        implements MapState<K, V> {

    @Override
    public @Nullable V get(K key) {
        return access.get(nameOf(key), valueCodec, true);
    }

    @Override
    public void put(K key, V value) {
        Objects.requireNonNull(value, "a map or a list in state cannot hold null");
        access.put(nameOf(key), valueCodec.encode(value));
    }

    @Override
    public void remove(K key) {
        access.put(nameOf(key), null);
    }

    @Override
    public Scan<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K until) {
        return Scan.of(descending -> iterator(from, until, descending, entry -> entry));
    }

    @Override
    public List<Map.Entry<K, V>> entries() {
        return readAll(start, CellNames.endOfState(start));
    }

    @Override
    public List<Map.Entry<K, V>> entries(K from, K until) {
        return readAll(nameOf(from), nameOf(until));
    }

    @Override
    public void removeRange(@Nullable K from, @Nullable K until) {
        access.deleteRange(lowerBound(from), upperBound(until));
    }

    <T> Iterator<T> iterator(
            @Nullable K from, @Nullable K until, boolean descending, Function<Map.Entry<K, V>, T> item) {
        CellCursor cursor = access.cursor(lowerBound(from), upperBound(until), descending, false);
        return new Iterator<>() {
            private final ByteWriter lastName = new ByteWriter(0);
            private boolean hasLooked;
            private boolean hasNext;

            @Override
            public boolean hasNext() {
                access.requireItsThread();
                if (cursor.isOutOfDate()) {
                    cursor.restartAfter(lastName.size() == 0 ? null : lastName.toArray());
                    hasLooked = false;
                }
                if (!hasLooked) {
                    hasNext = cursor.next();
                    hasLooked = true;
                }
                return hasNext;
            }

            @Override
            public T next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                hasLooked = false;
                lastName.truncate(0);
                lastName.write(cursor.name, 0, cursor.nameLength);
                return item.apply(entryAt(cursor));
            }
        };
    }

    private List<Map.Entry<K, V>> readAll(byte[] from, byte[] until) {
        ArrayList<Map.Entry<K, V>> entries = new ArrayList<>();
        NumberedEntries<V> numbered = numberedInto(entries);
        long bytes = 0;
        for (CellCursor cursor = access.cursor(from, until, false, true); cursor.next(); ) {
            entries.add(entryAt(cursor));
            long copied = cursor.nameLength
                    + cursor.valueLength
                    + StateAccess.OBJECT_BYTES_PER_CELL
                    + addRestOfPage(cursor, entries, numbered);
            access.onCellCopied(copied);
            bytes += copied;
            if (bytes > StateAccess.MAX_READ_BYTES) {
                throw new IllegalStateException("one read of state '" + CellNames.stateOf(start, start.length)
                        + "' would take over " + (StateAccess.MAX_READ_BYTES >> 20) + " MiB of memory; use scan()");
            }
        }
        return entries;
    }

    @SuppressWarnings({"unchecked", "NonApiType"}) // Then K is Long.
    private @Nullable NumberedEntries<V> numberedInto(ArrayList<?> entries) {
        return keyCodec.equals(Codecs.LONG)
                ? new NumberedEntries<>(valueCodec, start.length, (ArrayList<Map.Entry<Long, V>>) entries)
                : null;
    }

    /** Returns how much memory they count for. */
    private long addRestOfPage(CellCursor cursor, List<?> entries, @Nullable NumberedEntries<V> numbered) {
        CellReader rest = cursor.restOfPage();
        if (rest == null || numbered == null) {
            return 0;
        }
        int sizeBefore = entries.size();
        int positionBefore = rest.end();
        numbered.addFollowing(rest);
        long bytes =
                rest.end() - positionBefore + (long) (entries.size() - sizeBefore) * StateAccess.OBJECT_BYTES_PER_CELL;
        access.onCellRead(bytes);
        return bytes;
    }

    @SuppressWarnings("unchecked") // Then K is Long.
    private Map.Entry<K, V> entryAt(CellCursor cell) {
        if (keyCodec == Codecs.LONG && cell.nameLength == start.length + Long.BYTES) {
            V value = StoredBytes.decode(valueCodec, cell.value, cell.valueStart, cell.valueLength);
            return (Map.Entry<K, V>) NumberedEntries.entryOf(cell.name, start.length, value);
        }
        return Map.entry(
                StoredBytes.decode(keyCodec, cell.name, start.length, cell.nameLength - start.length),
                StoredBytes.decode(valueCodec, cell.value, cell.valueStart, cell.valueLength));
    }

    private byte[] lowerBound(@Nullable K from) {
        return from == null ? start : nameOf(from);
    }

    private byte[] upperBound(@Nullable K until) {
        return until == null ? CellNames.endOfState(start) : nameOf(until);
    }

    private byte[] nameOf(K key) {
        byte[] subKey = keyCodec.encode(key);
        byte[] name = Arrays.copyOf(start, start.length + subKey.length);
        System.arraycopy(subKey, 0, name, start.length, subKey.length);
        return name;
    }
}
