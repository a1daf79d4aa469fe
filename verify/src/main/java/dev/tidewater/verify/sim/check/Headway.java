package dev.tidewater.verify.sim.check;

import dev.tidewater.engine.protocol.JobStatus;
import java.util.List;

/** Tells whether a job has got any further. What a move brings counts only while no event waits. */
final class Headway {
    record Sample(List<?> positions, boolean eventsWait, long plan, long landedBytes) {
        static Sample of(JobStatus job) {
            return new Sample(
                    job.ranges().stream()
                            .map(range -> List.<Object>of(range.epoch(), range.phase(), range.offset()))
                            .toList(),
                    job.ranges().stream().anyMatch(range -> range.lag() != 0),
                    job.plan().number(),
                    job.plan().bytesLanded());
        }
    }

    private Sample lastAdvance = new Sample(List.of(), false, 0, 0);
    private long plan = -1;
    private long mostLandedBytes;

    boolean advancesWith(Sample now) {
        boolean hasLandedMore = now.plan() == plan && now.landedBytes() > mostLandedBytes;
        if (hasLandedMore || now.plan() != plan) {
            plan = now.plan();
            mostLandedBytes = now.landedBytes();
        }
        boolean advances = !now.positions().equals(lastAdvance.positions()) || (!now.eventsWait() && hasLandedMore);
        if (advances) {
            lastAdvance = now;
        }
        return advances;
    }
}
