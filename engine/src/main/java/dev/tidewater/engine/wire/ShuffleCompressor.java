package dev.tidewater.engine.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses state for the network, as {@code stride, length, LZ4 of the shuffled bytes}.
 *
 * <p>Most of a large state is cells of one length, whose repeats are too short for LZ4 to use: a header, and the high bytes of some
 * numbers. So it finds that length, the <em>stride</em>, and first <em>shuffles</em> the bytes as Blosc does: it takes them for a
 * table with rows of that length, and writes the table column by column. Any stride gives the same bytes back, and only the gain
 * depends on it. See journal/decisions/bills-in-a-move.md.
 *
 * <p>It is for one thread.
 */
public final class ShuffleCompressor {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Shorter messages cost more for being messages than for their bytes. */
    private static final int MIN_BYTES = 8 << 10;

    /** Longer ones are rare, and would hold up the thread. */
    private static final int MAX_BYTES = 1 << 20;

    /** Of so many bytes a small part is tried first, since most files are compressed already. */
    private static final int TRIED_FROM_BYTES = 256 << 10;

    private static final int MIN_STRIDE = Long.BYTES;
    private static final int MAX_STRIDE = 96;
    private static final int SAMPLES = 4;
    private static final int SAMPLE_BYTES = 128;
    private static final int MIN_REPEATS = SAMPLES * SAMPLE_BYTES / 4;
    private static final int UNSHUFFLED = 1;

    private byte[] shuffled = {};
    private byte[] compressed = {};
    private int lastStride = MIN_STRIDE;
    private int lastRepeats = SAMPLES * SAMPLE_BYTES;

    /** Empty unless that saves a fifth. */
    public Optional<byte[]> compress(byte[] bytes) {
        if (bytes.length < MIN_BYTES || bytes.length > MAX_BYTES) {
            return Optional.empty();
        }
        int middle = bytes.length / 2;
        if (bytes.length >= TRIED_FROM_BYTES
                && compress(Arrays.copyOfRange(bytes, middle, middle + MIN_BYTES))
                        .isEmpty()) {
            return Optional.empty();
        }
        int stride = strideOf(bytes);
        shuffled = atLeast(shuffled, bytes.length);
        shuffle(bytes, shuffled, bytes.length, stride, false);
        LZ4Compressor lz4 = LZ4.fastCompressor();
        compressed = atLeast(compressed, lz4.maxCompressedLength(bytes.length));
        int length = lz4.compress(shuffled, 0, bytes.length, compressed, 0);
        if (length > bytes.length - bytes.length / 5) {
            return Optional.empty();
        }
        ByteWriter out = new ByteWriter(1 + Integer.BYTES + length);
        return Optional.of(out.writeByte(stride)
                .writeInt(bytes.length)
                .write(compressed, 0, length)
                .array());
    }

    /** @throws MalformedException unless {@link #compress} could have given these bytes */
    public byte[] decompress(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int stride = in.readByte();
        int length = in.readInt();
        if ((stride != UNSHUFFLED && stride < MIN_STRIDE) || length < 0 || length > MAX_BYTES) {
            throw new MalformedException("compressed bytes claim a length of " + length + " and a stride of " + stride);
        }
        shuffled = atLeast(shuffled, length);
        try {
            if (LZ4.safeDecompressor().decompress(bytes, in.position(), in.remaining(), shuffled, 0, length)
                    != length) {
                throw new MalformedException("compressed bytes hold less than they say");
            }
        } catch (LZ4Exception | IndexOutOfBoundsException e) {
            throw new MalformedException("compressed bytes are not LZ4: " + e.getMessage());
        }
        byte[] plain = new byte[length];
        shuffle(shuffled, plain, length, stride, true);
        return plain;
    }

    private static byte[] atLeast(byte[] buffer, int length) {
        return buffer.length >= length ? buffer : new byte[length + length / 4];
    }

