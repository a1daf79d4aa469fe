package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.wire.ByteReader;

/** The block that ends a segment: {@code directory of its data blocks, filter}. */
record Index(BlockIndex blocks, BloomFilter filter) {
    /** Decodes the index of the data blocks between two positions. */
    static Index decode(Block block, long start, long end) {
        ByteReader in = block.reader();
        return new Index(new BlockIndex(in.readSized(), start, end), new BloomFilter(in.readSized()));
    }

    long memoryBytes() {
        return blocks.memoryBytes() + filter.bits().length;
    }
}
