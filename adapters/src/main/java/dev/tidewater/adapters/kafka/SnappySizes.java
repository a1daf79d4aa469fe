package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;
import java.util.Arrays;

/** Checks the sizes that Snappy data claims. The library allocates each before it looks whether the bytes are there. */
final class SnappySizes {
    private static final byte[] MAGIC = {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0};
    private static final int HEADER_BYTES = MAGIC.length + 2 * Integer.BYTES;

    /** At best, three bytes stand for 64. */
    private static final int MAX_RATIO = 22;

    private SnappySizes() {}

    /** Java's producer writes a header and then sized chunks; librdkafka writes one bare chunk. */
    static void check(byte[] bytes, int offset, int length) {
        ByteReader in = new ByteReader(bytes, offset, length);
        if (!isAtHeader(in)) {
            checkChunk(in, length);
        }
        while (in.remaining() > 0) {
            if (isAtHeader(in)) {
                in.skip(HEADER_BYTES);
            } else {
                checkChunk(in, in.readInt());
            }
        }
    }

    private static boolean isAtHeader(ByteReader in) {
        return in.remaining() >= HEADER_BYTES
                && Arrays.equals(in.array(), in.position(), in.position() + MAGIC.length, MAGIC, 0, MAGIC.length);
    }

    private static void checkChunk(ByteReader in, int length) {
        int claimed = new ByteReader(in.array(), in.skip(length), length).readVarInt();
        if (claimed > (long) length * MAX_RATIO) {
            throw new MalformedException(length + " bytes of Snappy cannot hold " + claimed);
        }
    }
}
