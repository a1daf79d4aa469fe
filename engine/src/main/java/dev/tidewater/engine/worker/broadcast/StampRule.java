package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RecordWindow;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.Joins;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Guesses from timestamps when the calls of one range would have been made, had it kept up. That decides what a call sees only if it has
 * no cut: in a gap, in a backfill, after an operator's answer, and below feature level 3. Its {@link SourceTime}s are all in times of day.
 */
final class StampRule {
    private final Stage<?, ?> stage;
    private final int stageNumber;
    private final Joins joins;
    private final JobClock clock;
    private final @Nullable InputProgress progress;
    private final RecordedTables tables;

    /** Its events' timestamps are compared with those of these tables. A later stage adds nothing to an allowance that this one has made. */
    private final List<TableCopy<?, ?>> compared;

    /** The times of the tables that keys have seen, in calls with times of their own and in those without. */
    private final KeyFloors<Long> seen;

    private final KeyFloors<Long> seenInBackfill;
    private long reachedMillis;
    private long suspectUntilMillis = Long.MIN_VALUE;
    private final ClockError early = new ClockError();

    /** The same by prompt records alone. Any other shows only the least that an error is. */
    private final ClockError measuredEarly = new ClockError();

    private final SteadySkew skew;
    private final long inheritedSentAfterMillis;

    StampRule(
            Stage<?, ?> stage,
            int stageNumber,
            RecordedTables tables,
            List<TableCopy<?, ?>> onTheWay,
            Joins joins,
            JobClock clock,
            @Nullable InputProgress progress,
            BroadcastPast past) {
        this.stage = stage;
        this.stageNumber = stageNumber;
        this.joins = joins;
        this.clock = clock;
        this.progress = progress;
        this.tables = tables;
        this.compared = tables.copies().isEmpty() ? onTheWay : tables.copies();
        this.seen = new KeyFloors<>(past.reachedMillis(), Long::max);
        this.seenInBackfill = new KeyFloors<>(past.backfillMillis(), Long::max);
        past.leads().forEach(lead -> seen.raise(lead.slice(), lead.reachedMillis()));
        this.reachedMillis = past.reachedMillis();
        this.early.recall(Math.max(past.earlyMillis(), past.leastEarlyMillis()), clock.nowMillis());
        this.measuredEarly.recall(past.earlyMillis(), clock.nowMillis());
        this.skew = new SteadySkew(past.skewMillis(), clock.nowMillis());
        this.inheritedSentAfterMillis = past.sentAfterMillis();
    }

    /** For a checkpoint at the input's present position. It is empty while there is nothing to record. */
    Optional<BroadcastPast> past() {
        if (!isReady()) {
            return Optional.empty();
        }
        long sentAfterMillis = sentAfterMillis();
        long passedMillis = Math.max(reachedMillis, sentAfterMillis);
        List<BroadcastPast.Lead> leads = seen.leadsBeyond(passedMillis).stream()
                .map(lead -> new BroadcastPast.Lead(lead.slice(), lead.floor()))
                .toList();
        return Optional.of(new BroadcastPast(
                tables.sinceMillis(),
                reachedMillis,
                leads,
                seenInBackfill.highest(),
                sentAfterMillis,
                measuredEarly.millis(),
                tables.advanceTo(passedMillis),
                skew.millis(),
                early.millis()));
    }

    SourceTime sourceOf(Records records, int index) {
        if (stage.isInternal()) {
            // Only events of the latest tables are combined, so a partial aggregate counts as sent when it was
            // published.
            return Envelope.holdsPartial(records, index)
                    ? sourceAt(records.timestamps()[index])
                    : fromEnvelope(Envelope.sourceOf(records, index));
        }
        return allowingForClocks(new SourceTime(
                records.timestamps()[index],
                sentAfterMillis(),
                clock.lowestMillis(),
                joins.stamperOf(records, index, progress)));
    }

    /**
     * The time of a record of the job's input that lies in a gap.
     *
     * @param isPassed whether it is another range's, and lies before the position. What is known of the unread input is then not true of it
     */
    LookupTime timeInGap(Records records, int index, RecordWindow window, boolean isPassed) {
        Stamper usual = records.areStampedByBroker() ? Stamper.BROKER : Stamper.SENDER;
        long sentAfterMillis = isPassed ? inheritedSentAfterMillis : sentAfterMillis();
        ProgressClock shared = joins.clock();
        SourceTime source = allowingForClocks(new SourceTime(
                records.timestamps()[index],
                Math.max(sentAfterMillis, shared.timeOfDayAt(window.afterMillis(), clock)),
                shared.timeOfDayAt(window.byMillis(), clock),
                isPassed ? usual : joins.stamperOf(records, index, progress)));
        return LookupTime.of(source, tables.sinceMillis(), false, false, clock.highestMillis());
    }

