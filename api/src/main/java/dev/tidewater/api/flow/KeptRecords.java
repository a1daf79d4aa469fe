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
 * The bytes of the late records that a window holds, if its aggregate cannot merge. Their codec writes them, or else {@link ObjectCopies}.
 *
 * <p>They lie in a state that is in no schema, so no upgrade checks their codec. Each therefore says what wrote it, and another codec is given it
 * only if it could be given declared state of that format.
 */
final class KeptRecords<V, A> {
    /** What the copies of one record may take in all its windows together, which is an eighth of what a call may write. */
    private static final int MAX_COPIED_BYTES = 1 << 20;

    /** @param examples the hash of each one's bytes */
    private record Layout(String format, String fields, Set<Integer> examples) {
        static Layout of(Codec<?> codec) {
            return new Layout(codec.format(), fieldsOf(codec), examplesOf(codec).collect(Collectors.toSet()));
        }

        boolean reads(Layout stored) {
            return examples.containsAll(stored.examples)
                    && isVersionOf(format, stored.format)
                    && isVersionOf(fields, stored.fields);
        }

        boolean lacksFieldsOf(Layout stored) {
            return !equals(stored)
                    && !(RecordFormat.lostFields(format, stored.format).isEmpty()
                            && RecordFormat.lostFields(fields, stored.fields).isEmpty());
        }

        private static boolean isVersionOf(String reader, String stored) {
            return reader.equals(stored)
                    || (RecordFormat.areVersions(reader, stored)
                            && RecordFormat.obstacle(reader, stored).isEmpty());
        }
    }

    /** @param layout empty for a copy */
    private record Kept(Optional<Layout> layout, byte[] bytes) {}

    private static final Codec<Kept> KEPT = Codecs.record(Kept.class);

    private final @Nullable Codec<V> codec;
    private final Aggregate<? super V, A> aggregate;
    private final ObjectCopies copies;

    /** It is worked out at its first use, since most operators keep no record. */
    private volatile @Nullable Layout layout;

    KeptRecords(@Nullable Codec<V> codec, Aggregate<? super V, A> aggregate) {
        this.codec = codec;
        this.aggregate = aggregate;
        this.copies = new ObjectCopies(aggregate.loader());
    }

    boolean haveCodec() {
        return codec != null;
    }

    /**
     * Empty if the record has no codec, and no copy that its aggregate takes for the record itself.
     *
     * @param alone the aggregate of that one record
     * @param windows how many the record is in
     */
    Optional<byte[]> write(V record, A alone, int windows) {
        if (codec != null) {
            return Optional.of(KEPT.encode(new Kept(Optional.of(layoutOf(codec)), codec.encode(record))));
        }
        return copies.write(record, MAX_COPIED_BYTES / windows)
                .filter(bytes ->
                        readCopy(bytes).filter(copy -> gives(alone, copy)).isPresent())
                .map(bytes -> KEPT.encode(new Kept(Optional.empty(), bytes)));
    }

    /**
     * Empty if there are no bytes, or if an upgrade has left no code that reads them. A codec may have lost fields that did not count in
     * the record's aggregate.
     */
    Optional<V> read(byte[] bytes, A alone) {
        if (bytes.length == 0) {
            return Optional.empty();
        }
        Kept kept = KEPT.decode(bytes, 0, bytes.length);
        Layout stored = kept.layout().orElse(null);
        if (stored == null) {
            return readCopy(kept.bytes());
        }
        if (codec == null) {
            return Optional.empty();
        }
        Layout own = layoutOf(codec);
        boolean isListed = codec.olderFormats().contains(stored.format());
        if (!isListed && !own.reads(stored)) {
            return Optional.empty();
        }
        return Optional.of(codec.decode(kept.bytes(), 0, kept.bytes().length))
                .filter(record -> isListed || !own.lacksFieldsOf(stored) || gives(alone, record));
    }

    /** Whether a record that has been read back still makes the aggregate that it made when it came. */
    boolean gives(A alone, V record) {
        try {
            return Arrays.equals(
                    aggregate.codec().encode(alone),
                    aggregate.codec().encode(aggregate.copyOf(aggregate.add(null, record))));
        } catch (RuntimeException e) {
            // The record itself did not throw, so this is not it.
            return false;
        }
    }

    @SuppressWarnings("unchecked") // If an upgrade has changed the type, the aggregate's function throws.
    private Optional<V> readCopy(byte[] bytes) {
        return (Optional<V>) copies.read(bytes);
    }

    private Layout layoutOf(Codec<V> known) {
        Layout own = layout;
        if (own == null) {
            own = Layout.of(known);
            layout = own;
        }
        return own;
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
