package dev.tidewater.engine.time;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import java.time.Duration;
import java.util.Optional;

/** What one range learns about time from all the records of its partition, in order. It may forget: that only delays. */
public interface WatermarkRule {
    /** The watermark of a range that knows nothing yet. */
    long NONE = Long.MIN_VALUE;

    /** Says that the range must not read past a record for now. {@link #problem} has the reason. */
    long HOLD = Long.MAX_VALUE;

    /** Tells how the last owner left the range. */
    default void onStart(Checkpoint checkpoint) {}

    /** Tells how long senders may need to come back after an {@linkplain #onInterruption interruption}. */
    default void awaitSendersFor(Duration reconnectTime) {}

    /** The watermark that this record calls for, or {@link #HOLD}. */
    long after(Records records, int index);

    /**
     * Whether the range must wait before a record, as for {@link #HOLD}, because of what {@link #raise} would do to the records behind it.
     *
     * @param keepsUp whether the range has met the record as it arrived
     */
    default boolean questions(Watermark before, long millis, Records records, int index, boolean keepsUp) {
        return false;
    }

    /** The record before which the range waits until an operator says whether its time is right. */
    default Optional<CallSite> questioned() {
        return Optional.empty();
    }

    /** The watermark after a record, given the one before it and what {@link #after} has just said of it. */
    default Watermark raise(Watermark before, long millis, Records records, int index) {
        return before.raisedTo(millis);
    }

    /** A watermark that holds when a read, begun at this time of day, has found nothing at the end of the partition. */
    default long atEnd(long askedMillis, long answeredNanos) {
        return NONE;
    }

    /** A watermark that holds once the range has read up to an offset, since the job reads nothing from there on. */
    default long atEndOfJob(long readOffset) {
        return NONE;
    }

    /** Empty unless the clock moves the watermark of a partition that is quiet. */
    default Optional<Idleness> idleness() {
        return Optional.empty();
    }

    /** Whether the partition is quiet, and the clock moves its watermark if that lasts. */
    default boolean isGoingIdle() {
        return false;
    }

    /** Says that until now the partition may have been out of its senders' reach, so its quiet so far proves nothing. */
    default void onInterruption(long nanos) {}

    /** The same, if Kafka has failed a request, so that senders may be waiting out their own timeouts. */
    default void onOutage(long nanos) {}

    /** Tells when this owner was given the range, which may be long before its epoch began. */
    default void wasGrantedAt(long nanos) {}

    /** Says that a write to its topic has just waited for another second or so, and others may have waited behind that. */
    default void onSlowWrite(long nanos) {}

    /** Whether its last {@link #HOLD} is likely to end within milliseconds. */
    default boolean holdsBriefly() {
        return false;
    }

    /** Why the watermark does not follow the records. */
    default Optional<Problem> problem(String topic) {
        return Optional.empty();
    }

    /** The record that it holds the range before, once that is certain. This it may not forget, so checkpoints keep it. */
    default Optional<FutureRecord> futureRecord() {
        return Optional.empty();
    }

    /** Whether it needs the brokers' time afresh, which the answer to a commit tells. */
    default boolean awaitsCommit() {
        return false;
    }

    /** Whether the record is for the job, and not only for this rule. */
    default boolean isEvent(Records records, int index) {
        return true;
    }
}
