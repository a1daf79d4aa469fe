package dev.tidewater.engine.time;

import dev.tidewater.api.EventTime;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Stops a range before a record that would put its watermark in the future, and that the log cannot expose, because its Kafka
 * timestamp is as wrong as its time. Only a clock can tell. Ranges read at different times, so the clock may make one wait, but
 * never decides what the watermark is.
 */
public final class FutureRecords {
    /** What the partition's other ranges have found. */
    public interface Neighbours {
        boolean haveHeld(long offset, long millis);
    }

    private static final long NO_OFFSET = -1;

    /** After a pause both clocks may be behind, until a commit tells the brokers' time. The first may have been under way already. */
    private static final int COMMITS_UNTIL_CERTAIN = 2;

    private final boolean allowed;
    private final long mostAheadMillis;
    private final JobClock clock;
    private final LongSupplier commits;
    private final String remedy;
    private final Neighbours neighbours;

    /** A time that a record has had and the clock has reached. The clock is read only for a later one. */
    private long boundMillis = Long.MIN_VALUE;

    /** What earlier owners found, and the clock may no longer show. */
    private List<FutureRecord> inherited = List.of();

    private long heldOffset = NO_OFFSET;
    private long heldMillis;
    private long heldAtCommit;

    /** If so, the record stays held when its time has come, since those behind it would still be late. */
    private boolean certain;

    /**
     * @param commits how many of the term's commits count
     * @param remedy the command that skips a record of the partition, without the offset
     */
    public FutureRecords(
            EventTime<?> time, JobClock clock, LongSupplier commits, String remedy, Neighbours neighbours) {
        this.neighbours = neighbours;
        this.allowed = time.allowsFutureTimes();
        this.mostAheadMillis = time.recordsAheadAtMost().toMillis();
        this.clock = clock;
        this.commits = commits;
        this.remedy = remedy;
    }

    void inherit(List<FutureRecord> records) {
        inherited = allowed ? List.of() : records;
    }

    /** @param millis the record's time, which is {@link WatermarkRule#NONE} once an operator has skipped it */
    boolean holds(long offset, long millis) {
        if (!wouldHold(offset, millis)) {
            heldOffset = NO_OFFSET;
            return false;
        }
        boolean staysHeld = staysHeld(offset, millis);
        heldAtCommit = offset == heldOffset ? heldAtCommit : commits.getAsLong();
        heldOffset = offset;
        heldMillis = millis;
        certain = staysHeld || commits.getAsLong() - heldAtCommit >= COMMITS_UNTIL_CERTAIN;
        return true;
    }

    /** As {@link #holds}, but the range does not stop. */
    boolean wouldHold(long offset, long millis) {
        return staysHeld(offset, millis) || (!allowed && isAhead(millis));
    }

    boolean awaitsCommit() {
        return heldOffset != NO_OFFSET && !certain && commits.getAsLong() - heldAtCommit < COMMITS_UNTIL_CERTAIN;
    }

    Optional<FutureRecord> certainlyHeld() {
        return certain && heldOffset != NO_OFFSET
                ? Optional.of(new FutureRecord(heldOffset, heldMillis))
                : Optional.empty();
    }

    Optional<Problem> problem(String topic) {
        if (heldOffset == NO_OFFSET) {
            return Optional.empty();
        }
        String text = ("the record at offset %d came from the future (%s), and would make the events behind it late."
                        + " Mend its sender's clock and run '%s %d', or if such times are right, upgrade the job with"
                        + " allowingFutureTimes()")
                .formatted(heldOffset, Instant.ofEpochMilli(heldMillis), remedy, heldOffset);
        return Optional.of(TimeProblem.FUTURE_RECORD.of(topic, text).withRemedy(remedy + " " + heldOffset));
    }

    private boolean staysHeld(long offset, long millis) {
        return (certain && offset == heldOffset && millis == heldMillis)
                || isInherited(offset, millis)
                || (!allowed && neighbours.haveHeld(offset, millis));
    }

    private boolean isInherited(long offset, long millis) {
        return !inherited.isEmpty() && inherited.contains(new FutureRecord(offset, millis));
    }

    private boolean isAhead(long millis) {
        if (millis <= boundMillis) {
            return false;
        }
        long nowMillis = clock.highestMillis();
        boundMillis = Math.min(nowMillis, millis);
        return nowMillis >= EventTime.FIRST_REAL_MILLIS && millis > nowMillis && millis - nowMillis > mostAheadMillis;
    }
}
