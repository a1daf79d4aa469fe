package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.storage.cell.PageQuery;
import dev.tidewater.engine.wire.MalformedException;
import java.io.IOException;
import java.util.List;

/** Brings what a query needs from the store for all its layers at once. The lookup itself then visits them one by one, in memory. */
final class LayerPrefetch {
    private LayerPrefetch() {}

    /** Layers of values are left out. Each has most keys, so the newest usually answers, and asking all would multiply the requests. */
    static void run(List<SstReader> readers, PageQuery query, Tasks tasks) throws IOException {
        Lookup lookup = Lookup.of(query);
        List<Runnable> reads = readers.stream()
                .filter(reader -> reader.layer().run().family() == ColumnFamily.ENTRIES && !reader.isLocal())
                .<Runnable>map(reader -> () -> prefetch(lookup, reader))
                .toList();
        if (reads.size() > 1) {
            tasks.runSideBySide(reads);
        }
    }

    private static void prefetch(Lookup lookup, SstReader reader) {
        try {
            lookup.prefetch(reader);
        } catch (IOException | MalformedException _) {
            // The lookup may not need this layer. If it does, it meets the failure again and reports it.
        }
    }
}