    /**
     * Whether a record is stamped outside the gap in which it arrived, so that {@link #timeOf} gives it the end of that or a later time. A gap
     * that reaches back beyond the range's beginning has a backfill instead.
     */
    boolean isStragglerIn(RecordWindow gap, Records records, int index) {
        long fromMillis = beginningOf(gap);
        long untilMillis = joins.clock().timeOfDayAt(gap.byMillis(), clock);
        long stampMillis = records.timestamps()[index];
        if (fromMillis <= tables.sinceMillis()
                || !(SourceTime.isEarly(stampMillis, fromMillis) || SourceTime.isEarly(untilMillis, stampMillis))) {
            return false;
        }
        return timeOf(sourceOf(records, index)).untilMillis() >= untilMillis;
    }

    /** As a time of day. After a restore no tick says it, but the checkpoint does. */
    long beginningOf(RecordWindow gap) {
        return Math.max(inheritedSentAfterMillis, joins.clock().timeOfDayAt(gap.afterMillis(), clock));
    }

    /**
     * Takes note of a record that Kafka did not have yet at a time of day. Returns whether no sender's clock has lately seemed slow. A wide window
     * shows only part of an error, so half of what a sound sender may take is enough for a suspicion.
     */
    boolean areSoundAfter(long stampMillis, long sentAfterMillis) {
        if (sentAfterMillis > stampMillis + SourceTime.SENDING_MILLIS / 2) {
            suspectUntilMillis = clock.nowMillis() + ClockError.MEMORY_MILLIS;
        }
        return early.millis() == 0 && clock.nowMillis() > suspectUntilMillis;
    }

    private SourceTime allowingForClocks(SourceTime source) {
        if (source.isPrompt() || source.stamper() == Stamper.OTHER || source.stampMillis() <= tables.sinceMillis()) {
            return source;
        }
        return early.millis() == 0 ? allowingForSkew(source) : allowingForEarlyStamps(source);
    }

    private SourceTime allowingForSkew(SourceTime source) {
        long sentMillis = Math.min(source.readMillis(), source.stampMillis() + skew.millis());
        if (sentMillis <= Math.max(source.stampMillis(), source.sentAfterMillis())
                || source.isStampedEarly()
                || TableCopy.aheadMillisOf(compared) > 0
                || joins.orderOf(stageNumber).orElse(null) == JoinOrder.STAMPS) {
            return source;
        }
        return new SourceTime(source.stampMillis(), sentMillis, sentMillis, Stamper.OTHER);
    }

    private SourceTime allowingForEarlyStamps(SourceTime source) {
        long stamp = source.stampMillis();
        long arrivedBy = stamp + early.millis() + SourceTime.SENDING_MILLIS;
        if (arrivedBy < source.sentAfterMillis()) {
            return source;
        }
        // A backlog does not show that a timestamp is early, so it counts as early as those before the backlog.
        // The doubt is kept brief, so that the later table counts and nobody is asked.
        long readMillis = hasUnmeasuredError(source) ? source.readMillis() : Math.min(source.readMillis(), arrivedBy);
        long sentAfter = Math.max(stamp + SourceTime.SENDING_MILLIS + 1, readMillis - LookupTime.BRIEF_MILLIS);
        // An outage of Kafka explains a late arrival, but it has mended no clock.
        Stamper stamper = source.stamper() == Stamper.HELD_UP ? Stamper.SENDER : source.stamper();
        return new SourceTime(stamp, Math.max(source.sentAfterMillis(), sentAfter), readMillis, stamper);
    }

    /** Whether a record that was read soon after its arrival is stamped earlier than any prompt one was. */
    private boolean hasUnmeasuredError(SourceTime source) {
        return source.stampMillis() + measuredEarly.millis() + SourceTime.SENDING_MILLIS < source.sentAfterMillis()
                && LookupTime.isBrief(source.sentAfterMillis(), source.readMillis());
    }

    SourceTime fromEnvelope(SourceTime source) {
        return allowingForClocks(joins.involves(stageNumber) ? joins.inTimesOfDay(source) : source);
    }

    /** A watermark does not say when it would have come had the job kept up, so a timer in event time counts as due now. */
    SourceTime sourceOf(Timer timer) {
        return sourceAt(
                timer.domain() == Timer.Domain.PROCESSING_TIME
                        ? Math.max(timer.atMillis(), reachedMillis)
                        : Long.MAX_VALUE);
    }

    private SourceTime sourceAt(long dueMillis) {
        long readMillis = Math.min(dueMillis, clock.lowestMillis());
        return new SourceTime(Math.min(dueMillis, clock.nowMillis()), readMillis, readMillis, Stamper.OTHER);
    }

