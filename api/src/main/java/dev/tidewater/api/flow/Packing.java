package dev.tidewater.api.flow;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Codecs made from a job's own, for what operators store and send. Their bytes outlive upgrades and must not change. */
final class Packing {
    private Packing() {}

    /** A byte for the side, and then the value. */
    static <L, R> Codec<Either<L, R>> either(Codec<L> left, Codec<R> right, String sides) {
        return new EitherCodec<>(left, right, sides);
    }

    /** A byte that says whether a value follows. */
    static <T> Codec<Optional<T>> optional(Codec<T> codec) {
        return new OptionalCodec<>(codec);
    }

    /** The codec that {@link #optional} was given. */
    static <T> Codec<T> contentOf(Codec<Optional<T>> optional) {
        return ((OptionalCodec<T>) optional).codec();
    }

    /** Each element behind its length. */
    static <T> Codec<List<T>> list(Codec<T> codec) {
        return new ListCodec<>(codec);
    }

    /** The first behind its length, and then the second. */
    static <A, B> Codec<Map.Entry<A, B>> pair(Codec<A> first, Codec<B> second) {
        return new PairCodec<>(first, second);
    }

    /** Whether these are the bytes of an {@link Either.Right}. */
    static boolean isRight(byte[] bytes, int offset, int length) {
        return length > 0 && bytes[offset] == 1;
    }

    private static byte[] tagged(boolean tag, byte[] value) {
        return ByteBuffer.allocate(1 + value.length)
                .put((byte) (tag ? 1 : 0))
                .put(value)
                .array();
    }

    private static boolean tagOf(byte[] bytes, int offset, int length) {
        if (length == 0 || bytes[offset] >>> 1 != 0) {
            throw new BadRecordException("it was not written by this operator, or by this version of it");
        }
        return bytes[offset] == 1;
    }

    private record EitherCodec<L, R>(Codec<L> left, Codec<R> right, String sides) implements Wrapper<Either<L, R>> {
        @Override
        public String layout() {
            return "either/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(left, right);
        }

        @Override
        public String describeFields() {
            return sides;
        }

        @Override
        public byte[] encode(Either<L, R> either) {
            return either.fold(value -> tagged(false, left.encode(value)), value -> tagged(true, right.encode(value)));
        }

        @Override
        public Either<L, R> decode(byte[] bytes, int offset, int length) {
            return tagOf(bytes, offset, length)
                    ? new Either.Right<>(right.decode(bytes, offset + 1, length - 1))
                    : new Either.Left<>(left.decode(bytes, offset + 1, length - 1));
        }
    }

    private record OptionalCodec<T>(Codec<T> codec) implements Wrapper<Optional<T>> {
        @Override
        public String layout() {
            return "optional/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(codec);
        }

        @Override
        public byte[] encode(Optional<T> value) {
            return tagged(value.isPresent(), value.map(codec::encode).orElse(new byte[0]));
        }

        @Override
        public Optional<T> decode(byte[] bytes, int offset, int length) {
            return tagOf(bytes, offset, length)
                    ? Optional.of(codec.decode(bytes, offset + 1, length - 1))
                    : Optional.empty();
        }
    }

    /** An export shows a record's fields. It would show another entry's text, which need not be the same twice. */
    private record Pair<A, B>(A key, B value) implements Map.Entry<A, B> {
        @Override
        public A getKey() {
            return key;
        }

        @Override
        public B getValue() {
            return value;
        }

        @Override
        public B setValue(B other) {
            throw new UnsupportedOperationException("a ranked row cannot be changed");
        }

        @Override
        public boolean equals(Object other) {
            return Map.entry(key, value).equals(other);
        }

        @Override
        public int hashCode() {
            return Map.entry(key, value).hashCode();
        }

        @Override
        public String toString() {
            return key + "=" + value;
        }
    }

    private record PairCodec<A, B>(Codec<A> first, Codec<B> second) implements Wrapper<Map.Entry<A, B>> {
        @Override
        public String layout() {
            return "pair/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(first, second);
        }

        @Override
        public byte[] encode(Map.Entry<A, B> pair) {
            byte[] head = first.encode(pair.getKey());
            byte[] tail = second.encode(pair.getValue());
            return ByteBuffer.allocate(Integer.BYTES + head.length + tail.length)
                    .putInt(head.length)
                    .put(head)
                    .put(tail)
                    .array();
        }

        @Override
        public Map.Entry<A, B> decode(byte[] bytes, int offset, int length) {
            int size = ByteBuffer.wrap(bytes, offset, length).getInt();
            int tailStart = Integer.BYTES + size;
            return new Pair<>(
                    first.decode(bytes, offset + Integer.BYTES, size),
                    second.decode(bytes, offset + tailStart, length - tailStart));
        }
    }

    private record ListCodec<T>(Codec<T> codec) implements Wrapper<List<T>> {
        @Override
        public String layout() {
            return "list/1";
        }

        @Override
        public List<Codec<?>> parts() {
            return List.of(codec);
        }

        @Override
        public byte[] encode(List<T> values) {
            List<byte[]> elements = values.stream().map(codec::encode).toList();
            ByteBuffer out = ByteBuffer.allocate(elements.stream()
                    .mapToInt(element -> Integer.BYTES + element.length)
                    .sum());
            elements.forEach(element -> out.putInt(element.length).put(element));
            return out.array();
        }

        @Override
        public List<T> decode(byte[] bytes, int offset, int length) {
            List<T> values = new ArrayList<>();
            ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
            while (in.hasRemaining()) {
                int size = in.getInt();
                values.add(codec.decode(bytes, in.position(), size));
                in.position(in.position() + size);
            }
            return values;
        }
    }
}
