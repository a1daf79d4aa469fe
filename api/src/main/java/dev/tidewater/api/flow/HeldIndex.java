package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists one operator's {@link HeldCorrections} by window, origin and generation, so that a record reads only those that it overtakes.
 * An entry may also have the record itself.
 *
 * <p>The entries are in {@link StoredFormats#HELD}, which is in no schema, so no upgrade checks the records' codec. A record therefore
 * begins with a hash of what its codec says of itself, and another codec takes it for missing.
 */
final class HeldIndex<V> {
    record Entry<V>(long number, Optional<V> record) {}

    private final byte[] owner;
    private final @Nullable Codec<V> codec;

    /** It is worked out at its first use, since most operators keep no record. */
    private volatile @Nullable Integer hashOfCodec;

    /** @param state the name of the map that has the cells */
    HeldIndex(String state, @Nullable Codec<V> codec) {
        this.owner = (state + '\0').getBytes(StandardCharsets.UTF_8);
        this.codec = codec;
    }

    boolean keepsRecords() {
        return codec != null;
    }

    /** @param record null if it need not be kept. Nor is it if it has no codec */
    void put(long window, SourceMark mark, long number, @Nullable V record, Context context) {
        entries(context).put(keyOf(window, mark.origin(), mark.generation(), number), encode(record));
    }

    Optional<V> take(long window, SourceMark mark, long number, Context context) {
        byte[] bytes = entries(context).get(keyOf(window, mark.origin(), mark.generation(), number));
        remove(window, mark, number, context);
        return Optional.ofNullable(bytes).flatMap(this::decode);
    }

    void remove(long window, SourceMark mark, long number, Context context) {
        entries(context).remove(keyOf(window, mark.origin(), mark.generation(), number));
    }

    /** Takes a window's entries that are of a mark's origin and of an earlier generation, in the order in which they were sent. */
    List<Entry<V>> takeBefore(long window, SourceMark mark, Context context) {
        byte[] from = keyOf(window, mark.origin(), 0, Long.MIN_VALUE);
        byte[] until = keyOf(window, mark.origin(), mark.generation(), Long.MIN_VALUE);
        List<Map.Entry<byte[], byte[]>> found = entries(context).entries(from, until);
        if (!found.isEmpty()) {
            entries(context).removeRange(from, until);
        }
        return found.stream()
                .map(entry -> new Entry<>(numberIn(entry.getKey()), decode(entry.getValue())))
                .toList();
    }

    /** Whether a window holds records of several origins, whose turns may be in another order than their arrival. */
    boolean hasSeveralOrigins(long window, Context context) {
        byte[] from = keyOf(window, 0, 0, Long.MIN_VALUE);
        byte[] until = keyOf(window, -1, -1, Long.MAX_VALUE);
        return !entries(context)
                .scan(from, until)
                .first()
                .map(this::originOf)
                .equals(entries(context).scan(from, until).descending().first().map(this::originOf));
    }

    private int originOf(Map.Entry<byte[], byte[]> entry) {
        return ByteBuffer.wrap(entry.getKey()).getInt(owner.length + Long.BYTES);
    }

    private byte[] encode(@Nullable V record) {
        if (record == null || codec == null) {
            return new byte[0];
        }
        byte[] bytes = codec.encode(record);
        return ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(hashOf(codec))
                .put(bytes)
                .array();
    }

    private Optional<V> decode(byte[] bytes) {
        if (codec == null
                || bytes.length < Integer.BYTES
                || ByteBuffer.wrap(bytes).getInt() != hashOf(codec)) {
            return Optional.empty();
        }
        return Optional.of(codec.decode(bytes, Integer.BYTES, bytes.length - Integer.BYTES));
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

    private int hashOf(Codec<V> known) {
        Integer hash = hashOfCodec;
        if (hash == null) {
            hash = descriptionOf(known).hashCode();
            hashOfCodec = hash;
        }
        return hash;
    }

    private static long numberIn(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) ^ Long.MIN_VALUE;
    }

    private static <T> String descriptionOf(Codec<T> codec) {
        return codec.format()
                + codec.describeFields()
                + codec.examples().values().stream()
                        .map(example -> Arrays.toString(codec.encode(example)))
                        .sorted()
                        .toList()
                + codec.parts().stream().map(HeldIndex::descriptionOf).collect(Collectors.joining());
    }

    private static MapState<byte[], byte[]> entries(Context context) {
        return context.state(StoredFormats.HELD);
    }
}
