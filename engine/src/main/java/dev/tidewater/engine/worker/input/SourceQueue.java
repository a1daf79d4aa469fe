package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.storage.checkpoint.SourceFloor;
import dev.tidewater.engine.time.WatermarkRule;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One source of a {@link MergedInput}. The first of its queue's batches have been given their turns, and the rest wait for one. */
final class SourceQueue {
    final Source source;
    final InputQueue queue;
    final MovedKeySearch movedKeys;

    /** How many of its queue's batches have turns. */
    int admitted;

    /** How many records of the batch after those have. */
    int admittedOfNext;

    /** Absent for the home partition, and until a source that was added without a cut has first been committed with one. */
    Optional<SourceFloor> floor = Optional.empty();

    /** The earlier sources that have yet to come to the cut of its growth, as its {@link CutPassage} keeps them. */
    List<SourceQueue> floorAwaits = List.of();

    SourceQueue(Source source, InputQueue queue, MovedKeySearch movedKeys) {
        this.movedKeys = movedKeys;
        this.source = source;
        this.queue = queue;
    }

    /** It has processed its records from before the cut, and the floor holds for all others. */
    void onFloorKnown() {
        if (!queue.isEmpty()) {
            throw new IllegalStateException(queue.range() + " took records before its floor was known");
        }
        queue.awaitsFloor = false;
        queue.raiseWatermark(floor.flatMap(SourceFloor::atCut).orElseThrow());
    }

    /**
     * For a checkpoint at its queue's resume point.
     *
     * @param mayBegin whether the job's level allows one for a source that has had none. The next growth needs its partition's watermark
     */
    Optional<SourceFloor> floorAt(ReadPoint point, boolean mayBegin) {
        return floor.or(() -> Optional.of(SourceFloor.NONE).filter(_ -> mayBegin && queue.hasWatermark()))
                .map(it -> it.advancedTo(point.offset(), point.ofPartition().millis()));
    }

    /** The first batch with a record that has no turn. */
    InputQueue.@Nullable Share next() {
        if (admitted == queue.shares().size()) {
            return null;
        }
        Iterator<InputQueue.Share> shares = queue.shares().iterator();
        for (int i = 0; i < admitted; i++) {
            shares.next();
        }
        return shares.next();
    }

    /** Every record of the range before this offset has a turn, or has had it. */
    long admittedUntil() {
        InputQueue.Share next = next();
        return next == null ? queue.readOffset() : next.offsetOf(admittedOfNext);
    }

    /** The same for only the records that a later source's may have to follow. */
    long orderedUntil() {
        return movedKeys.firstFrom(admittedUntil());
    }

    /** The source's watermark where its turns end. */
    long watermark() {
        InputQueue.Share next = next();
        if (next == null && anticipatesFloor()) {
            return Math.max(queue.readWatermark(), leastFloor(SourceQueue::watermark));
        }
        return next == null || next.before == null ? queue.readWatermark() : next.before[admittedOfNext].millis();
    }

    /** Raises the watermark at its position as far as the others' positions allow, so that no checkpoint is behind its range's timers. */
    void approachFloor() {
        if (queue.isEmpty() && anticipatesFloor()) {
            queue.raiseWatermark(leastFloor(earlier -> earlier.queue.watermark()));
        }
    }

    /** In a {@link CutOrder} it must not hold up the timers from before its growth, which had fired by then in a range that kept up. */
    private boolean anticipatesFloor() {
        return queue.isPausedForFloor() && queue.isOrdered.getAsBoolean();
    }

    /** The floor will be no lower, since watermarks only rise. */
    private long leastFloor(ToLongFunction<SourceQueue> watermarkOf) {
        return LongStream.concat(
                        floor.flatMap(SourceFloor::atCut).stream().mapToLong(Long::longValue),
                        floorAwaits.stream().mapToLong(watermarkOf))
                .min()
                .orElse(WatermarkRule.NONE);
    }

    /** Whether it has come upon a record of the range, or one too large to look at, that ends beyond an offset. */
    boolean hasRecordsBeyond(long offset) {
        return queue.nextRecordBytes() > 0
                ? queue.readOffset() >= offset
                : admitted < queue.shares().size() && queue.shares().getLast().untilOffset > offset;
    }
}
