package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.RangeDeletions;
import dev.tidewater.engine.wire.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** Lays groups out in a local file as blocks, segments and a root. It holds one segment's index and the root. */
final class BlockWriter {
    private static final int WRITE_BYTES = 256 << 10;
    private static final int GROUP_OVERHEAD_BYTES = 7;
    private static final int BLOCKS_BETWEEN_FAILED_COMPRESSIONS = 32;

    /** A shorter block is the last of its file or comes before a large cell, and takes one page of the device however it is written. */
    private static final int MAX_BYTES_NEVER_DENSE = 2 << 10;

    /** A segment that starts within a long key, or between long names that begin alike, lists all of that in the root, so few may. */
    private static final int CONTENT_PER_ROOT_BYTE = 1024;

    private static final int MAX_SEGMENT_BYTES = 512 << 20;

    /** The root repeats the indexes only if that costs little. A file with larger ones has small keys, and is soon downloaded. */
    private static final int MAX_COPIED_INDEX_BYTES = 2 << 20;

    private static final int FILE_BYTES_PER_COPIED_BYTE = 100;

    private final Disk disk;
    private final String name;
    private final int blockBytes;
    private final long segmentBytes;
    private final boolean filtersEntries;
    private final boolean mayBeDense;

    private final ByteWriter unwritten = new ByteWriter(4096);
    private final ByteWriter block = new ByteWriter(4096);
    private final ByteWriter dense = new ByteWriter(0);
    private final BlockIndex.Builder blocks = new BlockIndex.Builder();
    private final BloomFilter.Builder filter = new BloomFilter.Builder();
    private final EntryFilter.Builder entryFilter = new EntryFilter.Builder();
    private final BlockIndex.Builder segments = new BlockIndex.Builder();
    private final ByteWriter indexLengths = new ByteWriter(64);
    private final ByteWriter indexCopies = new ByteWriter(64);
    private final NameBounds.Builder names = new NameBounds.Builder();
    private final ByteWriter lastName = new ByteWriter(32);
    private final CellReader cell = new CellReader();
    private long writtenBytes;
    private long segmentStart;
    private long segmentContentBytes;
    private int blocksUntilCompression;

    private Key key = new Key(0, new byte[0]);

    // Of the group that was added last.
    private Key lastKey = key;
    private int lastCellsLength;

    private long keyMark;
    private boolean keyHasCells;
    private long cellCount;
    private long deletionCount;

    /** The state of this key that this segment's filter got last; empty if it has not got the key. */
    private final ByteWriter markedState = new ByteWriter(32);

    BlockWriter(Disk disk, String name, int blockBytes, boolean filtersEntries, boolean mayBeDense) {
        this.filtersEntries = filtersEntries;
        this.mayBeDense = mayBeDense;
        this.disk = disk;
        this.name = name;
        this.blockBytes = blockBytes;
        // 1 MiB at the usual size. Tiny blocks get tiny segments, so that small tests cross their bounds.
        this.segmentBytes = (long) blockBytes * Math.clamp(blockBytes / 16, 4, 256);
    }

    void startKey(Key next) {
        key = next;
        keyMark = BloomFilter.markOf(next);
        keyHasCells = false;
        markedState.truncate(0);
    }

    /** Adds the key's next cells, which are never split. */
    void addGroup(byte[] cells, int offset, int length) throws IOException {
        if (length == 0) {
            return;
        }
        if (block.size() == 0 || block.size() + GROUP_OVERHEAD_BYTES + key.bytes().length + length > blockBytes) {
            if (keyHasCells) {
                cell.reset(cells, offset, length).next();
                startBlock(key, separatorBefore(cell.copyName()));
            } else {
                byte[] before = lastKey.hash() == key.hash() ? lastKey.bytes() : CellNames.FIRST;
                startBlock(new Key(key.hash(), CellNames.separator(before, key.bytes())), CellNames.FIRST);
            }
        }
        Groups.write(block, key.hash(), key.bytes(), cells, offset, length);
        lastKey = key;
        lastCellsLength = length;
        keyHasCells = true;
        markStates(cell.reset(cells, offset, length));
    }

    /** Empty, with no file written, if no cell was added. */
    Optional<SstFile> finish(Slice slice, ColumnFamily family) throws IOException {
        if (block.size() == 0) {
            return Optional.empty();
        }
        endBlock();
        endSegment();
        segments.drainTo(block.writeByte(Root.FORMAT));
        names.writeTo(block.write(indexLengths.toArray()));
        if (indexCopies.size() <= Math.min(MAX_COPIED_INDEX_BYTES, position() / FILE_BYTES_PER_COPIED_BYTE)) {
            block.write(indexCopies.array(), 0, indexCopies.size());
        }
        Root.writeId(name, block);
        int rootSize = emitPlain();
        flush();
        return Optional.of(new SstFile(name, writtenBytes, rootSize, slice, family, cellCount, deletionCount));
    }

