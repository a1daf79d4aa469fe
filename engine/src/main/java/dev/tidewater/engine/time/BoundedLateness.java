package dev.tidewater.engine.time;

import dev.tidewater.api.EventTime;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.FutureRecord;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The watermark of a topic that others write. Other ranges' records count too, so it does not depend on the cuts. */
public final class BoundedLateness implements WatermarkRule {
    /** Gives a record's event time, or {@link #NONE}. */
    public interface Timestamps {
        /** Says that a record's time cannot be read until the job knows its schema. */
        long NOT_YET = NONE + 1;

        long of(Records records, int index);

        /** Why the last record's time could not be read yet. */
        default Optional<Problem> problem() {
            return Optional.empty();
        }

        /** Whether the last record's time is likely to be readable within milliseconds. */
        default boolean waitsBriefly() {
            return false;
        }

        /** Whether a record gives no time, by the leader's decision or an operator's. */
        default boolean isWithheld(Records records, int index) {
            return false;
        }

        /** Whether a record's time must not be read just now, but will be. */
        default boolean isPaused(Records records, int index) {
            return false;
        }
    }

    /** An idle partition's watermark moves in steps, since each may cost a commit. */
    private static final long IDLE_STEP_MILLIS = 100;

    /** A watermark that was this near the time of day when its range moved shows that no outage came just before. */
    private static final long FRESH_MILLIS = 3_000;

    /** After a move or a gap between answers, which is no sign that a broker keeps senders waiting. librdkafka pauses for up to 12 s. */
    private static final long SHORT_WAIT_NANOS = Duration.ofSeconds(20).toNanos();

    /** So many in a row are more likely the job's usual input than a slip of one clock. */
    private static final int MANY_DOUBTFUL = 10;

    private static final long NO_LIMIT = 0;

    private final class Candidate implements Watermark.Candidate {
        private final Records records;
        private final int index;

        Candidate(Records records, int index) {
            this.records = records;
            this.index = index;
        }

        @Override
        public boolean isAccepted() {
            return acceptedTimestamps.of(records, index) != NONE;
        }

        @Override
        public void onUsed() {
            used.add(records.offsets()[index]);
        }
    }

    private final EventTime<?> time;
    private final long latenessMillis;
    private final Timestamps timestamps;
    private final Timestamps acceptedTimestamps;
    private final boolean hasDeadLetters;
    private final FutureRecords future;
    private final @Nullable TimeLeaps leaps;
    private final UsedTimes used;
    private final long maxStepMillis;

    /** What a leap is measured from. It goes by the records alone, so without what idleness has added since the start. */
    private long watermark = NONE;

    private long inheritedWatermark = NONE;
    private long reconnectNanos;
    private long grantedNanos = Long.MAX_VALUE;
    private boolean quiet;
    private long quietSinceNanos;
    private boolean interrupted;
    private long interruptedNanos;

    /** How long the partition has been quiet and in reach since senders were first awaited, as of the last empty read. */
    private long awaitedNanos;

    private long lastEmptyNanos;
    private long doubtfulInARow;

    /** Null unless the job is to end. */
    private @Nullable InputEnd end;

    /** Of the record that {@link #after} was last given. */
    private boolean isPassedOver;

    /**
     * @param acceptedTimestamps gives none for a record that the function is sure to reject
     * @param hasDeadLetters if not, a bad record blocks its range, and only a leap is worth the cost of asking the function
     * @param leaps null if the stage believes every leap
     */
    public BoundedLateness(
            EventTime<?> time,
            Timestamps timestamps,
            Timestamps acceptedTimestamps,
            boolean hasDeadLetters,
            FutureRecords future,
            @Nullable TimeLeaps leaps,
            UsedTimes used) {
        this.used = used;
        this.maxStepMillis = time.maxStep() == null ? NO_LIMIT : time.maxStep().toMillis();
        this.hasDeadLetters = hasDeadLetters;
        this.time = time;
        this.latenessMillis = time.lateness().toMillis();
        this.timestamps = timestamps;
        this.acceptedTimestamps = acceptedTimestamps;
        this.future = future;
        this.leaps = leaps;
    }

