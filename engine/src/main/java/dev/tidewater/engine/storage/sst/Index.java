package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.wire.ByteReader;
import java.util.Optional;

/** The block that ends a segment: {@code directory of its data blocks, filter, filter of entries or none}. The first releases read no further than the second. */
record Index(BlockIndex blocks, BloomFilter filter, Optional<EntryFilter> entries) {
    /** Decodes the index of the data blocks between two positions. */
    static Index decode(Block block, long start, long end) {
        ByteReader in = block.reader();
        return new Index(
                new BlockIndex(in.readSized(), start, end),
                new BloomFilter(in.readSized()),
                in.remaining() == 0 ? Optional.empty() : Optional.of(new EntryFilter(new BloomFilter(in.readSized()))));
    }

    Index withoutEntries() {
        return new Index(blocks, filter, Optional.empty());
    }

    /** Without its filter of entries. */
    long memoryBytes() {
        return blocks.memoryBytes() + filter.bits().length;
    }
}
