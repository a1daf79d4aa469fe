package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.engine.protocol.problem.TimeProblem;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.Frontier;
import dev.tidewater.engine.time.TurnMarks;
import dev.tidewater.engine.time.WatermarkRule;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.input.InputQueue;
import dev.tidewater.engine.worker.join.BehindHeld;
import dev.tidewater.engine.worker.join.SenderProgress;
import dev.tidewater.engine.worker.join.WaitingRecords;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * The turns of a range that reads an internal topic, whose senders may each be at another cut.
 *
 * <p>A record goes on at once if it sees nothing new. Any other waits in its key's state until the progress of every sender has passed the
 * time when its turn is due, since a slower sender may still have records with earlier cuts. The watermark waits in the same way at each
 * of its steps, and behind the records that are held. So while the tables are quiet, nothing waits.
 */
final class SentTurns implements TurnSource, TurnOrder, Frontier.Turns {
    /** An ordinary failover of a sender's worker takes less. */
    private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

    private final RangeLookups.Shared shared;
    private final int stage;
    private final InputQueue input;
    private final List<TableCopy<?, ?>> copies;
    private final SenderProgress senders;
    private final TurnSteps steps;
    private final TrackFloors reached;
    private final FirstCut firstCut;

    /** A range that cuts a key group can have no timers, and so holds nothing. The leader replaces it. */
    private final boolean hasWholeKeyGroups;

    private final boolean hasInheritedRecords;
    private LongSupplier firstDueMillis = () -> Long.MAX_VALUE;

    /** No record that it holds, or has inherited, is due later. */
    private long lastDueMillis;

    private long lastStepNanos;
    private boolean isFlushing;

    private boolean hasFirstCut;

    /** The senders' progress when it was last seen to rise or to hold nothing up, and when that was. */
    private long clearMillis;

    private long clearNanos;

    /** Most records have the turn of the one before them. */
    private ByteBuffer lastBytes = ByteBuffer.allocate(0);

    private Turn last = Turn.NONE;

    SentTurns(
            RangeLookups.Shared shared,
            int stage,
            InputQueue input,
            List<TableCopy<?, ?>> copies,
            TurnSteps steps,
            TrackFloors reached,
            FirstCut firstCut,
            boolean hasInheritedRecords) {
        this.firstCut = firstCut;
        this.shared = shared;
        this.stage = stage;
        this.input = input;
        this.copies = copies;
        this.senders = shared.joins().newSenderProgress(input);
        this.steps = steps;
        this.reached = reached;
        this.hasWholeKeyGroups = !KeyGroups.isCutBy(input.range().slice());
        this.hasInheritedRecords = hasInheritedRecords;
        this.hasFirstCut = !reached.highest().cut().tables().isEmpty();
        this.lastDueMillis = shared.order().clock().nowMillis();
        this.lastStepNanos = nanos();
        this.clearNanos = nanos();
    }

    @Override
    public Turn turnOf(int partition, Records records, int index) {
        ByteBuffer sent = Envelope.turnOf(records, index);
        if (sent == null) {
            return Turn.NONE;
        }
        if (!sent.equals(lastBytes)) {
            byte[] bytes = new byte[sent.remaining()];
            sent.get(bytes);
            last = Turn.FORMAT.decode(bytes);
            lastBytes = ByteBuffer.wrap(bytes);
        }
        return last;
    }

    @Override
    public boolean admits(InputBatch batch, long offset) {
        return findFirstCut();
    }

    @Override
    public void onMarks(long offset, TurnMarks marks) {
        senders.onProgress(offset, marks.progress());
        marks.steps().forEach(steps::add);
        lastStepNanos = marks.steps().isEmpty() ? lastStepNanos : nanos();
    }

    @Override
    public long highestWatermark() {
        return takesTurns() ? steps.watermarkBefore(senders.readMillis()) : Long.MAX_VALUE;
    }

    @Override
    public long watermarkLimit() {
        long progressMillis = takesTurns() ? senders.deliveredMillis() : Long.MAX_VALUE;
        return steps.watermarkBefore(Math.min(progressMillis, firstDueMillis.getAsLong()));
    }

    @Override
    public long knownWatermark() {
        return admitsTimer() ? Long.MAX_VALUE : WatermarkRule.NONE;
    }

    @Override
    public long progressMillis(long mark) {
        return Math.min(senders.deliveredMillis(), firstDueMillis.getAsLong());
    }

    @Override
    public boolean mayHoldRecords() {
        return hasInheritedRecords;
    }

    @Override
    public void watchTimers(LongSupplier firstMillis) {
        firstDueMillis = firstMillis;
    }

    @Override
    public long dueLimitMillis() {
        return isFlushing || !takesTurns()
                ? Long.MAX_VALUE - 1
                : Math.max(senders.deliveredMillis(), WatermarkRule.NONE + 1) - 1;
    }

