package dev.tidewater.codecs;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.UnknownSchemaException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A schema registry's clients put a zero byte and a schema's id before each value. */
final class RegistryFraming {
    static final int HEADER_BYTES = 1 + Integer.BYTES;

    private static final int MAX_REASON_CHARS = 1000;

    private RegistryFraming() {}

    static byte[] headerOf(int id) {
        return ByteBuffer.allocate(HEADER_BYTES).put((byte) 0).putInt(id).array();
    }

    /** @throws BadRecordException if the bytes begin with no id that a registry gives out */
    static int idOf(byte[] bytes, int offset, int length) {
        int id = length < HEADER_BYTES || bytes[offset] != 0
                ? 0
                : ByteBuffer.wrap(bytes).getInt(offset + 1);
        if (id <= 0) {
            throw noSchemaIn(Arrays.copyOfRange(bytes, offset, offset + Math.min(length, HEADER_BYTES)));
        }
        return id;
    }

    /**
     * What to throw for bytes that begin with none of the known headers, which are all of one framing. They may be of a new schema, unless
     * they are too short, have another first byte, or have an id that no registry gives out.
     */
    static BadRecordException refusalOf(byte[] bytes, int offset, int length, Set<ByteBuffer> knownHeaders) {
        List<byte[]> known = knownHeaders.stream()
                .map(ByteBuffer::array)
                .sorted(Arrays::compareUnsigned)
                .toList();
        byte[] usual = known.get(0);
        byte[] header = Arrays.copyOfRange(bytes, offset, offset + Math.min(length, usual.length));
        boolean mayBeNew = header.length == usual.length
                && header[0] == usual[0]
                && (header.length != HEADER_BYTES || ByteBuffer.wrap(header).getInt(1) > 0);
        return mayBeNew ? new UnknownSchemaException(header, known) : noSchemaIn(header);
    }

    /** For a record whose schema is known, and does not suit the job's type. */
    static UnknownSchemaException unreadable(byte[] header, String why) {
        return new UnknownSchemaException(
                header,
                "The job cannot read that schema, since %s. Upgrade it to a type that can"
                        .formatted(why.substring(0, Math.min(why.length(), MAX_REASON_CHARS))));
    }

    /** For a record that may be sound, and names no schema. No verdict picks it by this header, so an operator can only skip it. */
    static UnknownSchemaException inDoubt(byte firstByte, String why) {
        return new UnknownSchemaException(
                new byte[] {(byte) ~firstByte}, why.substring(0, Math.min(why.length(), MAX_REASON_CHARS)));
    }

    /** The codec of a record's body has not seen its id, by which an operator knows the schema. */
    static UnknownSchemaException underItsId(UnknownSchemaException ofBody, byte[] bytes, int offset) {
        return ofBody.reason()
                .filter(any -> !ofBody.isPending())
                .map(why -> new UnknownSchemaException(Arrays.copyOfRange(bytes, offset, offset + HEADER_BYTES), why))
                .orElse(ofBody);
    }

    private static BadRecordException noSchemaIn(byte[] header) {
        return new BadRecordException(
                "it begins with the bytes '" + HexFormat.of().formatHex(header) + "', which cannot name a schema");
    }

    /** Where a Protobuf message is in its file: the count of its indexes and then each, as zigzag varints. */
    static byte[] pathOf(List<Integer> indexes) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        Stream.concat(Stream.of(indexes.size()), indexes.stream()).forEach(number -> {
            long left = 2L * number;
            for (; left >= 0x80; left >>= 7) {
                out.write((int) (left | 0x80));
            }
            out.write((int) left);
        });
        return out.toByteArray();
    }

    static byte[] concat(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    /** What to add to the complaint about bytes that a bare codec could not read. */
    static String hintFor(byte[] bytes, int offset, int length) {
        return length > Integer.BYTES && bytes[offset] == 0
                ? "; it may be in a schema registry's framing, which RegistryCodec reads, as does a codec that is in(registry)"
                : "";
    }
}
