package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.spi.RecordFormat;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the late records that a window holds, if its aggregate cannot merge and they have a codec.
 *
 * <p>They lie in a state that is in no schema, so no upgrade checks their codec beforehand. Each therefore says what wrote it, and a later codec is
 * given it only if that could take over declared state of the same format.
 */
final class KeptRecords<V> {
    /** Stands for a record that is not kept. */
    static final byte[] NONE = {};

    /** @param examples the hash of each one's bytes */
    private record Layout(String format, String fields, Set<Integer> examples) {
        boolean reads(Layout stored) {
            return examples.containsAll(stored.examples)
                    && hasEveryField(format, stored.format)
                    && hasEveryField(fields, stored.fields);
        }
    }

    private record Kept(Layout layout, byte[] bytes) {}

    private static final Codec<Kept> KEPT = Codecs.record(Kept.class);

    private final @Nullable Codec<V> codec;

    /** It is worked out at its first use, since most operators keep no record. */
    private volatile @Nullable Layout layout;

    KeptRecords(@Nullable Codec<V> codec) {
        this.codec = codec;
    }

    boolean haveCodec() {
        return codec != null;
    }

    byte[] write(V record) {
        return codec == null ? NONE : KEPT.encode(new Kept(layoutOf(codec), codec.encode(record)));
    }

    /** Empty if the record was not kept, or if an upgrade has left no codec that reads it. */
    Optional<V> read(byte[] bytes) {
        if (codec == null || bytes.length == 0) {
            return Optional.empty();
        }
        Kept kept = KEPT.decode(bytes, 0, bytes.length);
        boolean isListed = codec.olderFormats().contains(kept.layout().format());
        return isListed || layoutOf(codec).reads(kept.layout())
                ? Optional.of(codec.decode(kept.bytes(), 0, kept.bytes().length))
                : Optional.empty();
    }

    private Layout layoutOf(Codec<V> known) {
        Layout own = layout;
        if (own == null) {
            own = new Layout(known.format(), fieldsOf(known), examplesOf(known).collect(Collectors.toSet()));
            layout = own;
        }
        return own;
    }

    private static boolean hasEveryField(String reader, String stored) {
        return reader.equals(stored)
                || (RecordFormat.areVersions(reader, stored)
                        && RecordFormat.obstacle(reader, stored).isEmpty()
                        && RecordFormat.lostFields(reader, stored).isEmpty());
    }

    private static String fieldsOf(Codec<?> codec) {
        return codec.describeFields()
                + codec.parts().stream().map(KeptRecords::fieldsOf).collect(Collectors.joining());
    }

    private static <T> Stream<Integer> examplesOf(Codec<T> codec) {
        return Stream.concat(
                codec.examples().values().stream().map(example -> Arrays.hashCode(codec.encode(example))),
                codec.parts().stream().flatMap(KeptRecords::examplesOf));
    }
}
