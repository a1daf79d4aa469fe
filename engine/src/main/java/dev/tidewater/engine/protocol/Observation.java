package dev.tidewater.engine.protocol;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;

/**
 * The status, with what the leader has gathered for people to look at. Only the status outlives a leader.
 *
 * @param moves the ranges of the plan under way, landed or not
 * @param rejects the most recent, newest first
 * @param seconds oldest first
 * @param minutes each with the mean of its rates and the worst of its seconds' waits; oldest first
 */
public record Observation(
        @Field(1) long wallMillis,
        @Field(2) JobStatus status,
        @Field(3) List<Move> moves,
        @Field(4) List<Pace> paces,
        @Field(5) List<Vitals.HotKey> hotKeys,
        @Field(6) List<Vitals.Reject> rejects,
        @Field(7) List<Sample> seconds,
        @Field(8) List<Sample> minutes,
        @Field(490) List<StagePace> stages) {

    public Observation withStatus(JobStatus other) {
        return new Observation(wallMillis, other, moves, paces, hotKeys, rejects, seconds, minutes, stages);
    }

    /** @param from the id of the worker that had most of it; empty if none had, or an earlier leader knew */
    public record Move(
            @Field(1) Epoch epoch,
            @Field(2) String from,
            @Field(3) long bytes,
            @Field(4) long bytesLanded) {}

    /** One worker's last second. */
    public record Pace(
            @Field(1) Term term,
            @Field(2) long eventsPerSecond,
            @Field(3) long behindMillis,
            @Field(4) long p99Millis) {}

    /**
     * One stage's last second. A percentile is -1 if no event was finished.
     *
     * @param busyMicrosPerSecond on all workers together
     * @param mostBusyMicrosPerSecond on any one
     */
    public record StagePace(
            @Field(1) String stage,
            @Field(2) long eventsPerSecond,
            @Field(3) long busyMicrosPerSecond,
            @Field(4) long mostBusyMicrosPerSecond,
            @Field(5) long p50Millis,
            @Field(6) long p99Millis) {}

    /** The job as its senders and readers see it: the records of its inputs, and the stages' latencies added up along the slowest path. */
    public record EndToEnd(
            @Field(1) long eventsPerSecond,
            @Field(2) long p50Millis,
            @Field(3) long p99Millis) {}

    /**
     * The whole job at one time. A percentile is -1 if no event was finished.
     *
     * @param eventsPerSecond of all stages together, whose single hops the percentiles also mix
     * @param lag the records from each partition's slowest range to the partition's end, or -1 if that is not known
     * @param behindMillis the age of the oldest record that is not processed, at the least; -1 if the lag is not known
     */
    public record Sample(
            @Field(1) long wallMillis,
            @Field(2) int workers,
            @Field(3) long eventsPerSecond,
            @Field(4) long movedBytesPerSecond,
            @Field(5) long lag,
            @Field(6) long behindMillis,
            @Field(7) long p50Millis,
            @Field(8) long p99Millis,
            @Field(490) Optional<EndToEnd> endToEnd) {}
}