    LookupTime timeOf(SourceTime source) {
        JoinOrder order = joins.orderOf(stageNumber).orElse(null);
        if (!isReady()
                || (order == JoinOrder.ARRIVAL && !stage.broadcastTables().isEmpty())) {
            return LookupTime.TIMELESS;
        }
        return LookupTime.of(
                        source,
                        tables.sinceMillis(),
                        order == JoinOrder.STAMPS,
                        isRecent(source),
                        clock.highestMillis())
                .asSeenAt(clock.nowMillis());
    }

    /** The same for one key, which must not go back to an older table. */
    LookupTime forKey(LookupTime time, int hash) {
        if (time.isLatest()) {
            return time;
        }
        return time.onClockAheadBy(tables.aheadMillis())
                .notBefore(seenInBackfill.of(hash))
                .after(seen.of(hash));
    }

    /** Has some floors of cuts take over what its keys have seen. */
    void passFloorsTo(TrackFloors floors, Function<Long, Turn> translate) {
        floors.raiseBy(seen, translate);
        floors.raiseBy(seenInBackfill, translate);
    }

    /** Says that a call has taken effect which looked at the tables as of a time. */
    void onSeen(int hash, LookupTime time) {
        long millis = Math.min(time.millis(), tables.latestChangeMillis());
        if (time.kind() == LookupTime.Kind.TIMELESS) {
            seenInBackfill.raise(hash, millis);
        } else {
            seen.raise(hash, millis);
            reachedMillis = Math.max(reachedMillis, millis);
        }
    }

    /** Says that an event has taken effect. */
    void onEvent(SourceTime source, LookupTime time) {
        long millis = Math.min(time.millis(), Math.max(source.readMillis(), clock.nowMillis()));
        reachedMillis = Math.max(reachedMillis, millis);
        if (!stage.isInternal() && isRecent(source)) {
            learnFrom(source);
        }
    }

    /**
     * Says that a call has taken effect which looked at a table or passed its time on. Only that tells a join's events, which it may have
     * held, from the changes of its own table.
     */
    void onTimeUsed(SourceTime source) {
        long readMillis = source.readMillis();
        if (stage.isInternal()
                && readMillis <= clock.highestMillis()
                && LookupTime.isBrief(readMillis, clock.lowestMillis())) {
            learnFrom(source);
        }
    }

    private void learnFrom(SourceTime source) {
        if (source.stamper() == Stamper.OTHER || source.stampMillis() <= tables.sinceMillis()) {
            return;
        }
        if (source.isPrompt()) {
            skew.onPromptEvent(source, tablesDelayMillis(), clock.toleratedLeadMillis());
        }
        // A join needs the times as they were. On any other way, the sending stage has allowed for early timestamps.
        if (source.stamper() == Stamper.SENDER && (!stage.isInternal() || joins.involves(stageNumber))) {
            long delayMillis = source.readMillis() - source.stampMillis();
            if (source.isPrompt()) {
                long errorMillis = source.isStampedEarly() ? delayMillis : 0;
                early.observe(errorMillis, delayMillis, clock.nowMillis());
                measuredEarly.observe(errorMillis, delayMillis, clock.nowMillis());
            } else if (LookupTime.isBrief(source.sentAfterMillis(), source.readMillis())) {
                // A record of a transaction is never prompt. What an allowance has added proves nothing.
                long provenMillis = source.sentAfterMillis() - source.stampMillis();
                boolean isProven = provenMillis > SourceTime.SENDING_MILLIS + 1;
                early.observe(isProven ? provenMillis : 0, delayMillis, clock.nowMillis());
                measuredEarly.observe(0, delayMillis, clock.nowMillis());
            }
        }
    }

    /** The longest {@link LeastDelay} among the tables whose changes this worker has seen arrive. */
    private OptionalLong tablesDelayMillis() {
        long longest = Long.MIN_VALUE;
        for (TableCopy<?, ?> copy : compared) {
            longest = Math.max(longest, copy.leastDelayMillis().orElse(Long.MIN_VALUE));
        }
        return longest == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(longest);
    }

    private boolean isRecent(SourceTime source) {
        long nowMillis = clock.lowestMillis();
        return source.readMillis() >= nowMillis - SourceTime.PROMPT_MILLIS
                && source.readMillis() <= nowMillis + SourceTime.PROMPT_MILLIS;
    }

    long sentAfterMillis() {
        return joins.unreadSinceMillis(progress).orElse(inheritedSentAfterMillis);
    }

    /** The time of day that the range's calls have come to, or else that of its beginning. */
    long reachedMillis() {
        return Math.max(reachedMillis, tables.sinceMillis());
    }

    boolean isReady() {
        return joins.timesLookups() && tables.refresh();
    }
}
