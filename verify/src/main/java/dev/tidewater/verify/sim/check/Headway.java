package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.JobStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Tells whether a job has got any further. What a move brings counts only while no event waits. */
final class Headway {
    /** @param copiedBytes what each worker has received in moves, which includes working sets and spans */
    record Sample(List<?> positions, boolean eventsWait, long plan, long landedBytes, Map<Term, Long> copiedBytes) {
        static Sample of(JobStatus job) {
            Map<Term, Long> copied = new TreeMap<>();
            job.workers()
                    .forEach(worker ->
                            copied.put(worker.term(), worker.counters().movedBytes()));
            return new Sample(
                    job.ranges().stream()
                            .map(range -> List.<Object>of(range.epoch(), range.phase(), range.offset()))
                            .toList(),
                    job.ranges().stream().anyMatch(range -> range.lag() != 0),
                    job.plan().number(),
                    job.plan().bytesLanded(),
                    copied);
        }
    }

    private final long enoughCopiedBytes;
    private Sample lastAdvance = new Sample(List.of(), false, 0, 0, Map.of());
    private long plan = -1;
    private long mostLandedBytes;

    /** @param enoughCopiedBytes what shows that a worker copies as fast as it may, or 0 if there is no fixed rate */
    Headway(long enoughCopiedBytes) {
        this.enoughCopiedBytes = enoughCopiedBytes;
    }

    boolean advancesWith(Sample now) {
        boolean hasLandedMore = now.plan() == plan && now.landedBytes() > mostLandedBytes;
        if (hasLandedMore || now.plan() != plan) {
            plan = now.plan();
            mostLandedBytes = now.landedBytes();
        }
        boolean advances = !now.positions().equals(lastAdvance.positions())
                || (!now.eventsWait() && (hasLandedMore || hasCopiedEnough(now)));
        if (advances) {
            lastAdvance = now;
        }
        return advances;
    }

    private boolean hasCopiedEnough(Sample now) {
        return enoughCopiedBytes > 0
                && lastAdvance.copiedBytes().entrySet().stream()
                        .anyMatch(then -> now.copiedBytes().getOrDefault(then.getKey(), 0L) - then.getValue()
                                >= enoughCopiedBytes);
    }
}
