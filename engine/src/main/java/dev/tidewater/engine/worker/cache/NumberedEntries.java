package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.worker.state.StoredBytes;
import java.util.ArrayList;
import java.util.Map;

/**
 * Fills a list with the entries of a map whose keys are {@link Codecs#LONG}, as those of nearly every history are. Reading one costs about as much as the
 * memory that it allocates, so no key is boxed.
 */
final class NumberedEntries<V> {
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

    /** Adds the cells that follow the one on which a reader stands, which must be the last entry. */
    void addFollowing(CellReader cell) {
        try {
            int lastByte = keyStart + Long.BYTES - 1;
            long number = entries.getLast().getKey();
            addNeighbours(cell, number);
            while (cell.next()) {
                // To read eight bytes of which one has just been written stalls the processor.
                number = cell.sharedLength() == lastByte && cell.nameLength() == lastByte + 1
                        ? (number & ~0xFFL) | (cell.name()[lastByte] & 0xFF)
                        : Codecs.LONG.decode(cell.name(), keyStart, cell.nameLength() - keyStart);
                entries.add(new Numbered<>(number, codec.decode(cell.array(), cell.valueStart(), cell.valueLength())));
                addNeighbours(cell, number);
            }
        } catch (BadRecordException e) {
            throw StoredBytes.unsuited(e);
        }
    }

    private void addNeighbours(CellReader cell, long number) {
        byte[] cells = cell.array();
        int at = cell.valueStart();
        int length = cell.valueLength();
        int stride = cell.neighbourBytes();
        int count = cell.passNeighbours();
        while (capacity < entries.size() + count) {
            capacity *= capacity < MAX_SIZE_FOR_FAST_GROWTH ? GROWTH : 2;
        }
        entries.ensureCapacity(capacity);
        for (int i = 0; i < count; i++) {
            at += stride;
            V value = codec.decode(cells, at, length);
            entries.add(new Numbered<>((number & ~0xFFL) | CellReader.lastByteOfNeighbour(cells, at), value));
        }
    }
}
