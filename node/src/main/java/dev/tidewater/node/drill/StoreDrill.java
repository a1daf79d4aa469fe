package dev.tidewater.node.drill;

import dev.tidewater.adapters.disk.LocalDisk;
import dev.tidewater.adapters.snapshots.OpenStore;
import dev.tidewater.adapters.snapshots.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * Takes the S3 client through uploads and reads. Its first few hundred calls load and interpret so much code that they
 * would otherwise cost a new worker seconds, in its first snapshots or in a failover.
 */
final class StoreDrill {
    private static final int ROUNDS = 60;
    private static final int READS_PER_ROUND = 5;
    private static final int OBJECT_BYTES = 1 << 20;
    private static final int READ_BYTES = 16 << 10;
    private static final String OBJECT = "sample";

    private StoreDrill() {}

    static void run(Path directory, BooleanSupplier wanted) throws IOException {
        try (LoopbackBucket bucket = new LoopbackBucket();
                OpenStore store = Stores.open(bucket.location());
                LocalDisk disk = new LocalDisk(directory)) {
            disk.write(OBJECT, 0, new byte[OBJECT_BYTES], OBJECT_BYTES);
            for (int round = 0; round < ROUNDS && wanted.getAsBoolean(); round++) {
                store.upload(OBJECT, disk, OBJECT_BYTES);
                for (int read = 0; read < READS_PER_ROUND; read++) {
                    store.read(OBJECT, (long) read * READ_BYTES, READ_BYTES);
                    store.download(OBJECT, (long) read * READ_BYTES, READ_BYTES, disk);
                }
            }
        }
    }
}
