package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import dev.tidewater.engine.wire.ByteReader;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * For each block of one segment, a Bloom filter over the {@linkplain NumberedNames prefixes} of its keys' entries, deletions included.
 *
 * <p>A few late writes widen a run's {@link NameBounds} for all keys, so that a read of an old entry would visit every newer run. These filters
 * rule such runs out key by key. They are only in memory: a block gets one when it has been read in vain, and its other keys then gain by it.
 *
 * <p>Thread-safe. See journal/decisions/local-misses.md.
 */
final class PrefixFilter {
    /** With fewer, a block's filter would seldom be asked. */
    private static final int MIN_KEYS_PER_BLOCK = 4;

    private static final int WORD_BITS = 5;
    private static final int WORDS_PER_BLOCK = 1 << WORD_BITS;

    /** Set in every word of a block that has been seen. A word is written whole, so none is ever half known. */
    private static final long KNOWN = 1;

    private final BlockIndex blocks;
    private final AtomicLongArray words;

    PrefixFilter(BlockIndex blocks) {
        this.blocks = blocks;
        this.words = new AtomicLongArray(blocks.size() * WORDS_PER_BLOCK);
    }

    /** With the directory, which it keeps in memory. */
    static long memoryBytes(BlockIndex blocks) {
        return blocks.memoryBytes() + (long) blocks.size() * WORDS_PER_BLOCK * Long.BYTES;
    }

    static boolean isWorthLearning(Block block) {
        Groups group = groupsOf(block);
        int keys = 0;
        while (keys < MIN_KEYS_PER_BLOCK && group.next()) {
            keys++;
        }
        return keys == MIN_KEYS_PER_BLOCK;
    }

    /** How many of the names' prefixes, from the first on, the segment surely has no entry for. */
    int countAbsent(Key key, NumberedNames names) {
        Parts parts = blocks.find(key, names.startOf(0), names.end()).parts();
        for (int prefix = 0; prefix < NumberedNames.PREFIXES; prefix++) {
            long mark = names.markOf(prefix);
            for (int part = parts.from(); part < parts.until(); part++) {
                long word = words.get(part * WORDS_PER_BLOCK + wordOf(mark));
                if (word == 0 || (bitsOf(mark) & ~word) == 0) {
                    return prefix;
                }
            }
        }
        return NumberedNames.PREFIXES;
    }

    void learn(int part, Block block) {
        if (words.get(part * WORDS_PER_BLOCK) != 0) {
            return;
        }
        long[] learnt = new long[WORDS_PER_BLOCK];
        Groups group = groupsOf(block);
        CellReader cell = new CellReader();
        while (group.next()) {
            addCells(group.hash(), cell.reset(group), learnt);
        }
        for (int word = 0; word < WORDS_PER_BLOCK; word++) {
            words.setRelease(part * WORDS_PER_BLOCK + word, learnt[word] | KNOWN);
        }
    }

    private static Groups groupsOf(Block block) {
        ByteReader content = block.reader();
        return new Groups().reset(content.array(), content.position(), content.remaining());
    }

    private static void addCells(int keyHash, CellReader cell, long[] learnt) {
        int stateLength = Integer.MAX_VALUE;
        long seed = 0;
        while (cell.next()) {
            if (cell.sharedLength() < stateLength || cell.name()[stateLength - 1] != 0) {
                stateLength = Math.max(1, CellNames.stateLength(cell.name(), cell.nameLength()));
                seed = NumberedNames.seedOf(keyHash, cell.name(), stateLength);
            }
            long mark = NumberedNames.markOf(seed, NumberedNames.prefixOf(cell.name(), stateLength, cell.nameLength()));
            learnt[wordOf(mark)] |= bitsOf(mark);
        }
    }

    private static int wordOf(long mark) {
        return (int) (mark >>> (Long.SIZE - WORD_BITS));
    }

    /** A shift takes the lowest six bits of its distance. */
    private static long bitsOf(long mark) {
        return 1L << (mark >>> 53) | 1L << (mark >>> 47) | 1L << (mark >>> 41) | 1L << (mark >>> 35);
    }
}
