package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the {@link RecordWindow} of each record of one range, which reads one of the job's inputs on the way to a join or a lookup.
 *
 * <p>A window may have to wait for a cut, or for ticks to be read. It is null until then, and the term is woken when it is there. It never
 * changes once it has been given. It is always null in a job that does not have {@link Feature#TICKS} yet.
 */
public final class RecordWindows {
    private record Source(InputQueue queue, SourceWindows windows) {}

    private final List<Source> sources;
    private final Supplier<JobTopology> layout;

    /**
     * @param needsCuts whether the range's stage reads a broadcast table, or sends to one that does
     * @param sentAfterMillis a time at which Kafka had acknowledged none of the records that the range has yet to process
     */
    public RecordWindows(
            InputOrder order,
            Supplier<JobTopology> layout,
            List<InputQueue> queues,
            boolean needsCuts,
            LongSupplier sentAfterMillis) {
        this.layout = layout;
        this.sources = queues.stream()
                .map(queue -> new Source(
                        queue,
                        new SourceWindows(
                                order,
                                layout.get().source(queue.range().partition()),
                                needsCuts,
                                queue::position,
                                sentAfterMillis,
                                offset -> ticksCountFromMillis(queue.range().partition(), offset))))
                .toList();
    }

    public boolean areRecorded() {
        return layout.get().has(Feature.TICKS);
    }

    /** Says that a source's end has just been confirmed. */
    public void onConfirmed(int partition, Position end, Reading asked) {
        if (areRecorded()) {
            of(partition).onConfirmed(end, asked);
        }
    }

    /** Whether a call may be made for a record. If not, it sets about finding its window. */
    public boolean admits(InputBatch batch, int index) {
        return !areRecorded() || find(batch.partition(), batch.records(), index) != null;
    }

    /** The same for all that the range has yet to process of a batch. */
    public boolean admits(InputBatch batch) {
        if (!areRecorded()) {
            return true;
        }
        Source source = sourceOf(batch.partition());
        Records records = batch.records();
        int index = indexFrom(records, source.queue().position());
        while (index < records.count() && admits(batch, index)) {
            index = indexFrom(records, source.windows().endOfWindowAt(records.offsets()[index]));
        }
        return index == records.count();
    }

    /** For a record that is in the range's queue. */
    public @Nullable RecordWindow find(Records records, int index) {
        for (Source source : sources) {
            if (sources.size() == 1 || source.queue().hasQueued(records)) {
                return find(source.queue().range().partition(), records, index);
            }
        }
        throw new IllegalStateException("offset " + records.offsets()[index] + " is in no queue of its range");
    }

    /** @param partition the id of the source that the records were read from. They need not be queued, nor be of the range's keys */
    public @Nullable RecordWindow find(int partition, Records records, int index) {
        return areRecorded()
                ? of(partition).find(records.offsets()[index], records.leaderEpoch(), records.nextOffset())
                : null;
    }

    /** For a record that has been read and is no longer at hand. If it lies before the position, it must have been {@linkplain #keepFrom kept}. */
    public @Nullable RecordWindow find(int partition, long offset, int leaderEpoch) {
        return areRecorded() ? of(partition).find(offset, leaderEpoch, offset + 1) : null;
    }

    /** Has it remember what it knows of a source from this offset on, until it is given another. It always does from the position on. */
    public void keepFrom(int partition, long offset) {
        of(partition).keepFrom(offset);
    }

    private long ticksCountFromMillis(int partition, long offset) {
        JobTopology job = layout.get();
        return job.inputs()
                .get(job.stageOf(partition))
                .state()
                .ticksCountFromMillis(job.source(partition).index(), offset);
    }

    private static int indexFrom(Records records, long offset) {
        int found = Arrays.binarySearch(records.offsets(), 0, records.count(), offset);
        return found >= 0 ? found : -1 - found;
    }

    private SourceWindows of(int partition) {
        return sourceOf(partition).windows();
    }

    private Source sourceOf(int partition) {
        for (Source source : sources) {
            if (source.queue().range().partition() == partition) {
                return source;
            }
        }
        throw new IllegalArgumentException("the range reads no partition with the id " + partition);
    }
}
