package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.storage.cell.PackedKey;
import dev.tidewater.engine.storage.cell.Page;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads every key of the saved working sets among some layers, brought up to date. One pass through the layers costs a small part
 * of what a lookup for each key would. It blocks, and may be used by one task after another.
 */
public final class WorkingSetScan {
    private final List<SstReader> newestFirst;
    private SstScan.@Nullable Keys keys;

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

    /** The next keys, with about so many bytes of cells. Empty at the end. */
    public List<PackedKey> next(int maxBytes) throws IOException {
        try {
            keys = keys == null ? new SstScan.Keys(newestFirst, () -> false) : keys;
            return next(keys, maxBytes);
        } catch (MalformedException e) {
            throw new IOException("a working set, or a run above it, was written malformed: " + e.getMessage(), e);
        }
    }

    private List<PackedKey> next(SstScan.Keys walk, int maxBytes) throws IOException {
        List<PackedKey> found = new ArrayList<>();
        for (long bytes = 0; bytes < maxBytes; ) {
            Key key = walk.next();
            if (key == null) {
                break;
            }
            List<Page> pages = pagesOf(key, walk.holders());
            if (!pages.isEmpty()) {
                found.add(PackedKey.of(key.bytes(), pages));
                bytes += key.bytes().length + found.getLast().pages().length;
            }
        }
        return found;
    }

    private List<Page> pagesOf(Key key, List<SstScan> holders) throws IOException {
        int fileAge = ageOfFile(key);
        SstScan saved = null;
        CellMerge changes = new CellMerge();
        for (SstScan scan : holders) {
            scan.enterGroup();
            if (scan.age == fileAge) {
                saved = scan;
            } else if ((scan.age < fileAge || familyOf(scan.age) == ColumnFamily.VALUES) && scan.nextCell()) {
                changes.add(scan);
            }
        }
        return saved != null && saved.nextCell()
                ? WorkingSetFile.pagesNow(key.bytes(), saved.cell, changes)
                : List.of();
    }

    /** The newest working set that covers a key, or -1. A merged range has one from each of its parts. */
    private int ageOfFile(Key key) {
        for (int age = 0; age < newestFirst.size(); age++) {
            if (familyOf(age) == ColumnFamily.WORKING_SET
                    && newestFirst.get(age).layer().slice().contains(key.hash())) {
                return age;
            }
        }
        return -1;
    }

    private ColumnFamily familyOf(int age) {
        return newestFirst.get(age).layer().run().family();
    }
}
