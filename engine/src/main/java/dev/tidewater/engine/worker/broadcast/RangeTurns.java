package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SkippedTimer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.input.InputBatch;
import dev.tidewater.engine.worker.join.Joins;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@link Turn}s of one range's calls. An event has that of its record. A timer in event time has that of the step at which the watermark
 * passed it, and a timer in processing time has no cut.
 */
public final class RangeTurns {
    /** Each commit of the range has them, so it keeps fewer than its memory does. */
    private static final int MAX_STORED_STEPS = 256;

    /** Makes the range's source of turns. */
    interface Maker {
        TurnSource make(TurnSteps steps, Turn reached);
    }

    private final Joins joins;
    private final TurnSteps steps = new TurnSteps();

    /** The turns of the calls that have taken effect. */
    private final KeyFloors<Turn> reached;

    private final TurnSource source;
    private long shownWatermark;
    private Turn lastEncoded = Turn.NONE;
    private byte[] lastBytes = Turn.FORMAT.encode(Turn.NONE);

    RangeTurns(Joins joins, Checkpoint start, Maker maker) {
        Optional<BroadcastPast.Turns> stored = start.broadcastPast().flatMap(BroadcastPast::turns);
        this.joins = joins;
        this.reached =
                KeyFloors.of(stored.map(BroadcastPast.Turns::reached).orElse(new TurnFloors(Turn.NONE, List.of())));
        this.shownWatermark = start.watermark();
        stored.ifPresent(turns -> turns.steps().forEach(steps::add));
        joins.clock().observeStored(reached.highest().raisedTo(steps.last()).dueMillis());
        this.source = maker.make(steps, reached.highest());
    }

    /** Whether the job's feature level allows for them. */
    public boolean areGiven() {
        return joins.has(Feature.LOOKUP_CUTS);
    }

    /** Whether a call may be made for a record, and for those before it in its batch. If not, it sets about finding their turns. */
    public boolean admits(InputBatch batch, int index) {
        return source.admits(batch, batch.records().offsets()[index]);
    }

    /** Whether the range may act on a watermark in full. */
    public boolean admits(Watermark watermark) {
        long limit = source.watermarkLimit();
        return limit == Long.MAX_VALUE || !watermark.hasReached(Math.max(limit, shownWatermark) + 1);
    }

    /** How much of its input's watermark the range may act on. That never falls. */
    public long cap(long watermark) {
        shownWatermark = Math.max(shownWatermark, Math.min(watermark, source.watermarkLimit()));
        return Math.min(watermark, shownWatermark);
    }

    /** Timers in event time up to this may be started ahead. */
    public long knownWatermark() {
        return source.knownWatermark();
    }

    /** Says that no timer up to a time is left. */
    public void onFiredThrough(long watermark) {
        steps.forget(watermark, Long.MAX_VALUE);
    }

    Turn ofEvent(int hash, int partition, Records records, int index) {
        Turn own = source.turnOf(partition, records, index);
        return own.dueAt(Math.max(own.dueMillis(), reached.of(hash).dueMillis()));
    }

    Turn ofDryCall(int partition, Records records, int index) {
        return source.turnOf(partition, records, index);
    }

    Turn ofTimer(int hash, Timer timer) {
        Turn floor = reached.of(hash);
        Optional<Turn> step = timer.domain() == Timer.Domain.EVENT_TIME
                ? steps.turnFor(SkippedTimer.originalOf(timer).atMillis())
                : Optional.empty();
        return step.map(needed -> floor.followedBy(needed.dueAt(Math.max(needed.dueMillis(), floor.dueMillis()))))
                .orElseGet(() -> new Turn(floor.dueMillis(), TableCut.NONE));
    }

    /** Says that a call has taken effect. */
    void onTaken(int hash, Turn turn) {
        if (source instanceof InputTurns input && !input.hasOneSource()) {
            reached.raise(hash, turn);
        } else {
            reached.raiseAll(turn);
        }
    }

    /** For an envelope. */
    byte[] encode(Turn turn) {
        if (!turn.equals(lastEncoded)) {
            lastEncoded = turn;
            lastBytes = Turn.FORMAT.encode(turn);
        }
        return lastBytes;
    }

    BroadcastPast.Turns toStore() {
        Stream<TurnStep> unknown = source instanceof InputTurns input ? input.stepsForUnknown() : Stream.empty();
        return new BroadcastPast.Turns(
                KeyFloors.toStore(reached),
                Stream.concat(steps.atMost(MAX_STORED_STEPS).stream(), unknown).toList(),
                false,
                source instanceof InputTurns input ? input.aheadMillis() : 0);
    }
}
