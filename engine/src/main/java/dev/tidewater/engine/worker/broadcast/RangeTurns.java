package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.PackedSteps;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.Arrivals;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.SenderProgress;
import dev.tidewater.engine.worker.join.WaitingRecords;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Turn}s of one range's calls, and what later stages are told of them. An event has the turn of its record. A timer in event
 * time has that of the step at which the watermark passed it, and a timer in processing time one that its range has reached.
 */
public final class RangeTurns {
    /** Each commit of the range has them. So unless it can pack them, it keeps fewer than its memory does. */
    private static final int MAX_UNPACKED_STEPS = 256;

    private final RangeLookups.Shared shared;
    private final boolean hasEventTime;
    private final TurnSteps steps = new TurnSteps();

    /** The turns of the calls that have taken effect. A range that reads one of the job's inputs needs only those that it has passed on, or that timers must follow. */
    private final TrackFloors reached;

    private final PolledTurns polled;
    private final TurnSource source;

    /** The same, if the range reads an internal topic. */
    private final @Nullable SentTurns sent;

    /** For each stage that it sends to, the watermark below which every partition has been given its steps. */
    private final Map<Integer, Long> delivered = new TreeMap<>();

    private final LongUnaryOperator behindJoin;
    private long shownWatermark;

    /** No timer up to this was left when the last call was made. What is emitted for an earlier time is late, and needs no step. */
    private long passedWatermark = WatermarkRule.NONE;

    /** By hash, the watermark at which a call with no cut, as in a backfill, has set a timer that was due at once. That has no cut either. */
    private final Map<Integer, Long> dueWithNoCut = new HashMap<>();

    private long progressMillis = WatermarkRule.NONE;
    private long markOfProgress = WatermarkRule.NONE;
    private Turn lastEncoded = Turn.NONE;
    private byte[] lastBytes = Turn.FORMAT.encode(Turn.NONE);

    /** @param progress that for joins, which must not overtake the records that wait for their turns */
    RangeTurns(
            RangeLookups.Shared shared,
            int stage,
            Checkpoint start,
            @Nullable InputProgress progress,
            TrackFloors reached,
            PolledTurns polled,
            Function<TurnSteps, TurnSource> newSource) {
        Optional<BroadcastPast.Turns> stored = start.broadcastPast().flatMap(BroadcastPast::turns);
        this.shared = shared;
        this.hasEventTime = shared.joins().hasEventTime(stage);
        this.reached = reached;
        this.polled = polled;
        this.shownWatermark = start.watermark();
        stored.ifPresent(turns -> turns.steps().forEach(steps::add));
        shared.order()
                .clock()
                .observeStored(reached.highest().raisedTo(steps.last()).dueMillis());
        shared.joins().receiversOfTurns(stage).forEach(next -> delivered.put(next, WatermarkRule.NONE));
        this.source = newSource.apply(steps);
        this.sent = source instanceof SentTurns turns ? turns : null;
        this.behindJoin = progress instanceof JoinInput join ? join.newDelay()::delay : millis -> millis;
        if (sent != null && progress instanceof JoinInput join) {
            join.lagBehind(sent.newDelay());
        } else if (sent != null && progress instanceof SenderProgress senders) {
            senders.lagBehind(sent.newDelay());
        }
    }

    /** Whether a call may be made for a record, and for those before it in its batch. If not, it sets about finding their turns. */
    public boolean admits(InputBatch batch, int index) {
        return source.admits(batch, batch.records().offsets()[index]) && source.isWithinLimit(batch, index);
    }

    /** Whether the turns are known of the records that have raised a watermark, in whichever of the range's sources. */
    public boolean admits(Watermark watermark) {
        long limit = sent == null ? source.watermarkLimit() : Long.MAX_VALUE;
        return limit == Long.MAX_VALUE || !watermark.hasReached(Math.max(limit, shownWatermark) + 1);
    }

    /** Finds the turns of what its sources have passed over, since no commit goes beyond one that is unknown. */
    public void catchUp() {
        if (sent == null) {
            var _ = source.watermarkLimit();
        }
    }

    public PolledTurns polled() {
        return polled;
    }

    /** Reaches the polls whose turns have come. The arguments are those of {@link #nextProgress}, and are asked for only if one waits. */
    public void advancePolls(BooleanSupplier hasFiredAll, LongSupplier mark) {
        polled.advance(() -> sent == null || sent.takesTurns()
                ? nextProgress(hasFiredAll.getAsBoolean(), mark.getAsLong())
                : Long.MAX_VALUE);
    }

    public boolean admitsTimer() {
        return sent == null || sent.admitsTimer();
    }