    /** The distance at which most bytes of a few samples recur, if a quarter do. The last one found usually still serves. */
    private int strideOf(byte[] bytes) {
        int repeatsAtLast = repeatsAt(bytes, lastStride);
        if (repeatsAtLast > MIN_REPEATS && repeatsAtLast >= lastRepeats - lastRepeats / 8) {
            return lastStride;
        }
        int best = UNSHUFFLED;
        int toBeat = MIN_REPEATS;
        for (int stride = MIN_STRIDE; stride <= MAX_STRIDE; stride++) {
            int repeats = repeatsAt(bytes, stride);
            if (repeats > toBeat) {
                best = stride;
                lastStride = stride;
                lastRepeats = repeats;
                // Multiples of the true stride do about as well, but make shorter runs.
                toBeat = repeats + repeats / 16;
            }
        }
        return best;
    }

    private static int repeatsAt(byte[] bytes, int stride) {
        int repeats = 0;
        for (int sample = 1; sample <= SAMPLES; sample++) {
            int start = bytes.length / (SAMPLES + 1) * sample;
            for (int at = start; at < start + SAMPLE_BYTES; at += Long.BYTES) {
                repeats += zeroBytesIn((long) LONGS.get(bytes, at) ^ (long) LONGS.get(bytes, at + stride));
            }
        }
        return repeats;
    }

    private static int zeroBytesIn(long word) {
        long low = 0x7F7F7F7F7F7F7F7FL;
        return Long.bitCount(~(((word & low) + low) | word | low));
    }

    /** What lies beyond the last multiple of eight rows stays where it is. */
    private static void shuffle(byte[] from, byte[] to, int length, int stride, boolean back) {
        int rows = stride == UNSHUFFLED ? 0 : length / stride / Long.BYTES * Long.BYTES;
        for (int row = 0; row < rows; row += Long.BYTES) {
            for (int next = 0; next < stride; next += Long.BYTES) {
                // The last square of a row overlaps the one before it.
                int column = Math.min(next, stride - Long.BYTES);
                if (back) {
                    transpose(from, column * rows + row, rows, to, row * stride + column, stride);
                } else {
                    transpose(from, row * stride + column, stride, to, column * rows + row, rows);
                }
            }
        }
        System.arraycopy(from, rows * stride, to, rows * stride, length - rows * stride);
    }

    /** Mirrors a square of eight lines of eight bytes, by swapping squares of four, two and one across its diagonal. */
    private static void transpose(byte[] from, int start, int step, byte[] to, int toStart, int toStep) {
        long a = (long) LONGS.get(from, start);
        long b = (long) LONGS.get(from, start + step);
        long c = (long) LONGS.get(from, start + 2 * step);
        long d = (long) LONGS.get(from, start + 3 * step);
        long e = (long) LONGS.get(from, start + 4 * step);
        long f = (long) LONGS.get(from, start + 5 * step);
        long g = (long) LONGS.get(from, start + 6 * step);
        long h = (long) LONGS.get(from, start + 7 * step);
        finish(lows(a, e), lows(b, f), lows(c, g), lows(d, h), to, toStart, toStep);
        finish(highs(a, e), highs(b, f), highs(c, g), highs(d, h), to, toStart + 4 * toStep, toStep);
    }

    private static long lows(long upper, long lower) {
        return (upper & 0xFFFFFFFFL) | lower << 32;
    }

    private static long highs(long upper, long lower) {
        return upper >>> 32 | (lower & ~0xFFFFFFFFL);
    }

    private static void finish(long a, long b, long c, long d, byte[] to, int start, int step) {
        long ac = (a >>> 16 ^ c) & 0x0000FFFF0000FFFFL;
        long bd = (b >>> 16 ^ d) & 0x0000FFFF0000FFFFL;
        finish(a ^ ac << 16, b ^ bd << 16, to, start, step);
        finish(c ^ ac, d ^ bd, to, start + 2 * step, step);
    }

    private static void finish(long a, long b, byte[] to, int start, int step) {
        long ab = (a >>> 8 ^ b) & 0x00FF00FF00FF00FFL;
        LONGS.set(to, start, a ^ ab << 8);
        LONGS.set(to, start + step, b ^ ab);
    }
}
