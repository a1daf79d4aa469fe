package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * How a block lies in a file: {@code PLAIN, content, checksum}, or {@code kind, content length, compressed, checksum} for LZ4 and for a {@link DenseBlock}.
 * The checksum also covers the file's {@linkplain SstFile#id id} and the block's position, so good bytes in the wrong place fail too. No kind
 * is zero, so a hole in a sparse copy never passes.
 */
final class BlockFormat {
    private static final int PLAIN = 1;
    private static final int LZ4 = 2;
    private static final int DENSE = 3;
    private static final int MAX_RATIO = 255;

    /** Native where that can be loaded, and otherwise Java. Both check their bounds, and each reads what the other wrote. */
    private static final LZ4Factory CODEC = LZ4Factory.fastestInstance();

    private BlockFormat() {}

    /** Appends a block that will lie at this position of the run. */
    static void writePlain(ByteWriter content, ByteWriter out, String id, long position) {
        int start = out.size();
        out.writeByte(PLAIN).write(content.array(), 0, content.size());
        out.writeInt(checksum(id, position, out.array(), start, out.size() - start));
    }

    /** For a data block. It appends nothing and returns false unless that saves enough. */
    static boolean writeDense(ByteWriter groups, ByteWriter out, String id, long position) {
        int start = out.size();
        out.writeByte(DENSE).writeVarLong(groups.size());
        if (!DenseBlock.write(groups, out) || !savesEnough(out.size() - start, groups.size())) {
            out.truncate(start);
            return false;
        }
        out.writeInt(checksum(id, position, out.array(), start, out.size() - start));
        return true;
    }

    /** Appends nothing and returns false unless that saves enough of the bytes that the block takes otherwise. */
    static boolean writeLz4(ByteWriter content, int otherwiseBytes, ByteWriter out, String id, long position) {
        int start = out.size();
        int room = CODEC.fastCompressor().maxCompressedLength(content.size());
        out.writeByte(LZ4).writeVarLong(content.size()).reserve(room);
        int length = CODEC.fastCompressor().compress(content.array(), 0, content.size(), out.array(), out.size(), room);
        if (!savesEnough(length, otherwiseBytes)) {
            out.truncate(start);
            return false;
        }
        out.advance(length);
        out.writeInt(checksum(id, position, out.array(), start, out.size() - start));
        return true;
    }

    /** Less than a quarter would not pay for slower reads. */
    private static boolean savesEnough(int bytes, int otherwiseBytes) {
        return bytes <= otherwiseBytes - otherwiseBytes / 4;
    }

    /** Decodes an array that is exactly one block. */
    static Block read(byte[] bytes, String id, long position) {
        return read(bytes, 0, bytes.length, id, position);
    }

    static void verify(byte[] bytes, int offset, int length, String id, long position) {
        int checked = length - Integer.BYTES;
        if (checked < 1 || length > bytes.length - offset) {
            throw new MalformedException("the block at " + position + " is cut short");
        }
        int expected = new ByteReader(bytes, offset + checked, Integer.BYTES).readInt();
        if (checksum(id, position, bytes, offset, checked) != expected) {
            throw new MalformedException("the block at " + position + " fails its checksum");
        }
    }

    static Block read(byte[] bytes, int offset, int length, String id, long position) {
        verify(bytes, offset, length, id, position);
        ByteReader in = new ByteReader(bytes, offset, length - Integer.BYTES);
        return switch (in.readByte()) {
            case PLAIN -> new Block(bytes, in.position(), in.remaining());
            case LZ4 -> compressed(in, BlockFormat::decompress, position);
            case DENSE -> compressed(in, DenseBlock::read, position);
            default -> throw new MalformedException("the block at " + position + " is of an unknown kind");
        };
    }

    private static Block compressed(ByteReader in, Block.Expander expander, long position) {
        int length = in.readVarInt();
        if (length > (long) in.remaining() * MAX_RATIO) {
            throw new MalformedException("the block at " + position + " cannot hold " + length + " bytes");
        }
        return new Block(in.array(), in.position(), in.remaining(), expander, length);
    }

    private static void decompress(ByteReader in, byte[] content, int length) {
        try {
            if (CODEC.safeDecompressor().decompress(in.array(), in.position(), in.remaining(), content, 0, length)
                    != length) {
                throw new MalformedException("a compressed block holds less than it says");
            }
        } catch (LZ4Exception | IndexOutOfBoundsException e) {
            throw new MalformedException("a block is not LZ4: " + e.getMessage());
        }
    }

    static int checksum(String id, long position, byte[] bytes, int offset, int length) {
        CRC32C crc = new CRC32C();
        crc.update(id.getBytes(StandardCharsets.UTF_8));
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(position).array());
        crc.update(bytes, offset, length);
        return (int) crc.getValue();
    }
}
