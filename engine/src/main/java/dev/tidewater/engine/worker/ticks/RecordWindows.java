package dev.tidewater.engine.worker.ticks;

import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    /** After two growths a range can read a partition with several queues, which share its windows. */
    private record Source(List<InputQueue> queues, long[] keptFrom, SourceWindows windows) {
        int partition() {
            return queues.getFirst().range().partition();
        }
    }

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
        Map<Integer, List<InputQueue>> byPartition = new LinkedHashMap<>();
        queues.forEach(queue -> byPartition
                .computeIfAbsent(queue.range().partition(), _ -> new ArrayList<>())
                .add(queue));
        this.sources = new ArrayList<>();
        byPartition.forEach((partition, readers) -> sources.add(new Source(
                readers,
                readers.stream().mapToLong(_ -> Long.MAX_VALUE).toArray(),
                new SourceWindows(
                        order,
                        layout.get().source(partition),
                        needsCuts,
                        () -> lowestPositionOf(readers),
                        sentAfterMillis,
                        offset -> ticksCountFromMillis(partition, offset)))));
    }

    public boolean areRecorded() {
        return layout.get().has(Feature.TICKS);
    }

    /** Says that a source's end has just been confirmed. */
    public void onConfirmed(int partition, Position end, Reading asked, long waitedMillis) {
        if (areRecorded()) {
            of(partition).onConfirmed(end, asked, waitedMillis);
        }
    }

    /** Present while a window waits for ticks that cannot be read. */
    public Optional<Problem> problem() {
        return sources.stream()
                .flatMap(source -> source.windows().problem().stream())
                .findFirst();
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
        int index = indexFrom(records, lowestPositionOf(source.queues()));
        while (index < records.count() && admits(batch, index)) {
            index = indexFrom(records, source.windows().endOfWindowAt(records.offsets()[index]));
        }
        return index == records.count();
    }

    /** For a record that is in the range's queue. */
    public @Nullable RecordWindow find(Records records, int index) {
        for (Source source : sources) {
            if (sources.size() == 1 || source.queues().stream().anyMatch(queue -> queue.hasQueued(records))) {
                return find(source.partition(), records, index);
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

    /** Where the records end that share the window of one which has been found. */
    public long endOfWindowAt(int partition, long offset) {
        return of(partition).endOfWindowAt(offset);
    }

    /**
     * Whether Kafka had a record before it acknowledged any of another partition's from an offset on. The proof is that one node found the record,
     * and only then asked for that partition's end. So it holds whatever the clocks say.
     *
     * @param readsTicks whether to look beyond what the range has seen itself
     * @return empty while ticks are being read
     */
    public Optional<Boolean> surelyPrecedes(
            int partition, long offset, int leaderEpoch, int otherPartition, long otherOffset, boolean readsTicks) {
        SourceWindows own = of(partition);
        SourceWindows other = of(otherPartition);
        boolean isSure = other.wasLackingAfter(otherOffset, own.firstSeen(offset, leaderEpoch));
        return isSure || !readsTicks
                ? Optional.of(isSure)
                : Optional.ofNullable(own.ticksAfter(offset, leaderEpoch))
                        .map(ticks -> ticks.stream().anyMatch(tick -> other.isLackingIn(otherOffset, tick)));
    }

    /** Has it remember what it knows of a source from this offset on, until it is given another. It always does from the position on. */
    public void keepFrom(InputQueue queue, long offset) {
        Source source = sourceOf(queue.range().partition());
        source.keptFrom()[source.queues().indexOf(queue)] = offset;
        source.windows().keepFrom(Arrays.stream(source.keptFrom()).min().orElseThrow());
    }

    private static long lowestPositionOf(List<InputQueue> queues) {
        long lowest = Long.MAX_VALUE;
        for (InputQueue queue : queues) {
            lowest = Math.min(lowest, queue.position());
        }
        return lowest;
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
            if (source.partition() == partition) {
                return source;
            }
        }
        throw new IllegalArgumentException("the range reads no partition with the id " + partition);
    }
}
