package dev.tidewater.adapters.kafka;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads from zstd's headers (RFC 8878) how much a decompressor will keep outside the heap, which the sender has chosen. */
final class ZstdWindow {
    /** Level 20's. The decompressor allows four times as much. */
    private static final long MAX_NARROW_BYTES = 32 << 20;

    private static final int MAGIC = 0xFD2FB528;
    private static final int SINGLE_SEGMENT = 0x20;
    private static final int CHECKSUM = 0x04;
    private static final int RUN_BLOCK = 1;

    private ZstdWindow() {}

    /** Whether any frame may have a wide window. What cannot be read here may. */
    static boolean isWide(byte[] array, int start, int length) {
        ByteBuffer bytes = ByteBuffer.wrap(array, start, length).order(ByteOrder.LITTLE_ENDIAN);
        try {
            while (bytes.hasRemaining()) {
                if (!passNarrowFrame(bytes)) {
                    return true;
                }
            }
            return false;
        } catch (BufferUnderflowException | IllegalArgumentException _) {
            return true;
        }
    }

    private static boolean passNarrowFrame(ByteBuffer bytes) {
        if (bytes.getInt() != MAGIC) {
            return false;
        }
        int flags = Byte.toUnsignedInt(bytes.get());
        boolean isSingle = (flags & SINGLE_SEGMENT) != 0;
        long window = isSingle ? 0 : windowOf(Byte.toUnsignedInt(bytes.get()));
        int dictionaryBytes = (1 << (flags & 3)) / 2;
        skip(bytes, dictionaryBytes);
        long content = number(bytes, flags >> 6 == 0 && !isSingle ? 0 : 1 << (flags >> 6));
        if (Long.compareUnsigned(isSingle ? content : window, MAX_NARROW_BYTES) > 0) {
            return false;
        }
        int block;
        do {
            block = (int) number(bytes, 3);
            skip(bytes, ((block >> 1) & 3) == RUN_BLOCK ? 1 : block >> 3);
        } while ((block & 1) == 0);
        skip(bytes, (flags & CHECKSUM) == 0 ? 0 : Integer.BYTES);
        return true;
    }

    private static long windowOf(int descriptor) {
        long base = 1L << (10 + (descriptor >> 3));
        return base + base / 8 * (descriptor & 7);
    }

    private static long number(ByteBuffer bytes, int length) {
        long number = 0;
        for (int index = 0; index < length; index++) {
            number |= Byte.toUnsignedLong(bytes.get()) << (Byte.SIZE * index);
        }
        return number;
    }

    private static void skip(ByteBuffer bytes, int length) {
        bytes.position(bytes.position() + length);
    }
}
