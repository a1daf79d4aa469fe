package dev.tidewater.engine.worker.broadcast;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.TableCut;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.storage.checkpoint.TurnFloors.Track;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourcePlace;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Watermark;
import dev.tidewater.engine.worker.join.JoinState.HeldEvent;
import dev.tidewater.engine.worker.join.WaitingRecords;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The part of a call that looks at broadcast tables. Calls run ahead of their turns and more than once, so its range learns of it only when
 * it has taken effect.
 */
public final class CallLookups {
    /** Stands for the hash of a record with no key, which has no earlier lookups to keep up with. */
    static final int NO_KEY = -1;

    private enum Role {
        /** It runs a record as it comes, or a timer. */
        IN_TURN,

        /** It only puts its record into the state, to wait for its turn. */
        HOLDS,

        /** It applies a change of a join's table, which takes no turn. */
        CHANGES_A_ROW,

        /** It runs a record that has waited for its turn. */
        RELEASES,

        /** It runs an event that has had its turn, and has then waited for a join's table. */
        JOINS
    }

    private final Stage<?, ?> stage;
    private final Runnable awaitItsTime;
    private @Nullable RangeLookups range;
    private SourceTime source = SourceTime.UNKNOWN;
    private LookupTime time = LookupTime.TIMELESS;

    private Turn turn = Turn.NONE;

    /** Nothing that the call emits is late by this. */
    private Watermark watermark = Watermark.NONE;

    /** The one that its event met in its own partition, which may be ahead of its range's. */
    private Watermark met = Watermark.NONE;

    private Role role = Role.IN_TURN;
    private Track track = Track.ANY;

    /** Null unless a join has held the call's event. */
    private @Nullable Turn fixedForJoin;

    /** Null until the call looks at a table. */
    private @Nullable TableView shown;

    private int hash;

    /** The same, unless the stage is not keyed. Its calls then share one hash, and this is that of the record's own key. */
    private int hashOfFloor;

    private int partition;
    private long heldUntilMillis;
    private boolean hasPassedItsTimeOn;

    /** The earliest time of a record that has taken its turn along, or the end of time. */
    private long firstSentMillis = Long.MAX_VALUE;

    private boolean showsLatest;

    /** Whether it is for a timer that is not due yet. Its turn is known only once the event that makes it due has taken effect. */
    private boolean isEarly;

    private @Nullable Timer begunTimer;

    /** @param awaitItsTime parks the call */
    public CallLookups(Stage<?, ?> stage, Runnable awaitItsTime) {
        this.stage = stage;
        this.awaitItsTime = awaitItsTime;
    }

    /** Says that its next attempt is of a timer that is not due. That stops where it first needs its turn, until {@link #onDue}. */
    public void beginEarly() {
        isEarly = range != null;
    }

    public boolean isEarly() {
        return isEarly;
    }

    /** An attempt that has begun has used nothing of its turn yet, and is given the right one. */
    public void onDue() {
        isEarly = false;
        if (begunTimer != null) {
            beginTimer(hash, begunTimer);
        }
    }

    private void requireItsTurn() {
        while (isEarly) {
            awaitItsTime.run();
        }
    }

    /** Says which range its next calls are for. */
    public void serve(@Nullable RangeLookups ofRange) {
        range = ofRange;
    }

    /** Comes before each attempt at a call. */
    public void beginAt(Watermark ofCall) {
        watermark = ofCall;
        met = Watermark.NONE;
        role = Role.IN_TURN;
        track = Track.ANY;
        fixedForJoin = null;
        firstSentMillis = Long.MAX_VALUE;
    }

    /** Lets go of the records that the watermark keeps. */
    public void clear() {
        isEarly = false;
        begunTimer = null;
        watermark = Watermark.NONE;
        met = Watermark.NONE;
    }

    /** Returns whether the call's record must wait for its turn, and has been put into its key's state. */
    public boolean holdIfEarly(WaitingRecords waiting, Optional<SourceMark> mark, Records records, int index) {
        if (range == null || !stage.isInternal()) {
            return false;
        }
        boolean hasTurn = Envelope.turnOf(records, index) != null;
        Optional<Turn> own =
                hasTurn ? Optional.of(range.turns().ofRecord(partition, records, index)) : Optional.empty();
        Optional<Long> dueMillis = range.turns().waitOf(hash, own, waiting);
        dueMillis.ifPresent(due -> {
            waiting.hold(HeldEvent.of(records, index, mark, own), due);
            role = Role.HOLDS;
            turn = own.orElse(Turn.NONE);
            heldUntilMillis = due;
        });
        return dueMillis.isPresent();
    }

    public void onChangeOfARow() {
        role = Role.CHANGES_A_ROW;
    }

    /** For a record whose turn has come. */
    public void beginTurn(SourceTime ofRecord, Optional<Turn> own) {
        if (range != null) {
            role = Role.RELEASES;
            turn = range.turns().notBeforeItsKey(hash, track, own.orElse(Turn.NONE));
            begin(range, hash, range.stamps().fromEnvelope(ofRecord));
        }
    }

