package dev.tidewater.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Codecs for common types. Unless one says otherwise, it keeps order: a smaller value has bytes that sort first. */
public final class Codecs {
    /** UTF-8, strictly: malformed bytes are a bad record. */
    public static final Codec<String> STRING = new Utf8();

    /** Eight bytes, big-endian, with the sign bit flipped so that negative numbers sort first. */
    public static final Codec<Long> LONG = new OrderedLong();

    /** Four bytes, like {@link #LONG}. */
    public static final Codec<Integer> INT = new FixedWidth<>(
            "int", "an int", Integer.BYTES, value -> value ^ Integer.MIN_VALUE, bits -> (int) bits ^ Integer.MIN_VALUE);

    /** Two bytes, like {@link #LONG}. */
    public static final Codec<Short> SHORT =
            new FixedWidth<>("short", "a short", Short.BYTES, value -> value ^ Short.MIN_VALUE, bits ->
                    (short) (bits ^ Short.MIN_VALUE));

    /** Eight bytes, in the order of {@link Double#compare}. */
    public static final Codec<Double> DOUBLE = new FixedWidth<>(
            "double",
            "a double",
            Double.BYTES,
            value -> flipIfNegative(Double.doubleToLongBits(value)) ^ Long.MIN_VALUE,
            bits -> Double.longBitsToDouble(flipIfNegative(bits ^ Long.MIN_VALUE)));

    /** Four bytes, in the order of {@link Float#compare}. */
    public static final Codec<Float> FLOAT = new FixedWidth<>(
            "float",
            "a float",
            Float.BYTES,
            value -> flipIfNegative(Float.floatToIntBits(value)) ^ Integer.MIN_VALUE,
            bits -> Float.intBitsToFloat(flipIfNegative((int) bits ^ Integer.MIN_VALUE)));

    /** One byte: 0 or 1. */
    public static final Codec<Boolean> BOOLEAN =
            new FixedWidth<>("boolean", "a boolean", 1, value -> value ? 1 : 0, Codecs::toBoolean);

    /** Eight bytes as Kafka's {@code LongSerializer} writes them. Unlike the others, it sorts negative numbers last. */
    public static final Codec<Long> KAFKA_LONG =
            new FixedWidth<>("kafka-long", "a long", Long.BYTES, value -> value, bits -> bits);

    /** Four bytes as Kafka's {@code IntegerSerializer} writes them. Unlike the others, it sorts negative numbers last. */
    public static final Codec<Integer> KAFKA_INT =
            new FixedWidth<>("kafka-int", "an int", Integer.BYTES, value -> value, bits -> (int) bits);

    public static final Codec<byte[]> BYTES = new Raw();

    private Codecs() {}

    /**
     * A compact codec for a record, or for a sealed interface of records. Make it once and keep it.
     *
     * <p>A field may be a primitive or its box, a {@code String}, an enum, a {@code BigDecimal}, {@code BigInteger} or {@code
     * UUID}; an {@code Instant}, {@code Duration}, {@code Period}, {@code LocalDate}, {@code LocalTime}, {@code LocalDateTime},
     * {@code OffsetDateTime}, {@code ZonedDateTime}, {@code ZoneId} or {@code YearMonth}; a record or a sealed interface of
     * records; or an array, {@code List}, {@code Set}, {@code Map} or {@code Optional} of any of these. Anything may be null.
     * Values may be nested 128 deep. Sets and maps do not keep their order.
     *
     * <p>Fields are known by their names, so a later version of a job may reorder and add them. An added field reads as
     * zero, false, an empty collection or optional, or else null; a compact constructor can put something else in its place.
     * An operator must give up by name a field that is removed or renamed. Enum constants and a sealed interface's cases may be added, and an
     * {@code int} may become a {@code long}. An upgrade that makes any other change to declared state is refused.
     *
     * <p><b>It does not keep order.</b> As the key of a {@link MapSpec} it finds entries, but they come in no useful order, and
     * a range of them means nothing. The record of any key can never change.
     *
     * @throws IllegalArgumentException if it cannot store one of the fields
     */
    public static <T> Codec<T> record(Class<T> type) {
        return new RecordCodec<>(type);
    }

    /** A negative floating-point number's bits grow as it falls. This undoes itself. */
    private static long flipIfNegative(long bits) {
        return bits < 0 ? bits ^ Long.MAX_VALUE : bits;
    }

    private static int flipIfNegative(int bits) {
        return bits < 0 ? bits ^ Integer.MAX_VALUE : bits;
    }

    private static boolean toBoolean(long bits) {
        if (bits > 1) {
            throw new BadRecordException("a boolean is 0 or 1, not " + bits);
        }
        return bits == 1;
    }

    private static final class Utf8 implements Codec<String> {
        @Override
        public String format() {
            return "utf-8";
        }

        @Override
        public byte[] encode(String value) {
            byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
            // Java writes half a surrogate pair as a question mark, which would make one key of two.
            for (byte next : bytes) {
                if (next == '?') {
                    if (!new String(bytes, StandardCharsets.UTF_8).equals(value)) {
                        throw new BadRecordException("a string has half a surrogate pair, which UTF-8 cannot hold");
                    }
                    break;
                }
            }
            return bytes;
        }

        @Override
        public String decode(byte[] bytes, int offset, int length) {
            String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
            if (text.indexOf('\uFFFD') < 0) {
                return text;
            }
            try {
                return StandardCharsets.UTF_8
                        .newDecoder()
                        .decode(ByteBuffer.wrap(bytes, offset, length))
                        .toString();
            } catch (CharacterCodingException e) {
                throw new BadRecordException("not UTF-8");
            }
        }
    }

    private static final class OrderedLong implements Codec<Long> {
        /** A scan decodes a key for every entry, and a buffer for each would double its garbage. */
        private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

        @Override
        public String format() {
            return "long";
        }

        @Override
        public byte[] encode(Long value) {
            byte[] bytes = new byte[Long.BYTES];
            LONGS.set(bytes, 0, value ^ Long.MIN_VALUE);
            return bytes;
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            if (length != Long.BYTES) {
                throw new BadRecordException("a long takes 8 bytes, not " + length);
            }
            return (long) LONGS.get(bytes, offset) ^ Long.MIN_VALUE;
        }
    }

    private static final class Raw implements Codec<byte[]> {
        @Override
        public byte[] encode(byte[] value) {
            return value.clone();
        }

        @Override
        public byte[] decode(byte[] bytes, int offset, int length) {
            return Arrays.copyOfRange(bytes, offset, offset + length);
        }
    }
}
