package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.Groups;
import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Many keys' pages in one array, in the bytes that they had on the wire or in the store. A new owner gets very many keys at once, and so
 * decodes each only when it is first used. A key is one record, which is laid out as a group, and keeps its number for good.
 *
 * <pre>
 * from an earlier owner:  its {@link PackedKey#pages}
 * from a saved set:       the length of its saved pages, those pages, and for each newer group of the key: its age, length and cells
 * </pre>
 *
 * <p>One thread uses it at a time. See journal/decisions/shards.md.
 */
public final class Shard {
    private final boolean isFromSavedSet;
    private final Groups cursor = new Groups();
    private final BitSet removed = new BitSet();
    private ByteWriter bytes;

    /** Where each record starts, and then where the last ends. */
    private int[] starts = new int[16];

    private int records;
    private int liveBytes;

    Shard(boolean isFromSavedSet, int capacity) {
        this.isFromSavedSet = isFromSavedSet;
        this.bytes = new ByteWriter(capacity);
    }

    /** For keys that earlier owners send. */
    public static Shard ofInherited() {
        return new Shard(false, 0);
    }

    /** Returns the number of its record. */
    public int add(int hash, PackedKey key) {
        if (isFromSavedSet) {
            throw new IllegalStateException("a key of an earlier owner was added to a shard of saved ones");
        }
        Groups.write(bytes, hash, key.key(), key.pages(), 0, key.pages().length);
        return endRecord();
    }

    /** @param ofKey stands on any group of the key */
    void add(Groups ofKey, ByteWriter savedAndNewer) {
        bytes.writeInt(ofKey.hash())
                .writeVarLong(ofKey.keyLength())
                .write(ofKey.array(), ofKey.keyStart(), ofKey.keyLength())
                .writeVarLong(savedAndNewer.size())
                .write(savedAndNewer.array(), 0, savedAndNewer.size());
        endRecord();
    }

    /** How many it has ever had. */
    public int records() {
        return records;
    }

    /** The size of the records that have not been removed. */
    public int liveBytes() {
        return liveBytes;
    }

    public boolean isEmpty() {
        return liveBytes == 0;
    }

    /** A cursor on a record's hash and key, which is valid until the next call. */
    public Groups record(int record) {
        if (record >= records || removed.get(record)) {
            throw new IllegalStateException("a shard was asked for record " + record + ", which it does not have");
        }
        cursor.reset(bytes.array(), starts[record], starts[record + 1] - starts[record])
                .next();
        return cursor;
    }

    public boolean isOf(int record, byte[] key, int offset, int length) {
        Groups found = record(record);
        return Arrays.equals(
                found.array(), found.keyStart(), found.keyStart() + found.keyLength(), key, offset, offset + length);
    }

    /** Up to date, and perhaps overlapping. A record that cannot be read has none, since it is only a copy of what a load would find. */
    public List<Page> pagesOf(int record) {
        Groups found = record(record);
        ByteReader in = new ByteReader(found.array(), found.cellsStart(), found.cellsLength());
        try {
            return isFromSavedSet ? withNewerGroups(in) : PackedKey.unpack(in);
        } catch (IOException | MalformedException _) {
            return List.of();
        }
    }

    /** The same for the next owner. */
    public PackedKey packed(int record) {
        Groups found = record(record);
        byte[] key = Key.of(found).bytes();
        int start = found.cellsStart();
        return isFromSavedSet
                ? PackedKey.of(key, pagesOf(record))
                : new PackedKey(key, Arrays.copyOfRange(found.array(), start, start + found.cellsLength()));
    }

    /** Its memory is given back once half of the array is unused, so that all the copying together is no more than one copy. */
    public void remove(int record) {
        record(record);
        removed.set(record);
        liveBytes -= starts[record + 1] - starts[record];
        if (liveBytes < bytes.size() / 2) {
            compact();
        }
    }

    /** Moves the live records to an array that just fits them. */
    public void compact() {
        ByteWriter live = new ByteWriter(liveBytes);
        for (int record = 0; record < records; record++) {
            int start = starts[record];
            starts[record] = live.size();
            if (!removed.get(record)) {
                live.write(bytes.array(), start, starts[record + 1] - start);
            }
        }
        starts[records] = live.size();
        bytes = live;
        cursor.reset(live.array(), 0, 0);
    }

    private int endRecord() {
        if (records + 1 == starts.length) {
            starts = Arrays.copyOf(starts, 2 * starts.length);
        }
        starts[records + 1] = bytes.size();
        liveBytes += bytes.size() - starts[records];
        return records++;
    }

    private static List<Page> withNewerGroups(ByteReader in) throws IOException {
        int savedLength = in.readVarInt();
        ByteReader saved = new ByteReader(in.array(), in.skip(savedLength), savedLength);
        CellMerge changes = new CellMerge();
        while (in.remaining() > 0) {
            CellSource group = new NewerGroup();
            group.age = in.readVarInt();
            int length = in.readVarInt();
            if (group.cell.reset(in.array(), in.skip(length), length).next()) {
                changes.add(group);
            }
        }
        return WorkingSetFile.pagesNow(saved, changes);
    }

    private static final class NewerGroup extends CellSource {
        @Override
        boolean nextGroup() {
            return false;
        }
    }
}
