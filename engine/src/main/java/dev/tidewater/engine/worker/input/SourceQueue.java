package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.Source;
import dev.tidewater.engine.storage.checkpoint.SourceFloor;
import java.util.Iterator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One source of a {@link MergedInput}. The first of its queue's batches have been given their turns, and the rest wait for one. */
final class SourceQueue {
    final Source source;
    final InputQueue queue;

    /** How many of its queue's batches have turns. */
    int admitted;

    /** Present if a growth with a cut has added it. Its {@link CutPassage} works that out. */
    Optional<SourceFloor> floor = Optional.empty();

    boolean awaitsFloor;

    SourceQueue(Source source, InputQueue queue) {
        this.source = source;
        this.queue = queue;
    }

    /** It has taken no record since it was started, so the floor holds for them all. */
    void onFloorKnown() {
        if (!queue.isEmpty()) {
            throw new IllegalStateException(queue.range() + " took records before its floor was known");
        }
        awaitsFloor = false;
        queue.raiseWatermark(floor.flatMap(SourceFloor::atCut).orElseThrow());
    }

    /** For a checkpoint at its queue's position. */
    Optional<SourceFloor> floorAtPosition() {
        return floor.map(it -> it.advancedTo(queue.position(), queue.watermarkOfPartition()));
    }

    /** The first batch with no turn. */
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
        return next == null ? queue.readOffset() : next.batch.records().offsets()[next.indices[0]];
    }

    /** The source's own watermark at that offset. */
    long watermark() {
        InputQueue.Share next = next();
        return next == null || next.before == null ? queue.readWatermark() : next.before[0].millis();
    }

    /** Whether it has come upon a record of the range, or one too large to look at, that ends beyond an offset. */
    boolean hasRecordsBeyond(long offset) {
        return queue.nextRecordBytes() > 0
                ? queue.readOffset() >= offset
                : admitted < queue.shares().size() && queue.shares().getLast().untilOffset > offset;
    }
}
