package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.sst.BlockIndex.Match;
import dev.tidewater.engine.storage.sst.BlockIndex.Parts;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads one layer's cells for a lookup. It gives all that the query asks for, and any that follow in the same block. */
final class KeyScan extends CellSource {
    private static final int MAX_READ_BYTES = 1 << 20;

    private final SstReader reader;
    private final Lookup lookup;
    private final Root root;
    private final Queue<Block> fetched = new ArrayDeque<>(1);
    private Parts segmentsLeft;
    private Parts blocksLeft = new Parts(0, 0);
    private @Nullable BlockIndex blocks;
    private int readBytes;
    private byte[] frontier = CellNames.LAST;
    private boolean mayHoldKey;
    private boolean hasRead;

    KeyScan(SstReader reader, int age, Lookup lookup) throws IOException {
        this.reader = reader;
        this.age = age;
        this.lookup = lookup;
        this.root = reader.root();
        this.readBytes = Math.clamp(lookup.query().wantedBytes(), 1, MAX_READ_BYTES);
        this.segmentsLeft = find(root.segments());
    }

    /** Moves to the first cell that is not before the query's start, if there is one. */
    boolean seek() throws IOException {
        while (nextGroup()) {
            enterGroup();
            if (cell.seek(lookup.query().from())) {
                return true;
            }
        }
        return false;
    }

    /** A name, not before the query's end, from which on the layer may hold cells that this scan does not give. */
    byte[] frontier() {
        return frontier;
    }

    /** False after a seek if the layer surely holds nothing of the key, in any state. */
    boolean mayHoldKey() {
        return mayHoldKey;
    }

    @Override
    boolean nextGroup() throws IOException {
        do {
            while (group.next()) {
                int order = lookup.key().compareTo(group);
                if (order == 0) {
                    mayHoldKey = true;
                    return true;
                } else if (order < 0) {
                    return false;
                }
            }
        } while (nextBlock());
        return false;
    }

    /** In place of a seek: false if the layer surely holds nothing of the key. It reads no data block. */
    boolean passesFilters() throws IOException {
        return findBlocks() != null || mayHoldKey;
    }

    /** In place of a seek: tells the disk what that would read first. */
    void announce() throws IOException {
        BlockIndex directory = findBlocks();
        if (directory != null) {
            reader.announce(directory, blocksLeft, readBytes);
        }
    }

    private boolean nextBlock() throws IOException {
        if (fetched.isEmpty()) {
            BlockIndex directory = findBlocks();
            if (directory == null) {
                return false;
            }
            if (hasRead) {
                // Linux would take a second read for the start of a stream, and read far ahead.
                reader.announce(directory, blocksLeft, readBytes);
            }
            hasRead = true;
            fetched.addAll(reader.blocks(directory, blocksLeft, readBytes));
            blocksLeft = blocksLeft.skip(fetched.size());
            // Needing more means deletions or overwritten cells, and there may be many.
            readBytes = Math.min(readBytes * 4, MAX_READ_BYTES);
        }
        enterBlock(fetched.remove());
        return true;
    }

    /** Goes on to a segment that has blocks left to read, if there is one, and returns its directory. */
    private @Nullable BlockIndex findBlocks() throws IOException {
        while (blocksLeft.isEmpty() && !segmentsLeft.isEmpty()) {
            enter(reader.index(root, segmentsLeft.from()));
            segmentsLeft = segmentsLeft.skip(1);
        }
        return blocksLeft.isEmpty() ? null : blocks;
    }

    private void enter(Index index) {
        if (!index.filter().mayHold(lookup.keyMark())) {
            return;
        }
        if (index.filter().mayHold(lookup.stateMark())) {
            blocks = index.blocks();
            blocksLeft = find(blocks);
        } else {
            mayHoldKey = true;
        }
    }

    private Parts find(BlockIndex directory) {
        Match match = directory.find(
                lookup.key(), lookup.query().from(), lookup.query().until());
        mayHoldKey |= match.listsKey();
        frontier = CellNames.earlier(frontier, match.frontier());
        return match.parts();
    }
}
