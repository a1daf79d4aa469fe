package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.cell.CellReader;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The entries of a map whose keys are {@link Codecs#LONG}, as those of nearly every history are. Reading one costs about as much as the
 * memory that it allocates, so this makes no object but each value.
 */
final class NumberedEntries<V> extends AbstractList<Map.Entry<Long, V>> implements RandomAccess {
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
    private long[] numbers = new long[GROWTH];
    private Object[] values = new Object[GROWTH];
    private int size;

    /** @param keyStart where the number begins in a cell's name */
    NumberedEntries(Codec<V> codec, int keyStart) {
        this.codec = codec;
        this.keyStart = keyStart;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    @SuppressWarnings("unchecked") // Only the codec's values are added.
    public Map.Entry<Long, V> get(int index) {
        return new Numbered<>(numbers[Objects.checkIndex(index, size)], (V) values[index]);
    }

    @Override
    public Map.Entry<Long, V> set(int index, Map.Entry<Long, V> entry) {
        Map.Entry<Long, V> old = get(index);
        numbers[index] = entry.getKey();
        values[index] = entry.getValue();
        return old;
    }

    @Override
    public void add(int index, Map.Entry<Long, V> entry) {
        shift(Objects.checkIndex(index, size + 1), 1);
        set(index, entry);
    }

    @Override
    public Map.Entry<Long, V> remove(int index) {
        Map.Entry<Long, V> old = get(index);
        shift(index + 1, -1);
        return old;
    }

    /** Adds the cells that follow the one on which a reader stands, which must be the last entry. */
    void addFollowing(CellReader cell) {
        int lastByte = keyStart + Long.BYTES - 1;
        long number = numbers[size - 1];
        try {
            while (cell.next()) {
                // To read eight bytes of which one has just been written stalls the processor.
                number = cell.sharedLength() == lastByte && cell.nameLength() == lastByte + 1
                        ? (number & ~0xFFL) | (cell.name()[lastByte] & 0xFF)
                        : Codecs.LONG.decode(cell.name(), keyStart, cell.nameLength() - keyStart);
                makeRoom();
                numbers[size] = number;
                values[size++] = codec.decode(cell.array(), cell.valueStart(), cell.valueLength());
            }
        } catch (BadRecordException e) {
            throw StateAccess.unsuited(e);
        }
    }

    private void shift(int from, int by) {
        makeRoom();
        System.arraycopy(numbers, from, numbers, from + by, size - from);
        System.arraycopy(values, from, values, from + by, size - from);
        size += by;
        modCount++;
    }

    private void makeRoom() {
        if (size == numbers.length) {
            int capacity = size < MAX_SIZE_FOR_FAST_GROWTH ? GROWTH * size : 2 * size;
            numbers = Arrays.copyOf(numbers, capacity);
            values = Arrays.copyOf(values, capacity);
        }
    }
}
