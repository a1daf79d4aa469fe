package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Something stored with the time at which it expires. Only tools that read {@link StoredState} see one; a job never does.
 *
 * @param ticket for a map's entry, its place in the queue of entries to look at. In event time it also has the lifetime that the
 *     end was counted with, unless an earlier release or an import wrote it
 * @param value null for a value that was cleared while its timer is still set
 */
public record Stamped<T>(
        long endMillis, long ticket, @Nullable T value) {
    private static final int STAMP_BYTES = 2 * Long.BYTES;
    private static final String LAYOUT = "stamped/1 of ";
    private static final long CLEARED = -1;

    /** Below this bit are 45 for the longest lifetime, and then the last bits of the place. */
    private static final long HAS_LIFETIME = 1L << 62;

    /** Two places that end alike only have an entry looked at twice. */
    private static final int PLACE_BITS = 17;

    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

    Stamped(long endMillis, @Nullable T value) {
        this(endMillis, 0, value);
    }

    Stamped<T> countedWith(long lifetimeMillis) {
        return new Stamped<>(endMillis, HAS_LIFETIME | (lifetimeMillis << PLACE_BITS) | (ticket & PLACE_MASK), value);
    }

    /** With that time for its latest write, or else the earliest that it can hold. */
    Stamped<T> startingAt(OptionalLong startMillis) {
        long longest = (HAS_LIFETIME >> PLACE_BITS) - 1;
        boolean fits = startMillis.isPresent() && startMillis.getAsLong() > endMillis - longest;
        return countedWith(fits ? endMillis - startMillis.getAsLong() : longest);
    }

    /** The latest time at which it was written, if that is known. */
    OptionalLong startMillis() {
        return hasLifetime() ? OptionalLong.of(endMillis - lifetimeMillis()) : OptionalLong.empty();
    }

    boolean isAt(long place) {
        return hasLifetime() ? ((ticket ^ place) & PLACE_MASK) == 0 : ticket == place;
    }

    Stamped<T> movedTo(long place) {
        Stamped<T> moved = new Stamped<>(endMillis, place, value);
        return hasLifetime() ? moved.countedWith(lifetimeMillis()) : moved;
    }

    private boolean hasLifetime() {
        return ticket >= HAS_LIFETIME;
    }

    private long lifetimeMillis() {
        return (ticket - HAS_LIFETIME) >> PLACE_BITS;
    }

    T present() {
        return Objects.requireNonNull(value);
    }

    static <T> Codec<Stamped<T>> codec(Codec<T> codec) {
        return new StampedCodec<>(codec);
    }

    private record StampedCodec<T>(Codec<T> codec) implements Codec<Stamped<T>> {
        @Override
        public String format() {
            return codec.format().isEmpty() ? "" : LAYOUT + codec.format();
        }

        @Override
        public Set<String> olderFormats() {
            return codec.olderFormats().stream().map(LAYOUT::concat).collect(Collectors.toSet());
        }

        /** The queue of a map that expires has that map's keys for its values. */
        @Override
        public Codec<Stamped<T>> canonical() {
            return KeySpelling.mattersTo(codec) ? new StampedCodec<>(codec.canonical()) : this;
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(codec);
        }

        @Override
        public byte[] encode(Stamped<T> stamped) {
            T value = stamped.value();
            byte[] bytes = value == null ? new byte[0] : codec.encode(value);
            return ByteBuffer.allocate(STAMP_BYTES + bytes.length)
                    .putLong(stamped.endMillis())
                    .putLong(value == null ? CLEARED : stamped.ticket())
                    .put(bytes)
                    .array();
        }

        @Override
        public Stamped<T> decode(byte[] bytes, int offset, int length) {
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            long endMillis = in.getLong();
            long ticket = in.getLong();
            return ticket == CLEARED
                    ? new Stamped<>(endMillis, null)
                    : new Stamped<>(endMillis, ticket, codec.decode(bytes, offset + STAMP_BYTES, length - STAMP_BYTES));
        }
    }
}