    private void markStates(CellReader cells) {
        if (markedState.size() == 0) {
            filter.add(keyMark);
        }
        lastName.truncate(0);
        boolean inDeletions = false;
        while (cells.next()) {
            boolean deletes = cells.isDeletion() || RangeDeletions.isOne(cells);
            cellCount++;
            deletionCount += deletes ? 1 : 0;
            int length = markedState.size();
            boolean sameState =
                    length > 0 && cells.sharedLength() >= length && markedState.array()[length - 1] == 0;
            if (!sameState || cells.isDeletion() != inDeletions) {
                boundLastName(inDeletions);
                inDeletions = cells.isDeletion();
                names.add(cells.name(), cells.nameLength(), inDeletions);
                markState(cells);
                lastName.truncate(0);
            } else {
                lastName.truncate(lastName.size() == 0 ? 0 : cells.sharedLength());
                if (!deletes && !EntryFilter.covers(cells.nameLength(), length)) {
                    // They differ in their last bytes alone, which this cell does not share.
                    cellCount += cells.passNeighbours();
                }
                lastName.write(cells.name(), lastName.size(), cells.nameLength() - lastName.size());
            }
            if (filtersEntries) {
                entryFilter.add(keyMark, cells, markedState.size());
            }
        }
        boundLastName(inDeletions);
    }

    private void markState(CellReader cell) {
        int length = CellNames.stateLength(cell.name(), cell.nameLength());
        if (!Arrays.equals(cell.name(), 0, length, markedState.array(), 0, markedState.size())) {
            markedState.truncate(0);
            markedState.write(cell.name(), 0, length);
            filter.add(BloomFilter.markOf(keyMark, markedState.array(), length));
        }
    }

    private void boundLastName(boolean isDeletion) {
        if (lastName.size() > 0) {
            names.add(lastName.array(), lastName.size(), isDeletion);
        }
    }

    /** For a name that follows the block's last cell. */
    private byte[] separatorBefore(byte[] name) {
        byte[] before = CellNames.FIRST;
        if (name.length > CellNames.USUAL_BYTES) {
            for (cell.reset(block.array(), block.size() - lastCellsLength, lastCellsLength); cell.next(); ) {
                before = cell.copyName();
            }
        }
        return CellNames.separator(before, name);
    }

    private void startBlock(Key firstKey, byte[] firstName) throws IOException {
        if (block.size() > 0) {
            endBlock();
        }
        long unusualBytes = Math.max(firstKey.bytes().length, firstName.length) - CellNames.USUAL_BYTES - 1L;
        if (segmentContentBytes >= Math.max(segmentBytes, unusualBytes * CONTENT_PER_ROOT_BYTE)
                || segmentContentBytes >= MAX_SEGMENT_BYTES) {
            endSegment();
        }
        if (segmentContentBytes == 0) {
            segments.startPart(firstKey, firstName);
        }
        blocks.startPart(firstKey, firstName);
    }

    private void endBlock() throws IOException {
        segmentContentBytes += block.size();
        blocks.endPart(emitData());
    }

    private void endSegment() throws IOException {
        blocks.drainTo(block);
        filter.drainTo(block);
        entryFilter.drainTo(block, segmentContentBytes);
        if (indexCopies.size() <= MAX_COPIED_INDEX_BYTES) {
            BlockFormat.writePlain(block, indexCopies, name, position());
        }
        indexLengths.writeVarLong(emitPlain());
        segments.endPart(Math.toIntExact(position() - segmentStart));
        segmentStart = position();
        segmentContentBytes = 0;
        markedState.truncate(0);
    }

    /** Moves the block's content to the file, and returns the length that it takes there. */
    private int emitPlain() throws IOException {
        long start = position();
        BlockFormat.writePlain(block, unwritten, name, start);
        return endEmitting(start);
    }

    /** The same for groups. Each form that is slower to read than another must also be smaller. */
    private int emitData() throws IOException {
        long start = position();
        dense.truncate(0);
        boolean isDense =
                mayBeDense && block.size() > MAX_BYTES_NEVER_DENSE && BlockFormat.writeDense(block, dense, name, start);
        if (--blocksUntilCompression <= 0) {
            if (BlockFormat.writeLz4(block, isDense ? dense.size() : block.size(), unwritten, name, start)) {
                blocksUntilCompression = 0;
                return endEmitting(start);
            }
            blocksUntilCompression = BLOCKS_BETWEEN_FAILED_COMPRESSIONS;
        }
        if (!isDense) {
            return emitPlain();
        }
        unwritten.write(dense.array(), 0, dense.size());
        return endEmitting(start);
    }

    private int endEmitting(long start) throws IOException {
        block.truncate(0);
        if (unwritten.size() >= WRITE_BYTES) {
            flush();
        }
        return (int) (position() - start);
    }

    private void flush() throws IOException {
        if (unwritten.size() > 0) {
            disk.write(name, writtenBytes, unwritten.array(), unwritten.size());
            writtenBytes += unwritten.size();
            unwritten.truncate(0);
        }
    }

    private long position() {
        return writtenBytes + unwritten.size();
    }
}
