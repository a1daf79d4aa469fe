package dev.tidewater.engine.worker.call;

import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.RowChange;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.protocol.Feature;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.worker.broadcast.CallLookups;
import dev.tidewater.engine.worker.join.AlignedJoin;
import dev.tidewater.engine.worker.join.ChangeNotes;
import dev.tidewater.engine.worker.join.ConfirmedEnds;
import dev.tidewater.engine.worker.join.InputProgress;
import dev.tidewater.engine.worker.join.JoinInput;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.JoinTimer;
import dev.tidewater.engine.worker.join.Joins;
import dev.tidewater.engine.worker.join.SenderProgress;
import dev.tidewater.engine.worker.join.WaitingRecords;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The part of a {@link JobCall} that serves joins: it puts the wait for a turn and the {@link AlignedJoin} before the function, and passes the call's {@link SourceTime} on. */
final class JoinCall<K, V> {
    private final Joins joins;
    private final int stageNumber;
    private final AlignedJoin<K, V> join;
    private final ChangeNotes notes;
    private final WaitingRecords waiting;
    private final CallLookups lookups;
    private @Nullable InputProgress range;
    private @Nullable HeldEvent released;

    JoinCall(
            Joins joins,
            int stageNumber,
            AlignedJoin<K, V> join,
            ChangeNotes notes,
            WaitingRecords waiting,
            CallLookups lookups) {
        this.notes = notes;
        this.waiting = waiting;
        this.lookups = lookups;
        this.joins = joins;
        this.stageNumber = stageNumber;
        this.join = join;
    }

    void begin() {
        range = joins.progressIn(stageNumber);
        released = null;
    }

    void clear() {
        range = null;
        released = null;
    }

    /** Returns false if the record is for the stage's function itself. */
    boolean takeRecord(K key, int hash, V value, Optional<SourceMark> mark, Records records, int index)
            throws Exception {
        if (range instanceof JoinInput ofJoin && ofJoin.takesAtOnce(records, index)) {
            lookups.onChangeOfARow();
        } else if (lookups.holdIfEarly(waiting, mark, records, index)) {
            return true;
        }
        if (range instanceof JoinInput input) {
            join.onRecord(input, key, hash, value, lookups::turnToHold, records, index);
            return true;
        }
        return false;
    }

    /** See {@link AlignedJoin#onTimer}. */
    Optional<HeldEvent> takeTimer(JoinTimer timer) {
        if (timer.kind() == JoinTimer.Kind.FORGET) {
            notes.onTimer(range, timer);
        }
        released = join.onTimer(input(), timer).orElse(null);
        return released();
    }

    /** Goes on with the record that a timer has taken out of the state. */
    void resume(JoinTimer timer, K key, int hash, HeldEvent event) throws Exception {
        if (timer.kind() == JoinTimer.Kind.TURN) {
            lookups.beginTurn(event.source(), event.turn());
            join.onTurn(input(), key, hash, lookups::turnToHold, event);
        } else {
            lookups.beginHeld(event.source(), event.turn());
            join.join(input(), key, event);
        }
    }

    /** @param records has the call's record, unless that has waited for its turn */
    Optional<RowChange> rowChange(boolean isDeletion, @Nullable Records records, int index) {
        if (!(range instanceof SenderProgress senders) || !joins.has(Feature.ORDERED_TABLES)) {
            return Optional.empty();
        }
        SourceTime source = released != null ? released.source() : sourceOf(Objects.requireNonNull(records), index);
        return notes.changeOf(senders, source, isDeletion);
    }

    Optional<HeldEvent> released() {
        return Optional.ofNullable(released);
    }

    /** @param records has the call's record, unless it has a timer */
    byte[] envelope(
            byte[] value,
            int output,
            long timestampMillis,
            @Nullable Timer timer,
            @Nullable Records records,
            int index) {
        if (!joins.needsSourceIn(output)) {
            return joins.lookupsNeedSourceIn(output)
                    ? lookups.withTurn(Envelope.ofEvent(timestampMillis, lookups.passOn(), value))
                    : Envelope.ofEvent(timestampMillis, value);
        }
        SourceTime source = timer != null ? sourceOf(timer) : sourceOf(Objects.requireNonNull(records), index);
        byte[] envelope = joins.envelope(output, timestampMillis, source, value);
        return joins.lookupsNeedSourceIn(output) ? lookups.withTurn(envelope) : envelope;
    }

    private SourceTime sourceOf(Timer timer) {
        return released != null ? released.source() : joins.newSource(timer.atMillis(), Stamper.OTHER, range);
    }

    private SourceTime sourceOf(Records records, int index) {
        return range instanceof ConfirmedEnds ends
                ? joins.newSource(records, index, ends)
                : Envelope.sourceOf(records, index);
    }

    private @Nullable JoinInput input() {
        return range instanceof JoinInput input ? input : null;
    }
}
