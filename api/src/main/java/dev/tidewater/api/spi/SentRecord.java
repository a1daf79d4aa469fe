package dev.tidewater.api.spi;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Header;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * For the engine, not for jobs: a record as its sender wrote it, on the way to a {@linkplain KeyLayout#REKEYED re-keyed} stage.
 *
 * @param headers empty if they are malformed or too many
 * @param call {@link #ON_TIME}, {@link #LATE}, or the index of the stage's function for late events that is to get it
 * @param lastReset names the last reset of its partition before it was read, or is 0. Another record may have had its offset before that
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record SentRecord(
        int partition,
        long offset,
        long timestampMillis,
        Optional<List<Header>> headers,
        byte[] key,
        byte @Nullable [] value,
        int call,
        long lastReset) {
    public static final int ON_TIME = -1;

    /** It was late, and its stage has no late topic or allows that much. */
    public static final int LATE = -2;

    public static final Codec<SentRecord> CODEC = new Layout();

    /** Where an encoded one lay in its topic, and where its key lies among its bytes. */
    public record Place(int partition, long offset, int keyStart, int keyLength, long lastReset) {}

    /** Reads no more than it must. Empty if these bytes are not such a record. */
    public static Optional<Place> placeIn(byte[] bytes, int start, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, start, length);
        try {
            int partition = in.getInt();
            long offset = in.getLong();
            int headers =
                    in.position(start + Layout.FIXED_BYTES - Integer.BYTES).getInt();
            int keyLength = Layout.skip(in);
            for (long left = 1 + 2L * Math.max(0, headers); left > 0; left--) {
                Layout.skip(in);
            }
            int keyStart = start + Layout.FIXED_BYTES + Integer.BYTES;
            return keyLength < 0
                    ? Optional.empty()
                    : Optional.of(new Place(partition, offset, keyStart, keyLength, Layout.lastResetIn(in)));
        } catch (BufferUnderflowException | IllegalArgumentException notOne) {
            return Optional.empty();
        }
    }

    /** The context of a real call for a record of a Kafka topic. */
    public interface Source {
        SentRecord sentRecord(int call);
    }

    /**
     * The fixed fields, the key, the value, and each header's name and bytes. An array follows its length, which is -1 for null. The last reset
     * comes last if there was one, where earlier releases do not look.
     */
    private static final class Layout implements Codec<SentRecord> {
        private static final int ABSENT = -1;
        private static final int FIXED_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

        @Override
        public byte[] encode(SentRecord record) {
            List<byte @Nullable []> arrays = new ArrayList<>();
            arrays.add(record.key);
            arrays.add(record.value);
            for (Header header : record.headers.orElse(List.of())) {
                arrays.add(header.name().getBytes(StandardCharsets.UTF_8));
                arrays.add(header.bytes());
            }
            int bytes = FIXED_BYTES + (record.lastReset == 0 ? 0 : Long.BYTES);
            for (byte[] array : arrays) {
                bytes += Integer.BYTES + (array == null ? 0 : array.length);
            }
            ByteBuffer out = ByteBuffer.allocate(bytes)
                    .putInt(record.partition)
                    .putLong(record.offset)
                    .putLong(record.timestampMillis)
                    .putInt(record.call)
                    .putInt(record.headers.map(List::size).orElse(ABSENT));
            for (byte[] array : arrays) {
                out.putInt(array == null ? ABSENT : array.length);
                if (array != null) {
                    out.put(array);
                }
            }
            return (record.lastReset == 0 ? out : out.putLong(record.lastReset)).array();
        }

        @Override
        public SentRecord decode(byte[] bytes, int offset, int length) {
            try {
                return read(ByteBuffer.wrap(bytes, offset, length));
            } catch (BufferUnderflowException e) {
                throw malformed();
            }
        }

        @Override
        public String format() {
            return "sent-record/1";
        }

        private static SentRecord read(ByteBuffer in) {
            int partition = in.getInt();
            long offset = in.getLong();
            long timestampMillis = in.getLong();
            int call = in.getInt();
            int count = in.getInt();
            byte[] key = required(next(in));
            byte[] value = next(in);
            List<Header> headers = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                headers.add(new Header(new String(required(next(in)), StandardCharsets.UTF_8), next(in)));
            }
            return new SentRecord(
                    partition,
                    offset,
                    timestampMillis,
                    count == ABSENT ? Optional.empty() : Optional.of(headers),
                    key,
                    value,
                    call,
                    lastResetIn(in));
        }

        private static long lastResetIn(ByteBuffer in) {
            return in.remaining() < Long.BYTES ? 0 : in.getLong();
        }

        /** Passes one array, and returns its length. */
        private static int skip(ByteBuffer in) {
            int length = in.getInt();
            in.position(in.position() + Math.max(0, length));
            return length;
        }

        private static byte @Nullable [] next(ByteBuffer in) {
            int length = in.getInt();
            if (length < ABSENT || length > in.remaining()) {
                throw malformed();
            }
            if (length == ABSENT) {
                return null;
            }
            byte[] array = new byte[length];
            in.get(array);
            return array;
        }

        private static byte[] required(byte @Nullable [] array) {
            if (array == null) {
                throw malformed();
            }
            return array;
        }

        private static BadRecordException malformed() {
            return new BadRecordException("it is in the topic of a re-keyed stage, but is not a record of its input");
        }
    }
}