    /** How much of its input's watermark the range may act on. That never falls. */
    public long cap(long watermark) {
        if (watermark > shownWatermark) {
            shownWatermark = Math.max(shownWatermark, Math.min(watermark, source.watermarkLimit()));
        }
        return Math.min(watermark, shownWatermark);
    }

    /** The same for events and checkpoints. Those of a range that reads one of the job's inputs have their partition's in full. */
    public Watermark capAsRead(Watermark watermark) {
        long capped = sent == null ? Long.MAX_VALUE : cap(watermark.millis());
        return capped < watermark.atMost() ? Watermark.of(capped) : watermark;
    }

    /** Timers in event time up to this may be started ahead. */
    public long knownWatermark() {
        return source.knownWatermark();
    }

    public Frontier.Turns forFrontier() {
        return sent == null ? Frontier.Turns.NONE : sent;
    }

    /** Empty unless the range reads an internal topic. */
    public Optional<TurnOrder> order() {
        return Optional.ofNullable(sent);
    }

    /** Empty unless the range reads one of the job's inputs. */
    public Optional<Arrivals> arrivals() {
        return source instanceof InputTurns input ? Optional.of(input) : Optional.empty();
    }

    public boolean holdsRecords() {
        return sent != null && sent.holdsRecords();
    }

    /** For any time that the range passes on, and that must not overtake the records which wait for their turns. */
    public LongUnaryOperator newDelay() {
        return sent == null ? millis -> millis : sent.newDelay()::delay;
    }

    /** No call that it has made or begun has a later turn. */
    public Turn highest() {
        return reached.toStore(false).highest().raisedTo(steps.last()).raisedTo(polled.lastTurn());
    }

    /** Whether it holds no record up to a turn, and none will have to wait for a slower sender. */
    public boolean hasPassed(Turn turn) {
        return sent == null || sent.hasPassed(turn);
    }

    public Optional<Problem> problem(JobTopology topology) {
        return sent == null ? Optional.empty() : sent.problem(topology);
    }

    /** @param firedThrough no timer up to this is left */
    public void tick(long firedThrough) {
        dueWithNoCut.values().removeIf(watermark -> watermark <= firedThrough);
        steps.forget(delivered.values().stream().reduce(firedThrough, Math::min));
        if (sent != null) {
            sent.tick();
        }
    }

    /**
     * For a mark: the range will send no new cut whose turn is due before this.
     *
     * @param hasFiredAll whether its mark is as high as its watermark. If not, the progress must wait for that, unless a limit is what keeps it lower
     * @return {@link WatermarkRule#NONE} while a timer that was set in the past keeps the mark below the one that the progress belongs to
     */
    public long nextProgress(boolean hasFiredAll, long mark) {
        if (hasFiredAll || source.isLimited()) {
            progressMillis = Math.max(progressMillis, source.progressMillis(mark));
            markOfProgress = mark;
        }
        return mark < markOfProgress ? WatermarkRule.NONE : behindJoin.applyAsLong(progressMillis);
    }

    /** Those that must go with a mark to a later stage. */
    public List<TurnStep> stepsFor(int stage, long mark) {
        steps.onTold(mark);
        return steps.between(delivered.getOrDefault(stage, WatermarkRule.NONE), mark);
    }

    /** Says that all partitions of a stage have been sent the steps for a mark. */
    public void onDelivered(int stage, long mark) {
        delivered.merge(stage, mark, Math::max);
    }

    /** As the range was given it, or has found it. */
    Turn ofRecord(int partition, Records records, int index) {
        return source.turnOf(partition, records, index);
    }

    /** A later stage would otherwise let it pass the key's earlier records. */
    Turn notBeforeItsKey(int hash, Track track, Turn own) {
        return own.dueAt(Math.max(own.dueMillis(), reached.of(hash, track).dueMillis()));
    }

    /** A timer sees no less than the call that set it. Its own step may be earlier, or forgotten, if that call's event was late. */
    Turn ofTimer(int hash, Timer timer) {
        long atMillis = SkippedTimer.originalOf(timer).atMillis();
        Turn floor = reached.of(hash, Track.ANY);
        if (timer.domain() == Timer.Domain.PROCESSING_TIME) {
            return polled.ofTimer(floor);
        }
        if (!dueWithNoCut.isEmpty() && atMillis <= dueWithNoCut.getOrDefault(hash, WatermarkRule.NONE)) {
            return new Turn(floor.dueMillis(), TableCut.NONE);
        }
        Turn step = stepOf(atMillis);
        Turn turn = floor.raisedTo(step).onlyTablesOf(step.cut());
        return shared.joins().has(Feature.TIMERS_BY_STAMPS) ? turn.withoutDoubt() : turn;
    }

