package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.worker.state.StoredBytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Map;

/**
 * Fills a list with the entries of a map whose keys are {@link Codecs#LONG}, as those of nearly every history are. Reading one costs about as much as the
 * memory that it allocates, so no key is boxed.
 */
final class NumberedEntries<V> {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final int GROWTH = 8;

    /** Beyond this, unused room matters more than copying does. */
    private static final int MAX_SIZE_FOR_FAST_GROWTH = 4096;

    private record Numbered<V>(long number, V value) implements Map.Entry<Long, V> {
        @Override
        public Long getKey() {
            return number;
        }

        @Override
        public V getValue() {
            return value;
        }

        @Override
        public V setValue(V other) {
            throw new UnsupportedOperationException("an entry is only a copy; put the value into the map");
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Map.Entry<?, ?> entry
                    && getKey().equals(entry.getKey())
                    && value.equals(entry.getValue());
        }

        @Override
        public int hashCode() {
            return Long.hashCode(number) ^ value.hashCode();
        }

        @Override
        public String toString() {
            return number + "=" + value;
        }
    }

    private final Codec<V> codec;
    private final int keyStart;
    private final ArrayList<Map.Entry<Long, V>> entries;
    private int capacity = GROWTH;

    /** @param keyStart where the number begins in a cell's name */
    @SuppressWarnings("NonApiType") // It sets the capacity.
    NumberedEntries(Codec<V> codec, int keyStart, ArrayList<Map.Entry<Long, V>> entries) {
        this.codec = codec;
        this.keyStart = keyStart;
        this.entries = entries;
    }

    /** For a name that has a number at this place. */
    static <V> Map.Entry<Long, V> entryOf(byte[] name, int keyStart, V value) {
        return new Numbered<>((long) WORDS.get(name, keyStart) ^ Long.MIN_VALUE, value);
    }

    /** Adds the cells that follow the one on which a reader stands, which must be the last entry. */
    void addFollowing(CellReader cell) {
        try {
            makeRoomFor(cell);
            addShortCells(cell);
            while (cell.next()) {
                entries.add(new Numbered<>(
                        Codecs.LONG.decode(cell.name(), keyStart, cell.nameLength() - keyStart),
                        codec.decode(cell.array(), cell.valueStart(), cell.valueLength())));
                addShortCells(cell);
            }
        } catch (BadRecordException e) {
            throw StoredBytes.unsuited(e);
        }
    }

    private void makeRoomFor(CellReader cell) {
        int expected = entries.size() + (cell.limit() - cell.end()) / cell.neighbourBytes();
        while (capacity < expected) {
            capacity *= capacity < MAX_SIZE_FOR_FAST_GROWTH ? GROWTH : 2;
        }
        entries.ensureCapacity(capacity);
    }

    /** Goes on for as long as each of a cell's lengths takes one byte. It keeps its place in registers, and puts no name together. */
    private void addShortCells(CellReader cell) {
        byte[] cells = cell.array();
        int nameLength = keyStart + Long.BYTES;
        int limit = cell.limit();
        int at = cell.end();
        long word = cell.lastWordOfName();
        while (at < limit) {
            int suffix = cells[at + 1];
            if (cells[at] + suffix != nameLength || suffix < 0) {
                break;
            }
            int sizeAt = at + 2 + suffix;
            int size = cells[sizeAt];
            if (size <= 0) {
                break;
            }
            long fresh = suffix < Long.BYTES ? (1L << (suffix * Byte.SIZE)) - 1 : -1;
            word = (word & ~fresh) | ((long) WORDS.get(cells, sizeAt - Long.BYTES) & fresh);
            V value = codec.decode(cells, sizeAt + 1, size - 1);
            entries.add(new Numbered<>(word ^ Long.MIN_VALUE, value));
            at = sizeAt + size;
        }
        cell.skipTo(at, word);
    }
}