    /** Such a partition never goes idle, since the time of day would close windows that reach past the end. */
    public BoundedLateness endingAt(Optional<InputEnd> ofJob) {
        end = ofJob.orElse(null);
        return this;
    }

    @Override
    public void onStart(Checkpoint checkpoint) {
        watermark = checkpoint.watermark();
        inheritedWatermark = ProposedWatermark.orNone(watermark);
        future.inherit(checkpoint.source().futureRecords());
    }

    @Override
    public void awaitSendersFor(Duration reconnectTime) {
        reconnectNanos = reconnectTime.toNanos();
    }

    @Override
    public Optional<FutureRecord> futureRecord() {
        return future.certainlyHeld();
    }

    @Override
    public boolean awaitsCommit() {
        return future.awaitsCommit();
    }

    @Override
    public long after(Records records, int index) {
        quiet = false;
        awaitedNanos = 0;
        if (timestamps.isPaused(records, index)) {
            return HOLD;
        }
        boolean isWithheld = timestamps.isWithheld(records, index);
        long millis = isWithheld ? NONE : timestamps.of(records, index);
        if (millis == Timestamps.NOT_YET) {
            return HOLD;
        }
        // A record that cannot be read moves no watermark, but Kafka's timestamp may still show that it is after the
        // end.
        isPassedOver = end != null
                && end.drops(time.timestamp() == null && !isWithheld ? records.timestamps()[index] : millis);
        if (time.isDoubtful(millis, records.timestamps()[index])) {
            doubtfulInARow++;
            return NONE;
        }
        if (hasDeadLetters ? future.wouldHold(records.offsets()[index], millis) : isLeap(millis)) {
            millis = acceptedTimestamps.of(records, index);
        }
        if (future.holds(records.offsets()[index], millis)) {
            return HOLD;
        }
        doubtfulInARow = millis == NONE ? doubtfulInARow : 0;
        long calledFor = MixedRecords.isMarked(records, index) ? NONE : behind(millis);
        return end == null ? calledFor : end.cap(calledFor);
    }

    @Override
    public boolean isEvent(Records records, int index) {
        return !isPassedOver;
    }

    @Override
    public long atEndOfJob(long readOffset) {
        return end == null ? NONE : end.watermarkAt(readOffset);
    }

    @Override
    public boolean questions(Watermark before, long millis, Records records, int index, boolean keepsUp) {
        return leaps != null && leaps.holds(before, millis, records, index, keepsUp);
    }

    @Override
    public Optional<CallSite> questioned() {
        return leaps == null ? Optional.empty() : leaps.questioned();
    }

    @Override
    public Watermark raise(Watermark before, long millis, Records records, int index) {
        // A step counts from the exact watermark, which is worked out only if the step may be too long.
        long next =
                maxStepMillis != NO_LIMIT && ProposedWatermark.isBeyondAStep(before.atLeast(), millis, maxStepMillis)
                        ? ProposedWatermark.afterStep(before.millis(), millis, maxStepMillis)
                        : millis;
        watermark = Math.max(watermark, next);
        if (next <= before.atLeast()) {
            return before;
        }
        if (hasDeadLetters) {
            return before.raisedIfAccepted(next, new Candidate(records, index));
        }
        used.add(records.offsets()[index]);
        return before.raisedTo(next);
    }

    @Override
    public long atEnd(long askedMillis, long answeredNanos) {
        if (end != null) {
            return NONE;
        }
        if (inheritedWatermark != NONE && askedMillis >= EventTime.FIRST_REAL_MILLIS) {
            // A new owner has not seen what became of the last, which an outage of Kafka may have ended.
            if (inheritedWatermark < behind(askedMillis - FRESH_MILLIS)) {
                long sinceNanos = Math.min(grantedNanos, answeredNanos);
                onOutage(interrupted ? Math.max(interruptedNanos, sinceNanos) : sinceNanos);
                onInterruption(answeredNanos);
            }
            inheritedWatermark = NONE;
        }
        Duration timeout = time.idleTimeout();
        interrupted &= answeredNanos - interruptedNanos < reconnectNanos;
        awaitedNanos = interrupted ? awaitedNanos + (quiet ? answeredNanos - lastEmptyNanos : 0) : 0;
        lastEmptyNanos = answeredNanos;
        quietSinceNanos = quiet ? quietSinceNanos : answeredNanos;
        quiet = true;
        return timeout == null || interrupted || answeredNanos - quietSinceNanos < TimeUnit.NANOSECONDS.convert(timeout)
                ? NONE
                : behind(askedMillis - Math.floorMod(askedMillis, IDLE_STEP_MILLIS));
    }