    @Override
    public long aheadLimitMillis() {
        return Math.min(dueLimitMillis(), steps.lastDueLike(firstDueMillis.getAsLong()));
    }

    @Override
    public boolean capsWatermark() {
        return true;
    }

    /** Whether the stage's tables have reached the cuts of all steps. */
    boolean admitsTimer() {
        boolean have = true;
        for (int i = 0; i < copies.size() && !steps.last().cut().tables().isEmpty(); i++) {
            have &= copies.get(i).covers(steps.last().latestCut(), lastStepNanos);
        }
        return have;
    }

    /** Whether all keys have come as far as a call's turn. They need not have if the range was merged from one that was ahead. */
    boolean haveAllReached(Turn turn) {
        return !reached.hasLeads()
                || !turn.seesMoreThan(reached.ofAll())
                || turn.dueMillis() <= Math.min(dueLimitMillis(), firstDueMillis.getAsLong());
    }

    @Override
    public boolean holdsRecords() {
        return firstDueMillis.getAsLong() != Long.MAX_VALUE;
    }

    /** See {@link RangeTurns#hasPassed}. While the tables are quiet, that needs no word from the senders. */
    boolean hasPassed(Turn turn) {
        return firstDueMillis.getAsLong() > turn.dueMillis()
                && (dueLimitMillis() >= turn.dueMillis() || (!holdsRecords() && !turn.seesMoreThan(reached.ofAll())));
    }

    /**
     * Until when a record must wait, if it must.
     *
     * @param own empty if its sender gives no turns. It then only keeps behind its key's records
     */
    Optional<Long> waitOf(int hash, Optional<Turn> own, WaitingRecords waiting) {
        if (own.isEmpty()) {
            return holdsRecords() ? waiting.lastDueMillis() : Optional.empty();
        }
        Optional<Long> barrier = holdsRecords() ? waiting.barrierMillis() : Optional.empty();
        long dueMillis = Math.max(own.get().dueMillis(), barrier.orElse(0L));
        boolean isEarly = dueMillis > dueLimitMillis() && own.get().seesMoreThan(reached.of(hash, Track.ANY));
        return isEarly || firstDueMillis.getAsLong() <= dueMillis ? Optional.of(dueMillis) : Optional.empty();
    }

    void onHeld(long dueMillis) {
        lastDueMillis = Math.max(lastDueMillis, dueMillis);
        shared.order().clock().observeStored(dueMillis);
        shared.joins().wantProgress();
    }

    /** For any time that the range passes on, and that must not overtake the records which it holds. */
    BehindHeld newDelay() {
        return new BehindHeld(() -> firstDueMillis.getAsLong(), () -> lastDueMillis);
    }

    @Override
    public boolean flush() {
        if (holdsRecords() && !isFlushing) {
            isFlushing = true;
            shared.order().wake().run();
        }
        return !holdsRecords();
    }

    /** Asks the senders for marks while anything waits for them. */
    void tick() {
        var _ = findFirstCut();
        isFlushing &= holdsRecords();
        long progressMillis = senders.readMillis();
        if (holdsRecords()) {
            // One that was inherited may be of a clock that was far ahead.
            shared.order().clock().observeStored(firstDueMillis.getAsLong());
        }
        if (takesTurns() && (holdsRecords() || steps.watermarkBefore(progressMillis) != Long.MAX_VALUE)) {
            shared.joins().wantProgress();
        }
        if (progressMillis != clearMillis || !holdsRecords() || firstDueMillis.getAsLong() < progressMillis) {
            clearMillis = progressMillis;
            clearNanos = nanos();
        }
    }

    /** Names the sender that its records wait for, once that has stood still for long. */
    Optional<Problem> problem(JobTopology topology) {
        if (!holdsRecords() || nanos() - clearNanos < PATIENCE_NANOS) {
            return Optional.empty();
        }
        int slowest = senders.slowestPartition();
        return Optional.of(TimeProblem.LOOKUP_WAITING.of(
                input.range(),
                ("a broadcast table has changed, so it holds records until every sender has come as far, and waits for partition"
                                + " %d of stage %s (p%d). See what that partition waits for; the records then go on by themselves")
                        .formatted(
                                topology.ids().indexOf(slowest),
                                topology.inputs().get(topology.stageOf(slowest)).stage(),
                                slowest)));
    }

    boolean takesTurns() {
        return hasWholeKeyGroups && shared.joins().takesTurns(stage);
    }

    /** Returns whether the range has a cut to compare its records' with. */
    private boolean findFirstCut() {
        if (!hasFirstCut && shared.givesTurns()) {
            firstCut.find().ifPresent(cut -> {
                hasFirstCut = true;
                reached.raiseAll(new Turn(Turn.NONE.dueMillis(), cut));
            });
        }
        return hasFirstCut || !shared.givesTurns();
    }

    private long nanos() {
        return shared.nanos().getAsLong();
    }
}
