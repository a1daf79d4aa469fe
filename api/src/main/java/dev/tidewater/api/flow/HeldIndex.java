package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * Lists one operator's {@link HeldCorrections} by window, origin and generation, so that a record reads only those that it overtakes.
 * An entry also has the bytes of its {@linkplain KeptRecords record}, or none. The entries are in {@link StoredFormats#HELD}.
 */
final class HeldIndex {
    private final byte[] owner;

    /** @param state the name of the map that has the cells */
    HeldIndex(String state) {
        this.owner = (state + '\0').getBytes(StandardCharsets.UTF_8);
    }

    void put(long window, SourceMark mark, long number, byte[] record, Context context) {
        entries(context).put(keyOf(window, mark.origin(), mark.generation(), number), record);
    }

    byte[] take(long window, SourceMark mark, long number, Context context) {
        byte[] key = keyOf(window, mark.origin(), mark.generation(), number);
        byte[] record = entries(context).getOrDefault(key, KeptRecords.NONE);
        entries(context).remove(key);
        return record;
    }

    /**
     * Takes a window's entries that are of a mark's origin and of an earlier generation, in the order in which they were sent. Each is a
     * number and a record.
     */
    List<Map.Entry<Long, byte[]>> takeBefore(long window, SourceMark mark, Context context) {
        byte[] from = keyOf(window, mark.origin(), 0, Long.MIN_VALUE);
        byte[] until = keyOf(window, mark.origin(), mark.generation(), Long.MIN_VALUE);
        List<Map.Entry<byte[], byte[]>> found = entries(context).entries(from, until);
        if (!found.isEmpty()) {
            entries(context).removeRange(from, until);
        }
        return found.stream()
                .map(entry -> Map.entry(numberIn(entry.getKey()), entry.getValue()))
                .toList();
    }

    private byte[] keyOf(long window, int origin, int generation, long number) {
        return ByteBuffer.allocate(owner.length + 2 * Long.BYTES + 2 * Integer.BYTES)
                .put(owner)
                .putLong(window)
                .putInt(origin)
                .putInt(generation)
                .putLong(number ^ Long.MIN_VALUE)
                .array();
    }

    private static long numberIn(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) ^ Long.MIN_VALUE;
    }

    private static MapState<byte[], byte[]> entries(Context context) {
        return context.state(StoredFormats.HELD);
    }
}
