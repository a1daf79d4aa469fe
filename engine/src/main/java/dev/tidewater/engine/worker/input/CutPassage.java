package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Gives the sources of one generation the watermark that their range has at the {@link GrowthCut}, however far behind it was when it
 * followed the growth. See {@code verify/model/cuts.pml}.
 *
 * <p>Each earlier source reads up to the cut, and pauses there until its records are processed. Its watermark then counts for the
 * {@linkplain SourceQueue#floor floor} of the new sources, and it goes on. It must not wait for the others, since their
 * {@link GenerationGate} may wait for it. A new source reads no further than the cut until all have been counted, because its steps and leaps
 * are measured from the floor.
 *
 * <p>The floor holds only from there on. A new source begins where the range had stopped, and before the cut it goes by its partition's
 * own records, so it comes to the cut as it would have begun there.
 *
 * <p>A commit has the floor together with the offsets. So a new owner need only count each source again, where it is or at the cut.
 */
final class CutPassage {
    private final List<SourceQueue> own;
    private final List<SourceQueue> uncounted;
    private final InputFetcher fetcher;
    private final Backoff backoff;
    private GrowthCut cut;
    private boolean asking;
    private boolean closed;

    /** @param earlier the sources of earlier generations, the home partition first. No queue need have been started */
    CutPassage(
            GrowthCut cut,
            List<SourceQueue> own,
            List<SourceQueue> earlier,
            Checkpoint start,
            InputFetcher fetcher,
            Loop loop) {
        this.cut = cut;
        this.own = own;
        this.uncounted = new ArrayList<>(earlier);
        this.fetcher = fetcher;
        this.backoff = new Backoff(loop);
        for (SourceQueue source : own) {
            source.queue.awaitsFloor = true;
            source.floorAwaits = Collections.unmodifiableList(uncounted);
        }
        // Every later epoch of the range comes here too, and keeps what it has read of its home partition before it
        // began.
        if (start.offset() >= endOf(earlier.getFirst())) {
            count(earlier.getFirst(), start.source().watermark());
        }
    }

    /** The offset before which it has a source pause, if any. */
    long pauseOf(SourceQueue source) {
        // One that awaits a floor itself has an earlier cut to pass first.
        boolean pauses = source.queue.awaitsFloor ? own.contains(source) : uncounted.contains(source);
        return pauses ? endOf(source) : Long.MAX_VALUE;
    }

    /** Counts the sources that have come to the cut, and returns whether any pause has ended. It may cost calls of the job's function. */
    boolean advance() {
        boolean hasAdvanced = false;
        for (SourceQueue source : List.copyOf(uncounted)) {
            if (!source.queue.awaitsFloor && hasComeToCut(source)) {
                count(source, source.queue.watermark());
                hasAdvanced = true;
            }
        }
        for (SourceQueue source : own) {
            if (source.queue.awaitsFloor && hasComeToCut(source) && uncounted.isEmpty() && source.queue.isEmpty()) {
                source.onFloorKnown();
                hasAdvanced = true;
            }
        }
        return hasAdvanced;
    }

    void approachFloor() {
        own.forEach(SourceQueue::approachFloor);
    }

    boolean isDone() {
        return uncounted.isEmpty() && own.stream().noneMatch(source -> source.queue.awaitsFloor);
    }

    void close() {
        closed = true;
    }

    private boolean hasComeToCut(SourceQueue source) {
        if (!asking && source.queue.readOffset() < endOf(source) && !source.queue.isBehind()) {
            askWhetherItGoesThatFar(source);
        }
        return source.queue.position() >= endOf(source);
    }

    private void count(SourceQueue earlier, long watermark) {
        uncounted.remove(earlier);
        for (SourceQueue source : own) {
            source.floor = source.floor.map(floor -> floor.counting(watermark));
        }
    }

    /** Kafka may have lost records that no range had read. A quiet partition would then never come to the cut. */
    private void askWhetherItGoesThatFar(SourceQueue source) {
        asking = true;
        backoff.<List<Long>>persist(
                answer -> {
                    if (!closed) {
                        fetcher.confirmEnds(List.of(source), answer);
                    }
                },
                ends -> {
                    asking = false;
                    cut = cut.withEndOf(source.source.partition(), end -> Math.min(end, ends.getFirst()));
                    source.queue.onEnd(ends.getFirst());
                });
    }

    private long endOf(SourceQueue source) {
        return cut.endOf(source.source.partition());
    }
}