    /** @param fromPartition the id of the one that the record was read from */
    public void beginEvent(int keyHash, int fromPartition, Records records, int index, SourcePlace.Finder places) {
        if (range != null) {
            partition = fromPartition;
            met = stage.isInternal()
                    ? Watermark.NONE
                    : places.placeOf(records, index, watermark).watermark();
            track = range.trackOf(partition, records, index);
            turn = range.turns().notBeforeItsKey(keyHash, track, range.turns().ofRecord(partition, records, index));
            begunTimer = null;
            begin(range, keyHash, range.stamps().sourceOf(records, index));
            if (stage.partitioner() == Partitioner.NONE
                    && !stage.broadcastTables().isEmpty()) {
                int length = records.keyLengths()[index];
                hashOfFloor = length < 0 ? NO_KEY : Keys.hash(records.data(), records.keyStarts()[index], length);
            }
        }
    }

    public void beginTimer(int keyHash, Timer timer) {
        if (range != null) {
            begunTimer = timer;
            turn = range.turns().ofTimer(keyHash, timer);
            if (timer.domain() == Timer.Domain.EVENT_TIME) {
                // What it emits has its own time, which the range's watermark has passed, and its marks have not.
                watermark = Watermark.of(Math.max(timer.atMillis(), Long.MIN_VALUE + 1) - 1);
            }
            begin(range, keyHash, range.stamps().sourceOf(timer));
        }
    }

    /** For an event that a join has held. */
    public void beginHeld(SourceTime ofEvent, Optional<Turn> itsTurn) {
        if (range != null) {
            role = Role.JOINS;
            turn = itsTurn.orElse(Turn.NONE);
            track = range.hasEveryTableIn(turn) ? Track.JOINED : Track.ANY;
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
        requireItsTurn();
        if (shown == null) {
            shown = showsLatest ? range.latest() : range.viewOf(hashOfFloor, track, turn, time);
        }
        return range.rows(table, shown, onRefusal);
    }

    public boolean mayHaveSeenEarlierRows() {
        return range != null && shown != null && range.mayLackChanges(shown);
    }

    /** For a record that the call sends towards a later stage's lookups. */
    public SourceTime passOn() {
        requireItsTurn();
        hasPassedItsTimeOn = true;
        return source;
    }

    /** What a join is to store with the call's event, if it holds that. It is empty unless the job gives turns, and lookups follow. */
    public Optional<Turn> turnToHold() {
        if (range == null || !range.givesTurns()) {
            return Optional.empty();
        }
        fixedForJoin = range.fixedForJoin(hash, turn);
        // What it sends later is not late by the present watermark.
        firstSentMillis = Long.MIN_VALUE;
        return Optional.of(fixedForJoin);
    }

    /** Adds the call's turn to a record that it sends towards a later stage's lookups. */
    public byte[] withTurn(byte[] envelope) {
        requireItsTurn();
        firstSentMillis = Math.min(firstSentMillis, Envelope.timestampOf(envelope));
        return range != null && range.givesTurns()
                ? Envelope.withTurn(envelope, range.turns().encode(turn))
                : envelope;
    }

    /** Such records must not be combined, since a partial aggregate has no place for their times. */
    public boolean hasPassedOnAnEarlierTime() {
        return hasPassedItsTimeOn && !time.isLatest();
    }

    public void onEventAccepted() {
        if (range != null && role == Role.IN_TURN) {
            range.stamps().onEvent(source, time);
        }
    }

    public void onTurnEnded(CallTimes times) {
        if (range == null) {
            return;
        }
        if (isEarly) {
            throw new IllegalStateException("a timer has taken effect before it was given its turn");
        }
        switch (role) {
            case IN_TURN -> range.turns().onTaken(hash, track, turn, watermark, met, firstSentMillis, times);
            case HOLDS -> range.turns().onHeld(turn, heldUntilMillis, watermark);
            case RELEASES -> {
                range.turns().onTaken(hash, track, turn, watermark, met, firstSentMillis, times);
                range.stamps().onEvent(source, time);
            }
            case JOINS, CHANGES_A_ROW -> {}
        }
        if (fixedForJoin != null) {
            range.onHeldByJoin(hash, fixedForJoin, cutInOrder(range));
        }
        if (shown != null) {
            range.onSeen(hashOfFloor, role == Role.JOINS ? Track.JOINED : track, cutInOrder(range), shown, showsLatest);
        }
        if (shown != null || hasPassedItsTimeOn) {
            range.stamps().onTimeUsed(source);
        }
    }

    private TableCut cutInOrder(RangeLookups ofRange) {
        if (role == Role.JOINS) {
            return turn.cut();
        }
        return role == Role.IN_TURN && begunTimer != null
                ? ofRange.turns().cutInOrderOf(begunTimer)
                : ofRange.turns().cutInOrderOf(turn);
    }

    private void begin(RangeLookups ofRange, int keyHash, SourceTime ofCall) {
        hash = keyHash;
        hashOfFloor = keyHash;
        source = ofCall;
        time = ofRange.stamps().timeOf(ofCall);
        shown = null;
        hasPassedItsTimeOn = false;
    }
}