    /** The cut that the whole range has come to when a timer fires. */
    TableCut cutInOrderOf(Timer timer) {
        return timer.domain() == Timer.Domain.PROCESSING_TIME
                ? polled.lastTurn().cut()
                : stepOf(SkippedTimer.originalOf(timer).atMillis()).cut();
    }

    /** The same for a record that has had its turn. One whose key was merged from a range that was ahead says nothing of the others. */
    TableCut cutInOrderOf(Turn turn) {
        return sent == null || sent.haveAllReached(turn) ? turn.cut() : TableCut.NONE;
    }

    private Turn stepOf(long millis) {
        return steps.turnFor(millis).or(steps::first).orElse(Turn.NONE);
    }

    /** See {@link SentTurns#waitOf}. */
    Optional<Long> waitOf(int hash, Optional<Turn> own, WaitingRecords waiting) {
        return sent == null ? Optional.empty() : sent.waitOf(hash, own, waiting);
    }

    /** Says that a call has put its record into the state. If that is due later than its sender said, no step protects it yet. */
    void onHeld(Turn own, long dueMillis, Watermark watermark) {
        if (sent != null) {
            sent.onHeld(dueMillis);
        }
        if (hasEventTime && dueMillis > own.dueMillis()) {
            steps.awaitAbove(watermark.millis(), own.dueAt(dueMillis));
        }
    }

    /**
     * Says that a call has taken effect. A later stage may hold what it has sent, and its watermark must then wait too.
     *
     * @param met the watermark that its event met in its own partition
     * @param firstSentMillis the earliest time of what it has passed its turn on with, or the end of time
     */
    void onTaken(
            int hash,
            Track track,
            Turn turn,
            Watermark watermark,
            Watermark met,
            long firstSentMillis,
            CallTimes times) {
        boolean hasSent = firstSentMillis != Long.MAX_VALUE;
        if (hasSent && turn.seesMoreThan(reached.highest())) {
            shared.joins().wantProgress();
        }
        long timerMillis = times.firstTimerMillis();
        boolean setsTimer = timerMillis != Long.MAX_VALUE;
        if (setsTimer
                && timerMillis <= watermark.atMost()
                && turn.cut().tables().isEmpty()) {
            dueWithNoCut.merge(hash, watermark.atMost(), Math::max);
        }
        if (sent != null && sent.haveAllReached(turn)) {
            reached.raiseAll(turn);
        } else if (sent != null
                || hasSent
                || polled.areInUse()
                || (setsTimer
                        && isAheadOfStep(turn, timerMillis <= watermark.atMost() ? timerMillis : times.ownMillis()))) {
            reached.raise(hash, track, turn);
        }
        passedWatermark = Math.max(passedWatermark, watermark.atLeast());
        if (hasSent && hasEventTime && turn.dueMillis() != Turn.NONE.dueMillis()) {
            keepOnTime(firstSentMillis, sent == null ? turn : reached.highest().raisedTo(turn), met);
        }
    }

    /**
     * Has the watermark wait for a record that was sent, but no sooner than it would in calm. In a backlog, the range's watermark can be far
     * behind that of the record's partition, and a record that is late there must not hold up the timers that came before it.
     */
    private void keepOnTime(long millis, Turn turn, Watermark met) {
        long watermark = Math.max(passedWatermark, Math.max(millis, Long.MIN_VALUE + 1) - 1);
        // The exact one may cost a call of the job's function.
        if (!steps.awaitsAbove(Math.max(watermark, met.atLeast()), turn)) {
            steps.awaitAbove(Math.max(watermark, met.millis()), turn);
        }
    }

    /** It is for the time of an event that was late in its own partition. */
    private boolean isAheadOfStep(Turn turn, long millis) {
        return turn.seesMoreThan(steps.turnFor(millis).orElse(Turn.NONE));
    }

    /** For an envelope. */
    byte[] encode(Turn turn) {
        if (!turn.equals(lastEncoded)) {
            lastEncoded = turn;
            lastBytes = Turn.FORMAT.encode(turn);
        }
        return lastBytes;
    }

    TurnFloors reachedInDetail() {
        return reached.toStore(true);
    }

    BroadcastPast.Turns toStore() {
        if (sent != null && sent.holdsImportedRecords()) {
            return BroadcastPast.Turns.ONLY_RECORDS;
        }
        return new BroadcastPast.Turns(
                reached.toStore(false),
                shared.joins().has(Feature.PACKED_STEPS)
                        ? PackedSteps.of(steps.atMost(TurnSteps.MAX_STEPS))
                        : steps.atMost(MAX_UNPACKED_STEPS),
                holdsRecords(),
                source instanceof InputTurns input ? input.aheadMillis() : 0);
    }
}
