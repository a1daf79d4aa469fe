package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The block that ends a run: {@code format, directory of its segments, the length of each segment's index, name bounds, copies of the indexes or none, id, the id's
 * length}. Files of the first releases end after the name bounds, and those releases read no further.
 *
 * @param copiesAt where the copies of the indexes start in the root, if it has them. They save a read of the store a round trip.
 */
record Root(BlockIndex segments, int[] indexLengths, NameBounds names, OptionalInt copiesAt) {
    static final int FORMAT = 2;

    static Root decode(SstFile run, byte[] bytes) {
        long position = SstFiles.rootOf(run).position();
        ByteReader in = verified(run, bytes, position).reader();
        int format = in.readByte();
        if (format != FORMAT) {
            throw new MalformedException("it has format " + format + ", but this build reads format " + FORMAT);
        }
        BlockIndex segments = new BlockIndex(in.readSized(), 0, position);
        int[] indexLengths = new int[segments.size()];
        for (int segment = 0; segment < indexLengths.length; segment++) {
            indexLengths[segment] = in.readVarInt();
            if (indexLengths[segment] > segments.position(segment + 1) - segments.position(segment)) {
                throw new MalformedException("segment " + segment + " is shorter than its index");
            }
        }
        NameBounds names = NameBounds.decode(in);
        long copiedBytes = in.remaining() == 0 ? 0 : (long) in.remaining() - Integer.BYTES - idLength(bytes);
        boolean hasCopies =
                copiedBytes == Arrays.stream(indexLengths).asLongStream().sum();
        return new Root(segments, indexLengths, names, hasCopies ? OptionalInt.of(in.position()) : OptionalInt.empty());
    }

    static void writeId(String id, ByteWriter root) {
        byte[] text = id.getBytes(StandardCharsets.UTF_8);
        root.write(text).writeInt(text.length);
    }

    /** The expected id comes from the checkpoint, since the one in the file would vouch for any whole file. */
    private static Block verified(SstFile run, byte[] bytes, long position) {
        try {
            return BlockFormat.read(bytes, run.id(), position);
        } catch (MalformedException damage) {
            String found = idIn(bytes).orElseThrow(() -> damage);
            BlockFormat.verify(bytes, 0, bytes.length, found, position);
            throw new MalformedException("it is a copy of " + found + ", not of " + run.id());
        }
    }

    private static Optional<String> idIn(byte[] root) {
        int end = root.length - 2 * Integer.BYTES;
        int length = idLength(root);
        return length > 0 && length <= end
                ? Optional.of(new String(root, end - length, length, StandardCharsets.UTF_8))
                : Optional.empty();
    }

    private static int idLength(byte[] root) {
        int at = root.length - 2 * Integer.BYTES;
        return at < 0 ? 0 : new ByteReader(root, at, Integer.BYTES).readInt();
    }

    /** Each segment's index, from the bytes that this root was decoded from; or none. */
    List<Index> copiedIndexes(SstFile run, byte[] bytes) {
        List<Index> indexes = new ArrayList<>();
        int offset = copiesAt.orElse(0);
        for (int segment = 0; copiesAt.isPresent() && segment < indexLengths.length; segment++) {
            long position = indexOf(segment).position();
            Block block = BlockFormat.read(bytes, offset, indexLengths[segment], run.id(), position);
            indexes.add(Index.decode(block, segments.position(segment), position));
            offset += indexLengths[segment];
        }
        return indexes;
    }

    Extent indexOf(int segment) {
        return new Extent(segments.position(segment + 1) - indexLengths[segment], indexLengths[segment]);
    }

    long memoryBytes() {
        return segments.memoryBytes() + (long) Integer.BYTES * indexLengths.length;
    }
}
