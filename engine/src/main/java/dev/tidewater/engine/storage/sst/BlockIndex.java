package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.cell.CellWriter;
import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Says at which key and name each of some adjacent parts of a file starts: a run's segments, or a segment's blocks.
 *
 * <p>It is encoded as groups, with a cell for each part whose value is the part's length. So the many parts of a big
 * key share that key and most of their names. A part that starts a key has the name {@link CellNames#FIRST}.
 * A long key or name may be listed by a {@linkplain CellNames#separator separator}.
 */
final class BlockIndex {
    /** The parts from one up to but not including another. */
    record Parts(int from, int until) {
        boolean isEmpty() {
            return from >= until;
        }

        Parts skip(int count) {
            return new Parts(from + count, until);
        }
    }

    /**
     * Where to look for some of a key's cells.
     *
     * @param frontier the name at which the key goes on in a later part, or {@link CellNames#LAST}
     * @param listsKey whether any part starts with the key
     */
    record Match(Parts parts, byte[] frontier, boolean listsKey) {}

    private final byte[] bytes;
    private final int[] hashes;
    private final int[] groupStarts;
    private final int[] partsBefore;
    private final long[] positions;

    /** Decodes the directory of parts that must fill the file exactly from one position to another. */
    BlockIndex(byte[] bytes, long start, long end) {
        this.bytes = bytes;
        Groups group = new Groups().reset(bytes, 0, bytes.length);
        CellReader cell = new CellReader();
        int groups = 0;
        int parts = 0;
        for (; group.next(); groups++) {
            for (cell.reset(group); cell.next(); ) {
                parts++;
            }
        }
        hashes = new int[groups];
        groupStarts = new int[groups + 1];
        partsBefore = new int[groups + 1];
        positions = new long[parts + 1];
        positions[0] = start;
        fill(group.reset(bytes, 0, bytes.length), cell);
        if (positions[parts] != end) {
            throw new MalformedException("a directory's parts end at " + positions[parts] + ", not at " + end);
        }
    }

    private void fill(Groups group, CellReader cell) {
        ByteReader value = new ByteReader(bytes);
        int part = 0;
        for (int at = 0; group.next(); at++) {
            for (cell.reset(group); cell.next(); part++) {
                value.reset(bytes, cell.valueStart(), cell.valueLength());
                positions[part + 1] = positions[part] + value.readVarInt();
            }
            hashes[at] = group.hash();
            groupStarts[at + 1] = group.cellsStart() + group.cellsLength();
            partsBefore[at + 1] = part;
        }
    }

    int size() {
        return positions.length - 1;
    }

    /** Where a part starts in the file, which is where the one before it ends. */
    long position(int part) {
        return positions[part];
    }

    long memoryBytes() {
        return bytes.length + 3L * Integer.BYTES * hashes.length + (long) Long.BYTES * positions.length;
    }

    /** The parts that may hold keys of a slice. They include all that {@link #find} gives for any such key. */
    Parts partsOf(Slice slice) {
        return new Parts(
                Math.max(partsBefore[groupsBelow(slice.from())] - 1, 0), partsBefore[groupsBelow(slice.until())]);
    }

    /** The parts that may hold a key's cells from one name up to but not including another. */
    Match find(Key key, byte[] from, byte[] until) {
        int at = groupsBelow(key.hash());
        for (; at < hashes.length && hashes[at] == key.hash(); at++) {
            Groups group = new Groups().reset(bytes, groupStarts[at], bytes.length - groupStarts[at]);
            group.next();
            int order = key.compareTo(group);
            if (order == 0) {
                return findAmong(group, partsBefore[at], from, until);
            } else if (order < 0) {
                break;
            }
        }
        return new Match(new Parts(Math.max(partsBefore[at] - 1, 0), partsBefore[at]), CellNames.LAST, false);
    }

    /** The name of a key's first cell in a part; or the first of all names, if the part starts with an earlier key. */
    byte[] nameAtStartOf(int part, Key key) {
        int found = Arrays.binarySearch(partsBefore, part);
        int at = found >= 0 ? found : -2 - found;
        Groups group = new Groups().reset(bytes, groupStarts[at], bytes.length - groupStarts[at]);
        group.next();
        if (key.compareTo(group) != 0) {
            return CellNames.FIRST;
        }
        CellReader start = new CellReader().reset(group);
        for (int i = partsBefore[at]; i <= part; i++) {
            start.next();
        }
        return start.copyName();
    }

    private Match findAmong(Groups group, int before, byte[] from, byte[] until) {
        CellReader start = new CellReader().reset(group);
        int first = Math.max(before - 1, 0);
        int part = before;
        for (; start.next(); part++) {
            if (start.compareTo(from) <= 0) {
                first = part;
            } else if (start.compareTo(until) >= 0) {
                return new Match(new Parts(first, part), start.copyName(), true);
            }
        }
        return new Match(new Parts(first, part), CellNames.LAST, true);
    }

    private int groupsBelow(int hash) {
        int low = 0;
        int high = hashes.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (hashes[middle] < hash) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Encodes a directory, part by part. */
    static final class Builder {
        private final ByteWriter groups = new ByteWriter(256);
        private final CellWriter cells = new CellWriter();
        private final ByteWriter value = new ByteWriter(16);
        private @Nullable Key key;
        private byte[] name = CellNames.FIRST;

        void startPart(Key firstKey, byte[] firstName) {
            if (key != null && (key.hash() != firstKey.hash() || !Arrays.equals(key.bytes(), firstKey.bytes()))) {
                endGroup();
            }
            key = firstKey;
            name = firstName;
        }

        void endPart(int length) {
            value.truncate(0);
            value.writeVarLong(length);
            cells.add(name, name.length, value.array(), 0, value.size());
        }

        /** Writes the directory after its length, and starts an empty one. */
        void drainTo(ByteWriter out) {
            endGroup();
            out.writeSized(groups.toArray());
            groups.truncate(0);
        }

        private void endGroup() {
            if (key != null) {
                Groups.write(groups, key.hash(), key.bytes(), cells);
                cells.clear();
                key = null;
            }
        }
    }
}
