package dev.tidewater.adapters.kafka;

import dev.tidewater.engine.port.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/**
 * Keeps the place in a few very large batches from one read to the next. Each read would otherwise unpack its batch from the
 * start, which for thousands of reads of gigabytes is for ever. So a read that finds no place free goes only so
 * far, and otherwise waits for one. Only one thread may use it.
 */
final class OpenBatches implements AutoCloseable {
    /** Each holds its compressed bytes and a decompressor's window. */
    private static final int MOST = 4;

    /** How many of those a batch with a wide window counts for, so that only one such is open. */
    private static final int WIDE = 3;

    /** Until then a place is not given up for another, or many partitions in turn would each lose theirs. */
    private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

    /** What a read may pass over although its place cannot be kept. */
    private static final long MAX_BYTES_WITHOUT_PLACE = 64 << 20;

    private record Place(Partition partition, BatchReader reader, int weight, long keptNanos) {}

    /** Ranges of one partition can be in different batches, and each then has a turn of its own. */
    private record Batch(Partition partition, long baseOffset) {}

    private record Turn(int weight, long askedNanos) {}

    /** The oldest first. */
    private final List<Place> places = new ArrayList<>();

    /** Those that have been turned away, in the order of their turns, and when each last asked. */
    private final Map<Batch, Turn> waiting = new LinkedHashMap<>();

    /** Whether the read under way has a place, or may take one. */
    private boolean mayKeep;

    /** What the batch of the read under way counts for. */
    private int weight = 1;

    private long baseOffset;

    private final LongSupplier nanos;

    OpenBatches() {
        this(System::nanoTime);
    }

    OpenBatches(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** How much a read may pass over. It must have tried to {@link #take} its own place. */
    long allowanceOf(Partition partition) {
        if (mayKeep) {
            waiting.remove(batchOf(partition));
            return Long.MAX_VALUE;
        }
        return waiting.containsKey(batchOf(partition)) ? FetchedRecords.MAX_PASSED_BYTES : MAX_BYTES_WITHOUT_PLACE;
    }

    void onTurnedAway(Partition partition) {
        waiting.put(batchOf(partition), new Turn(weight, nanos.getAsLong()));
    }

    /** @param start where in the array the batch begins */
    Optional<BatchReader> take(
            Partition partition, DefaultRecordBatch batch, byte[] array, int start, long fromOffset) {
        baseOffset = batch.baseOffset();
        for (int index = places.size() - 1; index >= 0; index--) {
            Place place = places.get(index);
            if (place.partition().equals(partition) && place.reader().canServe(batch, fromOffset)) {
                mayKeep = true;
                weight = place.weight();
                return Optional.of(places.remove(index).reader());
            }
        }
        int header = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
        boolean isWide = batch.compressionType() == CompressionType.ZSTD
                && ZstdWindow.isWide(array, start + header, batch.sizeInBytes() - header);
        weight = isWide ? WIDE : 1;
        mayKeep = hasItsTurn(batchOf(partition));
        return Optional.empty();
    }

    /** Keeps the reader or closes it. */
    void keep(Partition partition, BatchReader reader) {
        if (mayKeep) {
            while (places.stream().mapToInt(Place::weight).sum() + weight > MOST) {
                places.removeFirst().reader().close();
            }
            places.add(new Place(partition, reader, weight, nanos.getAsLong()));
        } else {
            reader.close();
        }
    }

    private Batch batchOf(Partition partition) {
        return new Batch(partition, baseOffset);
    }

    /** Free places are held for those that have waited longer, as long as they go on asking. */
    private boolean hasItsTurn(Batch batch) {
        long now = nanos.getAsLong();
        waiting.computeIfPresent(batch, (_, _) -> new Turn(weight, now));
        waiting.values().removeIf(turn -> now - turn.askedNanos() > IDLE_NANOS);
        int inUse = places.stream()
                .filter(place -> now - place.keptNanos() <= IDLE_NANOS)
                .mapToInt(Place::weight)
                .sum();
        int ahead = waiting.entrySet().stream()
                .takeWhile(other -> !other.getKey().equals(batch))
                .mapToInt(other -> other.getValue().weight())
                .sum();
        return inUse + ahead + weight <= MOST;
    }

    @Override
    public void close() {
        places.forEach(place -> place.reader().close());
        places.clear();
    }
}
