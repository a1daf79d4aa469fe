package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a call that looks at broadcast tables. Calls run ahead of their turns and more than once, so its range learns of it only when
 * it has taken effect.
 */
public final class CallLookups {
    private final Stage<?, ?> stage;
    private @Nullable RangeLookups range;
    private SourceTime source = SourceTime.UNKNOWN;
    private LookupTime time = LookupTime.TIMELESS;

    private Turn turn = Turn.NONE;

    /** Null until the call looks at a table. */
    private @Nullable TableView shown;

    private int hash;
    private boolean hasPassedItsTimeOn;
    private boolean showsLatest;

    public CallLookups(Stage<?, ?> stage) {
        this.stage = stage;
    }

    /** Says which range its next calls are for. */
    public void serve(@Nullable RangeLookups ofRange) {
        range = ofRange;
    }

    /** @param partition the id of the one that the record was read from */
    public void beginEvent(int keyHash, int partition, Records records, int index) {
        if (range != null) {
            turn = range.turns().ofEvent(keyHash, partition, records, index);
            begin(range, keyHash, range.stamps().sourceOf(records, index));
        }
    }

    public void beginTimer(int keyHash, Timer timer) {
        if (range != null) {
            turn = range.turns().ofTimer(keyHash, timer);
            begin(range, keyHash, range.stamps().sourceOf(timer));
        }
    }

    /** For an event that a join has held. */
    public void beginHeld(SourceTime ofEvent, Optional<Turn> itsTurn) {
        if (range != null) {
            turn = itsTurn.orElse(Turn.NONE);
            begin(range, hash, range.stamps().fromEnvelope(ofEvent));
        }
    }

    /** Whether its next attempts see the latest tables, whatever their time. */
    public void showLatest(boolean latest) {
        showsLatest = latest;
    }

    /** @param onRefusal is given each exception before it is thrown. None is the fault of the call's event */
    public <K, V> BroadcastTable.Rows<K, V> rows(BroadcastTable<K, V> table, Consumer<RuntimeException> onRefusal) {
        if (range == null) {
            throw BroadcastCopies.refuseUnnamed(table, stage, onRefusal);
        }
        if (shown == null) {
            shown = showsLatest ? range.latest() : range.viewOf(hash, turn, time);
        }
        return range.rows(table, shown, onRefusal);
    }

    public boolean mayHaveSeenEarlierRows() {
        return range != null && shown != null && range.mayLackChanges(shown);
    }

    /** For a record that the call sends towards a later stage's lookups. */
    public SourceTime passOn() {
        hasPassedItsTimeOn = true;
        return source;
    }

    /** Empty unless the job gives turns, and its stage has a lookup or leads to one. */
    public Optional<Turn> turn() {
        return range != null && range.turns().areGiven() ? Optional.of(turn) : Optional.empty();
    }

    /** Adds the call's turn to a record that it sends towards a later stage's lookups. */
    public byte[] withTurn(byte[] envelope) {
        return range != null && range.turns().areGiven()
                ? Envelope.withTurn(envelope, range.turns().encode(turn))
                : envelope;
    }

    /** Such records must not be combined, since a partial aggregate has no place for their times. */
    public boolean hasPassedOnAnEarlierTime() {
        return hasPassedItsTimeOn && !time.isLatest();
    }

    public void onEventAccepted() {
        if (range != null) {
            range.stamps().onEvent(source, time);
        }
    }

    public void onTurnEnded() {
        if (range != null) {
            range.turns().onTaken(hash, turn);
        }
        if (range != null && shown != null) {
            range.onSeen(hash, shown);
        }
        if (range != null && (shown != null || hasPassedItsTimeOn)) {
            range.stamps().onTimeUsed(source);
        }
    }

    private void begin(RangeLookups ofRange, int keyHash, SourceTime ofCall) {
        hash = keyHash;
        source = ofCall;
        time = ofRange.stamps().timeOf(ofCall);
        shown = null;
        hasPassedItsTimeOn = false;
    }
}
