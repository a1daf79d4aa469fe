package dev.tidewater.engine.worker.input;

import dev.tidewater.engine.keyspace.GrowthCut;
import dev.tidewater.engine.port.Backoff;
import dev.tidewater.engine.port.Loop;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the sources of one generation the watermark that their range has at the {@link GrowthCut}, however far behind it was when it
 * followed the growth. See {@code verify/model/cuts.pml}.
 *
 * <p>Each earlier source reads up to the cut, and pauses there until its records are processed. Its watermark then counts for the
 * {@linkplain SourceQueue#floor floor} of the new sources, and it goes on. It must not wait for the others, since their
 * {@link GenerationGate} may wait for it. The new sources take no record until all have been counted, because their steps and leaps are
 * measured from the floor.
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
            source.floor = start.positionIn(source.source).floor();
            source.awaitsFloor = true;
        }
        // Every later epoch of the range comes here too, and keeps what it has read of its home partition before it
        // began.
        if (start.offset() >= endOf(earlier.getFirst())) {
            count(earlier.getFirst(), start.source().watermark());
        }
    }

    /** The offset before which it has a source pause, if any. */
    long pauseOf(SourceQueue source) {
        if (uncounted.contains(source)) {
            return endOf(source);
        }
        return own.contains(source) && source.awaitsFloor ? 0 : Long.MAX_VALUE;
    }

    /** Counts the sources that have come to the cut, and returns whether any pause has ended. It may cost calls of the job's function. */
    boolean advance() {
        int before = uncounted.size();
        for (SourceQueue source : List.copyOf(uncounted)) {
            if (!source.awaitsFloor && source.queue.position() >= endOf(source)) {
                count(source, source.queue.watermark());
            } else if (!asking && source.queue.readOffset() < endOf(source) && !source.queue.isBehind()) {
                askWhetherItGoesThatFar(source);
            }
        }
        if (isDone()) {
            own.forEach(SourceQueue::onFloorKnown);
        }
        return isDone() || uncounted.size() < before;
    }

    boolean isDone() {
        return uncounted.isEmpty();
    }

    void close() {
        closed = true;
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