    @Override
    public void wasGrantedAt(long nanos) {
        grantedNanos = nanos;
    }

    @Override
    public Optional<Idleness> idleness() {
        return Optional.ofNullable(end == null ? time.idleTimeout() : null)
                .map(timeout -> new Idleness(TimeUnit.MILLISECONDS.convert(timeout), latenessMillis));
    }

    @Override
    public boolean isGoingIdle() {
        return quiet && time.idleTimeout() != null;
    }

    @Override
    public void onInterruption(long nanos) {
        long sinceNanos = nanos - Math.max(0, reconnectNanos - SHORT_WAIT_NANOS);
        onOutage(interrupted ? Math.max(interruptedNanos, sinceNanos) : sinceNanos);
    }

    @Override
    public void onOutage(long nanos) {
        quiet = false;
        interrupted = true;
        interruptedNanos = nanos;
    }

    /** If the whole wait began again, a long timeout would never end on a cluster where some follower falters now and then. */
    @Override
    public void onSlowWrite(long nanos) {
        Duration timeout = time.idleTimeout();
        if (timeout != null) {
            long quietNanos = Math.min(nanos - quietSinceNanos, TimeUnit.NANOSECONDS.convert(timeout));
            // Several samples can see the same slow write, and it costs the wait for reconnections once.
            long costNanos = interrupted ? Math.min(nanos - interruptedNanos, reconnectNanos) : reconnectNanos;
            quietSinceNanos = nanos - Math.max(0, quietNanos - costNanos);
        }
        interrupted = true;
        interruptedNanos = nanos;
    }

    @Override
    public boolean holdsBriefly() {
        return timestamps.waitsBriefly()
                || (leaps != null && leaps.isLooking() && timestamps.problem().isEmpty());
    }

    @Override
    public Optional<Problem> problem(String topic) {
        Optional<Problem> held = timestamps
                .problem()
                .or(() -> future.problem(topic))
                .or(() -> leaps == null ? Optional.empty() : leaps.problem(topic))
                .or(() -> prolongedWait(topic));
        if (held.isPresent() || doubtfulInARow < MANY_DOUBTFUL) {
            return held;
        }
        return Optional.of(TimeProblem.EVENT_TIMES_AHEAD.of(
                topic,
                "event time waits, since the latest events are all more than a minute ahead of their Kafka"
                        + " records' timestamps. Mend the senders' clocks, or if such times are right, upgrade the job with"
                        + " allowingFutureTimes()"));
    }

    /** The wait after one outage is no problem, since it ends by itself. */
    private Optional<Problem> prolongedWait(String topic) {
        return time.idleTimeout() == null || awaitedNanos <= reconnectNanos
                ? Optional.empty()
                : Optional.of(TimeProblem.IDLENESS_UNCONFIRMED.of(
                        topic,
                        ("its input seems idle, but event time waits until Kafka has been well for %d s, in which senders"
                                        + " can come back. It keeps failing or stalling sooner, so check the brokers")
                                .formatted(TimeUnit.NANOSECONDS.toSeconds(reconnectNanos))));
    }

    private boolean isLeap(long millis) {
        long next = behind(millis);
        return next > watermark
                && !time.allowsFutureTimes()
                && (watermark == NONE || next - TimeLeaps.LEAP_MILLIS > watermark);
    }

    private long behind(long millis) {
        return millis <= NONE + latenessMillis ? NONE : millis - latenessMillis - 1;
    }
}
