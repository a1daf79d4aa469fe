package dev.tidewater.verify.sim.ports;

import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;

/** A batch in a partition's log. Offsets past its entries, up to {@code end}, are a gap such as transaction markers leave. */
record StoredBatch(long base, long end, long millis, long producerId, int firstSequence, List<Entry> entries) {
    int lastSequence() {
        return (firstSequence + entries.size() - 1) & Integer.MAX_VALUE;
    }

    /** The index of the first batch of a log that ends after an offset. */
    static int firstEndingAfter(List<StoredBatch> log, long offset) {
        int low = 0;
        int high = log.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (log.get(middle).end > offset) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
