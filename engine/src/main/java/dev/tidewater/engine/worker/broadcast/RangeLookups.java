package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.JoinOrder;
import dev.tidewater.engine.time.BroadcastRows;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.JobClock;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.Joins;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each call of one range its {@link LookupTime}. A range has one if its stage reads a broadcast table, or sends to one that does.
 * Its {@link SourceTime}s are all in times of day.
 */
public final class RangeLookups {
    private final Stage<?, ?> stage;
    private final int stageNumber;
    private final BroadcastCopies copies;
    private final Joins joins;
    private final JobClock clock;
    private final @Nullable InputProgress progress;
    private final RecordedTables tables;

    /** The times of the tables that keys have seen, in calls with times of their own and in those without. */
    private final KeyTimes seen;

    private final KeyTimes seenInBackfill;
    private List<BroadcastPast.Lead> leads;
    private long reachedMillis;
    private final ClockError early = new ClockError();

    /** The same by prompt records alone. Any other shows only the least that an error is. */
    private final ClockError measuredEarly = new ClockError();

    private final SteadySkew skew;
    private final long inheritedSentAfterMillis;

    public RangeLookups(
            Stage<?, ?> stage,
            int stageNumber,
            BroadcastCopies copies,
            Joins joins,
            JobClock clock,
            @Nullable InputProgress progress,
            Optional<BroadcastPast> inherited,
            long createdMillis) {
        BroadcastPast past = inherited.orElse(new BroadcastPast(0, 0, List.of(), 0, 0, 0, List.of(), 0, 0));
        this.stage = stage;
        this.stageNumber = stageNumber;
        this.copies = copies;
        this.joins = joins;
        this.clock = clock;
        this.progress = progress;
        this.tables = new RecordedTables(copies.readBy(stage), clock, inherited, createdMillis);
        this.seen = new KeyTimes(past.reachedMillis());
        this.seenInBackfill = new KeyTimes(past.backfillMillis());
        this.leads = past.leads();
        this.reachedMillis = past.reachedMillis();
        this.early.recall(Math.max(past.earlyMillis(), past.leastEarlyMillis()), clock.nowMillis());
        this.measuredEarly.recall(past.earlyMillis(), clock.nowMillis());
        this.skew = new SteadySkew(past.skewMillis());
        this.inheritedSentAfterMillis = past.sentAfterMillis();
    }

    /** For a checkpoint at the input's present position. It is empty while there is nothing to record. */
    public Optional<BroadcastPast> past() {
        if (!isReady()) {
            return Optional.empty();
        }
        long sentAfterMillis = sentAfterMillis();
        long passedMillis = Math.max(reachedMillis, sentAfterMillis);
        leads = leads.stream()
                .filter(lead -> lead.reachedMillis() > passedMillis)
                .toList();
        return Optional.of(new BroadcastPast(
                tables.sinceMillis(),
                reachedMillis,
                leads,
                seenInBackfill.highestMillis(),
                sentAfterMillis,
                measuredEarly.millis(),
                tables.advanceTo(passedMillis),
                skew.millis(),
                early.millis()));
    }

    /** What a dry call of a record sees. Null if it must stop at a table. */
    public @Nullable BroadcastRows forDryCall(Records records, int index) {
        if (!BroadcastCopies.showsDryCalls(stage)) {
            return null;
        }
        return new BroadcastRows() {
            @Override
            public <K, V> BroadcastTable.Rows<K, V> of(
                    BroadcastTable<K, V> table, Consumer<RuntimeException> onRefusal) {
                return rows(table, timeOf(sourceOf(records, index)).onClockAheadBy(tables.aheadMillis()), onRefusal);
            }
        };
    }

    <K, V> BroadcastTable.Rows<K, V> rows(
            BroadcastTable<K, V> table, LookupTime time, Consumer<RuntimeException> onRefusal) {
        TableCopy<K, V> copy = copies.of(table, stage, onRefusal);
        DecodedRows<K, V> rows = copy.rows(onRefusal);
        return time.isLatest() || !isReady() || time.untilMillis() <= tables.sinceMillis()
                ? rows.latest(onRefusal)
                : rows.asOf(time, tables.of(copy), stage.name(), onRefusal);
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
                || tables.aheadMillis() > 0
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
        long seenMillis = seen.of(hash);
        for (BroadcastPast.Lead lead : leads) {
            seenMillis = lead.slice().contains(hash) ? Math.max(seenMillis, lead.reachedMillis()) : seenMillis;
        }
        return time.onClockAheadBy(tables.aheadMillis())
                .notBefore(seenInBackfill.of(hash))
                .after(seenMillis);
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
            skew.onPromptEvent(source, tables.delayMillis());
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

    private boolean isRecent(SourceTime source) {
        long nowMillis = clock.lowestMillis();
        return source.readMillis() >= nowMillis - SourceTime.PROMPT_MILLIS
                && source.readMillis() <= nowMillis + SourceTime.PROMPT_MILLIS;
    }

    private long sentAfterMillis() {
        return joins.unreadSinceMillis(progress).orElse(inheritedSentAfterMillis);
    }

    private boolean isReady() {
        return joins.timesLookups() && tables.refresh();
    }
}
