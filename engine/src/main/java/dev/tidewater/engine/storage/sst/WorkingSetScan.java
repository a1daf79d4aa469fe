package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies every key of the saved working sets among some layers into {@link Shard}s, with the groups that bring it up to date. It decodes no
 * cell. One pass through the layers costs a small part
 * of what a lookup for each key would. It blocks, and may be used by one task after another.
 */
public final class WorkingSetScan {
    private final List<SstReader> newestFirst;
    private final List<SstScan> files = new ArrayList<>();

    /** Newest first. */
    private final List<SstScan> others = new ArrayList<>();

    private final ByteWriter record = new ByteWriter(1024);

    WorkingSetScan(List<SstReader> newestFirst) {
        this.newestFirst = newestFirst;
    }

    /** The layers that a scan reads: the working sets, the entries above them, and all values. None, if no set is saved. */
    public static List<SstView> layersOf(List<SstView> newestFirst) {
        List<SstView> files = new ArrayList<>();
        List<SstView> needed = new ArrayList<>();
        for (SstView layer : newestFirst.reversed()) {
            if (layer.run().family() == ColumnFamily.WORKING_SET) {
                files.add(layer);
            }
            if (layer.run().family() != ColumnFamily.ENTRIES
                    || files.stream().anyMatch(file -> file.slice().overlaps(layer.slice()))) {
                needed.add(layer);
            }
        }
        return files.isEmpty() ? List.of() : List.copyOf(needed.reversed());
    }

    /** The next keys, with about so many bytes. Empty at the end. */
    public Shard next(int maxBytes) throws IOException {
        try {
            for (int age = files.size() + others.size(); age < newestFirst.size(); age++) {
                (familyOf(age) == ColumnFamily.WORKING_SET ? files : others).add(SstScan.of(newestFirst.get(age), age));
            }
            return fill(maxBytes);
        } catch (MalformedException e) {
            throw new IOException("a working set, or a run above it, was written malformed: " + e.getMessage(), e);
        }
    }

    private Shard fill(int maxBytes) throws IOException {
        int capacity = maxBytes + maxBytes / 32;
        Shard shard = new Shard(true, capacity);
        for (SstScan saved = nextFile(); saved != null && shard.liveBytes() < maxBytes; saved = nextFile()) {
            if (saved.age == ageOfFile(saved.group.hash()) && writeRecord(saved)) {
                shard.add(saved.group, record);
            }
            saved.advance();
        }
        if (shard.liveBytes() < maxBytes || shard.liveBytes() > capacity) {
            shard.compact();
        }
        return shard;
    }

    /** The one that stands on the first key. */
    private @Nullable SstScan nextFile() {
        SstScan first = null;
        for (SstScan file : files) {
            if (!file.hasEnded() && (first == null || Key.compare(file.group, first.group) < 0)) {
                first = file;
            }
        }
        return first;
    }

    /** Returns false if the key has changed too much to be worth it. */
    private boolean writeRecord(SstScan saved) throws IOException {
        saved.enterGroup();
        if (!saved.cell.next()) {
            return false;
        }
        record.clear();
        record.writeVarLong(saved.cell.valueLength())
                .write(saved.cell.array(), saved.cell.valueStart(), saved.cell.valueLength());
        int maxSize = record.size() + WorkingSetFile.MAX_BYTES_READ;
        return addGroups(saved, ColumnFamily.VALUES, maxSize) && addGroups(saved, ColumnFamily.ENTRIES, maxSize);
    }

    /** A key mostly writes the same cells again and again, and then only its newest group is kept. */
    private boolean addGroups(SstScan saved, ColumnFamily family, int maxSize) throws IOException {
        int fileAge = saved.age;
        int newerLength = 0;
        for (SstScan scan : others) {
            boolean isNeeded = scan.age < fileAge || familyOf(scan.age) == ColumnFamily.VALUES;
            for (; isNeeded && familyOf(scan.age) == family && scan.skipTo(saved.group); scan.advance()) {
                byte[] cells = scan.group.array();
                int start = scan.group.cellsStart();
                int length = scan.group.cellsLength();
                int newerStart = record.size() - newerLength;
                if (newerLength > 0
                        && CellReader.beginsWithNames(record.array(), newerStart, newerLength, cells, start, length)) {
                    continue;
                }
                if (length > maxSize - record.size()) {
                    return false;
                }
                record.writeVarLong(scan.age).writeVarLong(length).write(cells, start, length);
                newerLength = length;
            }
        }
        return true;
    }

    /** The newest working set that covers a key, or -1. A merged range has one from each of its parts. */
    private int ageOfFile(int hash) {
        for (int age = 0; age < newestFirst.size(); age++) {
            if (familyOf(age) == ColumnFamily.WORKING_SET
                    && newestFirst.get(age).layer().slice().contains(hash)) {
                return age;
            }
        }
        return -1;
    }

    private ColumnFamily familyOf(int age) {
        return newestFirst.get(age).layer().run().family();
    }
}
