package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import java.util.List;

/**
 * The status, with what the leader has gathered for people to look at. Only the status outlives a leader.
 *
 * @param moves the ranges of the plan under way, landed or not
 * @param rejects the most recent, newest first
 * @param seconds oldest first
 * @param minutes each with the mean of its rates and the worst of its seconds' waits; oldest first
 */
public record Observation(
        long wallMillis,
        JobStatus status,
        List<Move> moves,
        List<Pace> paces,
        List<Vitals.HotKey> hotKeys,
        List<Vitals.Reject> rejects,
        List<Sample> seconds,
        List<Sample> minutes) {

    /** @param from the id of the worker that had most of it; empty if none had, or an earlier leader knew */
    public record Move(Epoch epoch, String from, long bytes, long bytesLanded) {}

    /** One worker's last second. */
    public record Pace(Term term, long eventsPerSecond, long behindMillis, long p99Millis) {}

    /**
     * The whole job at one time. A percentile is -1 if no event was finished.
     *
     * @param lag the records from each partition's slowest range to the partition's end, as far as that has been read
     */
    public record Sample(
            long wallMillis,
            int workers,
            long eventsPerSecond,
            long movedBytesPerSecond,
            long lag,
            long behindMillis,
            long p50Millis,
            long p99Millis) {}
}
