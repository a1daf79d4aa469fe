package dev.tidewater.engine.port;

import dev.tidewater.api.Header;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The layout of output records, in the journal and on their way to the {@link Log}. Each is its size as a varint and
 * then the key, the value and the headers just as a Kafka record holds them (zigzag lengths, -1 for null), so that
 * publishing one is a copy.
 */
public final class OutputRecords {
    /** Each is made into objects, and any sender can choose how many there are. */
    public static final int MAX_INPUT_HEADERS = 10_000;

    /** One record, decoded. */
    public record Entry(byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
        /** What counts towards a topic's limit on one record. */
        public long bytes() {
            long bytes = (key == null ? 0L : key.length) + (value == null ? 0 : value.length);
            for (Header header : headers) {
                bytes += sizeOf(header);
            }
            return bytes;
        }
    }

    private OutputRecords() {}

    /** Writes a record with no headers. */
    public static void write(ByteWriter out, byte[] key, byte[] value) {
        out.writeVarLong(fieldSize(key) + fieldSize(value) + 1L);
        writeField(out, key);
        writeField(out, value);
        out.writeByte(0);
    }

    public static void write(ByteWriter out, Entry entry) {
        ByteWriter body = new ByteWriter(256);
        writeField(body, entry.key());
        writeField(body, entry.value());
        writeHeaders(body, entry.headers());
        out.writeSized(body.toArray());
    }

    /** As they follow a value in {@link Records}, where a record with none has no bytes for them. */
    public static byte[] encodeHeaders(List<Header> headers) {
        if (headers.isEmpty()) {
            return new byte[0];
        }
        ByteWriter out = new ByteWriter(64);
        writeHeaders(out, headers);
        return out.toArray();
    }

    private static void writeHeaders(ByteWriter out, List<Header> headers) {
        out.writeVarLong(2L * headers.size());
        for (Header header : headers) {
            writeField(out, header.name().getBytes(StandardCharsets.UTF_8));
            writeField(out, header.bytes());
        }
    }

    /** Changes the value of a record, if it has this key and a value of the same length. Its headers stay. */
    public static boolean replaceValue(ByteReader in, byte[] key, byte[] value) {
        var _ = in.readVarInt();
        if (in.readVarInt() != 2 * key.length) {
            return false;
        }
        int keyStart = in.skip(key.length);
        if (!Arrays.equals(in.array(), keyStart, in.position(), key, 0, key.length)
                || in.readVarInt() != 2 * value.length) {
            return false;
        }
        System.arraycopy(value, 0, in.array(), in.position(), value.length);
        return true;
    }

    /** What a header adds to a record. */
    public static int sizeOf(Header header) {
        byte[] value = header.bytes();
        return fieldSize(header.name().getBytes(StandardCharsets.UTF_8)) + (value == null ? 1 : fieldSize(value));
    }

    public static void skip(ByteReader in) {
        in.skip(in.readVarInt());
    }

    public static Entry read(ByteReader in) {
        ByteReader body = new ByteReader(in.readSized());
        byte[] key = readField(body);
        byte[] value = readField(body);
        return new Entry(key, value, readHeaders(body, body.readVarInt() / 2));
    }

    /** Those of an input record, unless they are more than so many, or malformed. */
    public static Optional<List<Header>> headersOf(Records records, int index, int most) {
        int length = records.headerLength(index);
        if (length == 0) {
            return Optional.of(List.of());
        }
        int start = records.headerStart(index);
        ByteReader in = new ByteReader(Arrays.copyOfRange(records.data(), start, start + length));
        try {
            int count = in.readVarInt() / 2;
            return count > most ? Optional.empty() : Optional.of(readHeaders(in, count));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    private static List<Header> readHeaders(ByteReader in, int count) {
        List<Header> headers = new ArrayList<>();
        for (int left = count; left > 0; left--) {
            headers.add(new Header(readText(in), readField(in)));
        }
        return headers;
    }

    private static int fieldSize(byte[] field) {
        int bits = Integer.SIZE - Integer.numberOfLeadingZeros((2 * field.length) | 1);
        return (bits + 6) / 7 + field.length;
    }

    private static void writeField(ByteWriter out, byte @Nullable [] field) {
        if (field == null) {
            out.writeByte(1);
        } else {
            out.writeVarLong(2L * field.length).write(field);
        }
    }

    private static byte @Nullable [] readField(ByteReader in) {
        int zigzag = in.readVarInt();
        if (zigzag == 1) {
            return null;
        }
        int start = in.skip(zigzag / 2);
        return Arrays.copyOfRange(in.array(), start, in.position());
    }

    private static String readText(ByteReader in) {
        byte[] text = readField(in);
        return text == null ? "" : new String(text, StandardCharsets.UTF_8);
    }
}
