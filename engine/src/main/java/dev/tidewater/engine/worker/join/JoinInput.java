package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.TableLookup;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.port.CoverageSink;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.ProgressClock;
import dev.tidewater.engine.time.RangeWatermark;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputFetcher;
import dev.tidewater.engine.worker.input.InputQueue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * What one range of a join's stage knows of its two sides.
 *
 * <p>The table's mark that frees an event always lies behind that event in the topic. So that a job which keeps up stores no events,
 * the range looks ahead in its queue: an event needs to be held only if that mark is missing, or a change of its row may lie before it.
 */
public final class JoinInput implements InputProgress, Frontier.Reader {
    /** After so long an event leaves the queue for the state, since the marks behind it, and a savepoint's cut, wait for that. */
    private static final long MAX_QUEUE_NANOS = Duration.ofMillis(200).toNanos();

    /** An ordinary failover of the table's worker takes less. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    /** Rows outlast a stall of the stream that is no longer than this, and its senders' return. */
    private static final long COVERED_STALL_MILLIS =
            SourceTime.LONGEST_DELIVERY.toMillis() - InputOutages.RECONNECT_MILLIS;

    private static final int HASH_BUCKETS = 2048;

    private final InputQueue input;
    private final TableLookup<?, ?> lookup;
    private final ProgressClock clock;
    private final CoverageSink coverage;
    private final SenderProgress stream;
    private final SenderProgress table;
    private final JoinRule rule;
    private final BooleanSupplier mergesSpellings;

    /** The table's progress counts as soon as the changes before its mark have been applied. */
    private final SteppedTime appliedTable = new SteppedTime();

    /** The stream's progress is passed on once the timers of the events that were held before it have fired. */
    private final BehindHeld releasedStream = newDelay();

    /** The offset after the last change that has been read: of all keys, and of those in each bucket of hashes. */
    private long changesEnd;

    private final long[] changesEndByHash = new long[HASH_BUCKETS];
    private LongSupplier firstTimerMillis = () -> Long.MAX_VALUE;

    /** No event that it holds, or has inherited, waits for a later time. */
    private long lastDueMillis;

    /** Where the stream's progress last stood still for long, and when its senders were surely back. */
    private long stalledAtMillis = WatermarkRule.NONE;

    private long recoveredMillis = WatermarkRule.NONE;
    private boolean hadTurn;

    /** When, by both clocks, it was last seen to hold no event that had waited long. */
    private long clearMillis;

    private long clearNanos = Long.MIN_VALUE;

    JoinInput(
            InputQueue input,
            TableLookup<?, ?> lookup,
            ProgressClock clock,
            CoverageSink coverage,
            SenderProgress stream,
            SenderProgress table,
            JoinRule rule,
            BooleanSupplier mergesSpellings) {
        this.mergesSpellings = mergesSpellings;
        this.input = input;
        this.lookup = lookup;
        this.clock = clock;
        this.coverage = coverage;
        this.stream = stream;
        this.table = table;
        this.rule = rule;
        this.lastDueMillis = clock.nowMillis();
    }

    /** @param firstMillis gives a time before which the range has no timer to fire */
    public void watchTimers(LongSupplier firstMillis) {
        firstTimerMillis = firstMillis;
    }

    @Override
    public void onProgress(long offset, List<RangeWatermark> progress) {
        long streamBefore = stream.readMillis();
        stream.onProgress(offset, progress);
        boolean isOnOneClock = streamBefore != WatermarkRule.NONE && !clock.precedesLeap(streamBefore);
        if (isOnOneClock && stream.readMillis() > streamBefore + COVERED_STALL_MILLIS) {
            stalledAtMillis = streamBefore < recoveredMillis ? stalledAtMillis : streamBefore;
            recoveredMillis = stream.readMillis() + InputOutages.RECONNECT_MILLIS;
        }
        long before = table.readMillis();
        table.onProgress(offset, progress);
        if (table.readMillis() > before) {
            appliedTable.add(changesEnd, table.readMillis());
        }
    }

    @Override
    public void onRecord(Records records, int index) {
        // Among spellings a change waits too, since it must not overtake an event.
        boolean mayComeFirst = isChange(records, index) || lookup.joinsSpellingsOfOneKey();
        if (mayComeFirst && records.keyLengths()[index] >= 0) {
            int hash = Keys.hash(records.data(), records.keyStarts()[index], records.keyLengths()[index]);
            if (input.range().slice().contains(hash)) {
                changesEnd = records.offsets()[index] + 1;
                changesEndByHash[hash % HASH_BUCKETS] = changesEnd;
            }
        }
    }

    /** Whether the next record had better stay in the queue, since the mark that it needs is about to be read. */
    public boolean keepsHeadWaiting(long nowNanos, InputFetcher fetcher) {
        InputBatch batch = input.headBatch();
        long readMillis = Envelope.sourceOf(batch.records(), input.headIndex()).readMillis();
        return !isPast(table.readMillis(), readMillis)
                && (lookup.sides().sharesKeyOrder() ? mergesSpellings() : !isChange(batch.records(), input.headIndex()))
                && nowNanos - batch.readNanos() < MAX_QUEUE_NANOS
                && fetcher.readsOnFor(input);
    }

