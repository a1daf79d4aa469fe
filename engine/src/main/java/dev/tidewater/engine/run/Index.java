package dev.tidewater.engine.run;

import dev.tidewater.engine.wire.ByteReader;

/** The block that ends a segment: {@code directory of its data blocks, filter}. */
record Index(Directory blocks, Filter filter) {
    /** Decodes the index of the data blocks between two positions. */
    static Index decode(Block block, long start, long end) {
        ByteReader in = block.reader();
        return new Index(new Directory(in.readSized(), start, end), new Filter(in.readSized()));
    }

    long memoryBytes() {
        return blocks.memoryBytes() + filter.bits().length;
    }
}
