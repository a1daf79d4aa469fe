package dev.tidewater.engine.wire;

import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A versioned, checksummed encoding of one tree of records: {@code version, body, CRC32C}. The body knows components by
 * their {@link Field} numbers, and cases by their {@link Case} numbers, so both can be added under the same version.
 * The version is for a change that an older reader must refuse rather than skip. Thread-safe.
 */
public final class WireFormat<T> {
    private final Class<T> type;
    private final int version;
    private final Shape shape;

    public WireFormat(Class<T> type, int version) {
        this.type = type;
        this.version = version;
        this.shape = Shape.of(type);
    }

    int version() {
        return version;
    }

    public byte[] encode(T value) {
        return encode(value, 0);
    }

    /** Encodes a value that is known to hold about {@code payloadBytes}, without growing a buffer step by step. */
    public byte[] encode(T value, int payloadBytes) {
        ByteWriter out = new ByteWriter(payloadBytes + 512);
        out.writeByte(version);
        shape.write(value, out);
        return out.writeInt(checksum(out.array(), 0, out.size())).toArray();
    }

    public T decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public T decode(byte[] bytes, int offset, int length) {
        return decodeIfOurs(bytes, offset, length)
                .orElseThrow(() -> new MalformedException("the checksum of a " + type.getSimpleName() + " is wrong"));
    }

    /** Bytes that fail the checksum are a stranger's. Bytes that pass it and cannot be read are still an error. */
    public Optional<T> decodeIfOurs(byte[] bytes, int offset, int length) {
        int checked = length - Integer.BYTES;
        boolean ours = checked > 0
                && checksum(bytes, offset, checked) == new ByteReader(bytes, offset + checked, Integer.BYTES).readInt();
        return ours ? Optional.of(read(new ByteReader(bytes, offset, checked))) : Optional.empty();
    }

    private T read(ByteReader in) {
        int found = in.readByte();
        if (found != version) {
            throw new MalformedException(
                    "a " + type.getSimpleName() + " has format " + found + ", but this build reads format " + version);
        }
        T value = type.cast(shape.read(in));
        if (in.remaining() > 0) {
            throw new MalformedException("a " + type.getSimpleName() + " is followed by stray bytes");
        }
        return value;
    }

    private static int checksum(byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