    /** The timers of the stage are due up to this time. */
    public long timerLimitMillis() {
        return Math.max(appliedTable.advanceTo(input.position()), WatermarkRule.NONE + 1) - 1;
    }

    @Override
    public long deliveredMillis() {
        return releasedStream.delay(stream.deliveredMillis());
    }

    /** For any time that the range passes on, and that must not overtake the events which it holds. */
    public BehindHeld newDelay() {
        return new BehindHeld(() -> firstTimerMillis.getAsLong(), () -> lastDueMillis);
    }

    /** Says that the stream's events may first wait for their turns. */
    public void lagBehind(BehindHeld turns) {
        stream.lagBehind(turns);
    }

    /** Whether a record must reach the join as it arrives, and so takes no turn. */
    public boolean takesAtOnce(Records records, int index) {
        return !lookup.sides().sharesKeyOrder() && isChange(records, index);
    }

    /** Whether its state may have events that wait for the table. */
    public boolean holdsEvents() {
        return firstTimerMillis.getAsLong() <= lastDueMillis;
    }

    /**
     * Returns whether a timer waits for newer marks. One that was inherited may be of a clock that was far ahead, which this one then follows.
     *
     * @param firstTimer empty if there is none, or it is being loaded
     */
    public boolean tick(Optional<Timer> firstTimer, long nowNanos) {
        firstTimer.flatMap(JoinTimer::of).ifPresent(timer -> clock.observeStored(timer.setMillis()));
        // A range that is paused or stopped waits for something else.
        boolean isAtWork = hadTurn;
        hadTurn = false;
        if (!isAtWork || !holdsEvents() || timerLimitMillis() >= clearMillis || clearNanos == Long.MIN_VALUE) {
            clearMillis = clock.nowMillis();
            clearNanos = nowNanos;
        }
        return isAtWork
                && firstTimer
                        .filter(timer -> timer.atMillis() <= clock.nowMillis())
                        .isPresent();
    }

    /** Names what its events wait for, once they have done so for long. */
    public Optional<Problem> problem(JobTopology topology, long nowNanos) {
        if (!holdsEvents()
                || clearNanos == Long.MIN_VALUE
                || nowNanos - clearNanos < PATIENCE_NANOS
                || table.readMillis() > clearMillis) {
            return Optional.empty();
        }
        int slowest = table.slowestPartition();
        return Optional.of(TimeProblem.JOIN_WAITING.of(
                input.range(),
                ("its join holds events until the table has caught up with them, and waits for partition %d of stage %s"
                                + " (p%d). See what that partition waits for; the join then goes on by itself")
                        .formatted(
                                topology.ids().indexOf(slowest),
                                topology.inputs().get(topology.stageOf(slowest)).stage(),
                                slowest)));
    }

    /**
     * See {@link SenderProgress#onThisClock}.
     *
     * @param heldUntilMillis the time that its key's held events wait for
     */
    SourceTime onThisClock(SourceTime source, boolean isChange, long heldUntilMillis) {
        clock.observeStored(heldUntilMillis);
        return (isChange ? table : stream).onThisClock(source);
    }

    /** Whether the row of the event at an offset has had every change that Kafka had acknowledged when the event was read. */
    boolean isRowComplete(int hash, long offset, SourceTime event) {
        boolean mayChange = changesEndByHash[hash % HASH_BUCKETS] > offset + 1;
        return isPast(mayChange ? appliedTable.advanceTo(input.position()) : table.readMillis(), event.readMillis());
    }

    /** See {@link Checkpoint#sweptDeletionMillis}. */
    public long sweptDeletionMillis() {
        return rule.deletions().latestMillis();
    }

    /** Whether its records go through {@link MergedSpellings}. */
    boolean mergesSpellings() {
        return mergesSpellings.getAsBoolean();
    }

    JoinRule rule() {
        return rule;
    }

    /** Every event that is still to arrive was sent after this time. */
    long streamMillis() {
        return stream.deliveredMillis();
    }

    /** Takes a progress of the stream back to before an outage, as long as senders may still deliver what they have kept through that. */
    long allowingForOutages(long progressMillis) {
        return progressMillis < recoveredMillis ? Math.min(progressMillis, stalledAtMillis) : progressMillis;
    }

    long nowMillis() {
        return clock.nowMillis();
    }

    void onTurn() {
        hadTurn = true;
    }

    void onHeld(long dueMillis) {
        lastDueMillis = Math.max(lastDueMillis, dueMillis);
        coverage.saw(CoverageMark.JOIN_HELD_AN_EVENT);
    }

    void onEarlierRowUsed() {
        coverage.saw(CoverageMark.JOIN_USED_AN_EARLIER_ROW);
    }

    private static boolean isPast(long progressMillis, long readMillis) {
        return progressMillis > readMillis || readMillis == WatermarkRule.NONE;
    }

    private boolean isChange(Records records, int index) {
        int header = Envelope.headerBytes(records, index);
        return header > 0
                && lookup.isChange(
                        records.data(), records.valueStarts()[index] + header, records.valueLengths()[index] - header);
    }
}
