package dev.tidewater.baselayer;

import dev.tidewater.adapters.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Keeps a database's latest checkpoint in the store, uploading only the tables that are new. */
final class RocksCheckpoints {
    /** A file of a checkpoint. A restatement would carry these, as it carries a lineage's layers. */
    record Stored(String object, String file, long size, boolean neededForHeads) {}

    private final SlowStore store;
    private List<Stored> latest = List.of();
    private int taken;

    RocksCheckpoints(SlowStore store) {
        this.store = store;
    }

    List<Stored> latest() {
        return latest;
    }

    void take(RocksDB db, Path scratch) throws IOException, RocksDBException {
        try (Checkpoint checkpoint = Checkpoint.create(db)) {
            checkpoint.createCheckpoint(scratch.toString());
        }
        Set<String> headTables = db.getLiveFilesMetaData().stream()
                .filter(table -> Arrays.equals(table.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY))
                .map(table -> table.fileName().substring(1))
                .collect(Collectors.toSet());
        Set<String> unused = new HashSet<>(store.list(""));
        List<Stored> files = new ArrayList<>();
        taken++;
        for (Path path : Directories.filesIn(scratch)) {
            String file = path.getFileName().toString();
            boolean isTable = file.endsWith(".sst");
            if (!isTable && !file.startsWith("MANIFEST") && !file.equals("CURRENT")) {
                continue;
            }
            String object = isTable ? file : file + "." + taken;
            if (!unused.remove(object)) {
                store.upload(object, path);
            }
            files.add(new Stored(object, file, Files.size(path), !isTable || headTables.contains(file)));
        }
        for (String object : unused) {
            store.delete(object);
        }
        Directories.remove(scratch);
        latest = files;
    }

    void download(List<Stored> files, Path directory) throws Exception {
        List<SlowStore.Piece> pieces = new ArrayList<>();
        for (Stored file : files) {
            for (long at = 0; at < file.size(); at += SlowStore.CHUNK_BYTES) {
                int length = (int) Math.min(SlowStore.CHUNK_BYTES, file.size() - at);
                pieces.add(new SlowStore.Piece(file.object(), file.file(), at, length));
            }
        }
        try (LocalDisk disk = new LocalDisk(directory)) {
            store.download(pieces, disk);
        }
    }
}
