package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.sst.SstFiles.Extent;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.MalformedException;

/** The block that ends a run: {@code format, directory of its segments, the length of each segment's index, name bounds}. */
record Root(BlockIndex segments, int[] indexLengths, NameBounds names) {
    static final int FORMAT = 2;

    static Root decode(SstFile run, byte[] bytes) {
        long position = SstFiles.rootOf(run).position();
        ByteReader in = BlockFormat.read(bytes, run.name(), position).reader();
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
        return new Root(segments, indexLengths, NameBounds.decode(in));
    }

    Extent indexOf(int segment) {
        return new Extent(segments.position(segment + 1) - indexLengths[segment], indexLengths[segment]);
    }

    long memoryBytes() {
        return segments.memoryBytes() + (long) Integer.BYTES * indexLengths.length;
    }
}
