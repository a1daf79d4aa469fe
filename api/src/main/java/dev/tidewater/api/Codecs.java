package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Codecs for common types. All of them keep order: a smaller value has bytes that sort first. */
public final class Codecs {
    /** UTF-8, strictly: malformed bytes are a bad record. */
    public static final Codec<String> STRING = new Utf8();

    /** Eight bytes, big-endian, with the sign bit flipped so that negative numbers sort first. */
    public static final Codec<Long> LONG = new OrderedLong();

    public static final Codec<byte[]> BYTES = new Raw();

    private Codecs() {}

    private static final class Utf8 implements Codec<String> {
        @Override
        public byte[] encode(String value) {
            return value.getBytes(StandardCharsets.UTF_8);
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
        @Override
        public byte[] encode(Long value) {
            return ByteBuffer.allocate(Long.BYTES)
                    .putLong(value ^ Long.MIN_VALUE)
                    .array();
        }

        @Override
        public Long decode(byte[] bytes, int offset, int length) {
            if (length != Long.BYTES) {
                throw new BadRecordException("a long takes 8 bytes, not " + length);
            }
            return ByteBuffer.wrap(bytes).getLong(offset) ^ Long.MIN_VALUE;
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
