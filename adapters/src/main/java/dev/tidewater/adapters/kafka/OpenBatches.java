package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Keeps the place in a few very large batches from one read to the next. Each read would otherwise unpack its batch from the
 * start, which for thousands of reads of gigabytes is for ever. Only one thread may use it.
 */
final class OpenBatches implements AutoCloseable {
    /** Each holds its compressed bytes and a decompressor's window. */
    private static final int MOST = 4;

    /** Until then a place is not given up for another, or many partitions in turn would each lose theirs. */
    private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

    private record Place(Partition partition, BatchReader reader, long keptNanos) {}

    /** The oldest first. */
    private final List<Place> places = new ArrayList<>();

    Optional<BatchReader> take(Partition partition, DefaultRecordBatch batch, long fromOffset) {
        for (int index = places.size() - 1; index >= 0; index--) {
            Place place = places.get(index);
            if (place.partition().equals(partition) && place.reader().canServe(batch, fromOffset)) {
                return Optional.of(places.remove(index).reader());
            }
        }
        return Optional.empty();
    }

    /** Keeps the reader or closes it. */
    void keep(Partition partition, BatchReader reader) {
        long now = System.nanoTime();
        if (places.size() == MOST && now - places.getFirst().keptNanos() > IDLE_NANOS) {
            places.removeFirst().reader().close();
        }
        if (places.size() < MOST) {
            places.add(new Place(partition, reader, now));
        } else {
            reader.close();
        }
    }

    @Override
    public void close() {
        places.forEach(place -> place.reader().close());
        places.clear();
    }
}
