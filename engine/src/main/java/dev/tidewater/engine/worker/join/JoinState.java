package dev.tidewater.engine.worker.join;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.storage.checkpoint.Turn;
import dev.tidewater.engine.time.Envelope;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * What a join keeps for a key, besides its row, while one side is ahead of the other. These are ordinary cells, so they move and are
 * saved like any others. They are in no schema, and savepoints keep them, so their names and layouts must not change.
 */
public final class JoinState {
    private static final String NAME_START = "\u0001join";

    static final ValueSpec<Summary> SUMMARY = new ValueSpec<>(NAME_START, codec(Summary::toBytes, Summary::read));

    /** By their numbers, which are in the order of their arrival. */
    static final MapSpec<Long, HeldEvent> EVENTS =
            new MapSpec<>(NAME_START + ".events", Codecs.LONG, codec(HeldEvent::toBytes, HeldEvent::read));

    /** Takes their place for {@link MergedSpellings}, and has changes too. */
    static final MapSpec<byte[], HeldEvent> BY_SPELLING =
            new MapSpec<>(NAME_START + ".by-spelling", Codecs.BYTES, EVENTS.valueCodec());

    /**
     * In the order of the changes that replaced them. A key is its change's timestamp, unless that is {@linkplain EarlierRow#outOfOrderStamp out
     * of order}.
     */
    static final MapSpec<Long, EarlierRow> ROWS =
            new MapSpec<>(NAME_START + ".rows", Codecs.LONG, codec(EarlierRow::toBytes, EarlierRow::read));

    /** The keys in {@link #ROWS} of the changes that are out of order, by their timestamps. It lacks those that a later one undercuts, so both rise. */
    static final MapSpec<Long, Long> OUT_OF_ORDER =
            new MapSpec<>(NAME_START + ".out-of-order", Codecs.LONG, Codecs.LONG);

    /** The timestamp of the last change whose old row has been deleted. It goes with a deleted row's last version, so nothing stays of its key. */
    static final ValueSpec<Long> FORGOTTEN = new ValueSpec<>(NAME_START + ".forgotten", Codecs.LONG);

    static final MapSpec<Integer, SenderFloors.Floor> FLOORS = new MapSpec<>(
            NAME_START + ".floors", Codecs.INT, codec(SenderFloors.Floor::toBytes, SenderFloors.Floor::read));

    static final ValueSpec<RowOrder.Latest> LATEST_CHANGE =
            new ValueSpec<>(NAME_START + ".spelling", codec(RowOrder.Latest::toBytes, RowOrder.Latest::read));

    /** Those of a stage that has no join of this kind, and orders a table's changes. */
    static final MapSpec<byte[], ChangeNotes.Note> NOTES = new MapSpec<>(
            NAME_START + ".notes", Codecs.BYTES, codec(ChangeNotes.Note::toBytes, ChangeNotes.Note::read));

    /** See {@link WaitingRecords}. A stage needs no join to have these two. */
    static final ValueSpec<Waiting> WAITING =
            new ValueSpec<>(NAME_START + ".turns", codec(Waiting::toBytes, Waiting::read));

    static final MapSpec<Long, HeldEvent> WAITING_RECORDS =
            new MapSpec<>(WAITING.name() + ".records", Codecs.LONG, codec(HeldEvent::toBytes, HeldEvent::read));

    /** All of them, as exports have them. */
    public static final List<StateSpec> AS_BYTES = List.of(
            new ValueSpec<>(SUMMARY.name(), Codecs.BYTES),
            new ValueSpec<>(FORGOTTEN.name(), Codecs.BYTES),
            new ValueSpec<>(LATEST_CHANGE.name(), Codecs.BYTES),
            new MapSpec<>(NOTES.name(), Codecs.BYTES, Codecs.BYTES),
            new MapSpec<>(FLOORS.name(), Codecs.BYTES, Codecs.BYTES),
            new MapSpec<>(EVENTS.name(), Codecs.BYTES, Codecs.BYTES),
            new MapSpec<>(BY_SPELLING.name(), Codecs.BYTES, Codecs.BYTES),
            new MapSpec<>(ROWS.name(), Codecs.BYTES, Codecs.BYTES),
            new MapSpec<>(OUT_OF_ORDER.name(), Codecs.BYTES, Codecs.BYTES),
            new ValueSpec<>(WAITING.name(), Codecs.BYTES),
            new MapSpec<>(WAITING_RECORDS.name(), Codecs.BYTES, Codecs.BYTES));

    /**
     * @param next the number of the next record to be held
     * @param barrierMillis when the last record with no turn is due
     */
    record Waiting(long next, long count, long lastDueMillis, long barrierMillis) {
        static final Waiting NONE = new Waiting(0, 0, Long.MIN_VALUE, Long.MIN_VALUE);

        private byte[] toBytes() {
            return ByteBuffer.allocate(4 * Long.BYTES)
                    .putLong(next)
                    .putLong(count)
                    .putLong(lastDueMillis)
                    .putLong(barrierMillis)
                    .array();
        }

        private static Waiting read(ByteBuffer in) {
            return new Waiting(in.getLong(), in.getLong(), in.getLong(), in.getLong());
        }
    }

    /**
     * Says what the two maps hold, so that most calls need not read them. A key has none while they are empty.
     *
     * @param lastDueMillis the time of the last held event's timer
     * @param newestStampMillis no earlier row was replaced by a change with a higher timestamp. It is negative unless a sweep is set
     * @param passedStampMillis every event still to be joined arrived after the changes with stamps up to this. A new owner has no
     *     marks that would show it
     * @param restsFromMillis if those are all of the changes, the time from which the sweep's long pause counts. This field and the one
     *     before are stored only if some change has been passed, or if the next one is
     * @param lastOutOfOrder the key of the last earlier row whose change was out of order. It is negative, and not stored, if there has been none
     */
    record Summary(
            long firstEvent,
            long nextEvent,
            long lastDueMillis,
            long newestStampMillis,
            long passedStampMillis,
            long restsFromMillis,
            long lastOutOfOrder) {
        static final Summary EMPTY = new Summary(0, 0, Long.MIN_VALUE, -1, -1, WatermarkRule.NONE, -1);

        boolean holdsEvents() {
            return firstEvent < nextEvent;
        }

        boolean keepsRows() {
            return newestStampMillis >= 0;
        }

        /** Whether a change arrived before the events that are still to be joined, which were sent after a time. */
        boolean hasPassed(Map.Entry<Long, EarlierRow> change, long sentAfterMillis) {
            return change.getKey() <= passedStampMillis || !change.getValue().matters(sentAfterMillis);
        }

        boolean isResting() {
            return restsFromMillis != WatermarkRule.NONE;
        }

        Summary afterHolding(long dueMillis) {
            return withEvents(firstEvent, nextEvent + 1, dueMillis);
        }

        Summary afterReleasing(long event) {
            return event + 1 < nextEvent
                    ? withEvents(event + 1, nextEvent, lastDueMillis)
                    : withEvents(EMPTY.firstEvent, EMPTY.nextEvent, EMPTY.lastDueMillis);
        }

        Summary afterChange(long stampMillis) {
            return withRows(stampMillis, Math.min(passedStampMillis, stampMillis - 1), WatermarkRule.NONE);
        }

        Summary afterChangeOutOfOrder(long key) {
            return new Summary(firstEvent, nextEvent, lastDueMillis, key, passedStampMillis, WatermarkRule.NONE, key);
        }

        /** For one that is put among the others, or is moved behind one. Unlike a new change, it leaves the sweep's timer as it is. */
        Summary withChangeOutOfOrder(long key) {
            return new Summary(
                    firstEvent,
                    nextEvent,
                    lastDueMillis,
                    Math.max(newestStampMillis, key),
                    passedStampMillis,
                    restsFromMillis,
                    Math.max(lastOutOfOrder, key));
        }

        Summary havingPassed(long key) {
            return withRows(newestStampMillis, Math.max(passedStampMillis, key), restsFromMillis);
        }

        Summary afterPassing(long stampMillis) {
            return withRows(newestStampMillis, stampMillis, WatermarkRule.NONE);
        }

        Summary restingFrom(long millis) {
            return withRows(newestStampMillis, newestStampMillis, millis);
        }

        Summary withoutRows() {
            return EMPTY.withEvents(firstEvent, nextEvent, lastDueMillis);
        }

        private Summary withEvents(long first, long next, long dueMillis) {
            return new Summary(
                    first, next, dueMillis, newestStampMillis, passedStampMillis, restsFromMillis, lastOutOfOrder);
        }

        private Summary withRows(long newest, long passed, long restsFrom) {
            return new Summary(firstEvent, nextEvent, lastDueMillis, newest, passed, restsFrom, lastOutOfOrder);
        }

        private byte[] toBytes() {
            boolean hasOutOfOrder = lastOutOfOrder >= 0;
            boolean hasPassed = passedStampMillis >= 0 || hasOutOfOrder;
            ByteBuffer out = ByteBuffer.allocate(((hasPassed ? 6 : 4) + (hasOutOfOrder ? 1 : 0)) * Long.BYTES)
                    .putLong(firstEvent)
                    .putLong(nextEvent)
                    .putLong(lastDueMillis)
                    .putLong(newestStampMillis);
            if (hasPassed) {
                out.putLong(passedStampMillis).putLong(restsFromMillis);
            }
            if (hasOutOfOrder) {
                out.putLong(lastOutOfOrder);
            }
            return out.array();
        }

        private static Summary read(ByteBuffer in) {
            return new Summary(
                    in.getLong(),
                    in.getLong(),
                    in.getLong(),
                    in.getLong(),
                    in.hasRemaining() ? in.getLong() : EMPTY.passedStampMillis,
                    in.hasRemaining() ? in.getLong() : EMPTY.restsFromMillis,
                    in.hasRemaining() ? in.getLong() : EMPTY.lastOutOfOrder);
        }
    }

    /**
     * An event that waits for the table.
     *
     * @param offset where it was in the join's topic
     * @param holdMillis the time of its {@link JoinTimer.Kind#WATERMARK} timer, if the stage has event time
     * @param streamMillis the stream's progress when it arrived, so that it and all later events were sent after this
     * @param mark if there is one, the offset is stored with its bits inverted
     * @param turn if there is one, the offset is stored with a high bit set
     * @param value as it was in the join's topic
     */
    public record HeldEvent(
            SourceTime source,
            long offset,
            long timestampMillis,
            long holdMillis,
            long streamMillis,
            Optional<SourceMark> mark,
            Optional<Turn> turn,
            byte[] value) {
        private static final long HAS_TURN = 1L << 62;

        /** For a record that waits for its turn, before any join has seen it. */
        public static HeldEvent of(Records records, int index, Optional<SourceMark> mark, Optional<Turn> turn) {
            int start = records.valueStarts()[index];
            return new HeldEvent(
                    Envelope.sourceOf(records, index),
                    records.offsets()[index],
                    Envelope.timestampOf(records, index),
                    WatermarkRule.NONE,
                    WatermarkRule.NONE,
                    mark,
                    turn,
                    Arrays.copyOfRange(
                            records.data(),
                            start + Envelope.headerBytes(records, index),
                            start + records.valueLengths()[index]));
        }

        private byte[] toBytes() {
            int markBytes = mark.map(SourceMark::wholeBytes).orElse(0);
            Optional<byte[]> encoded = turn.map(Turn.FORMAT::encode);
            int turnBytes = encoded.map(bytes -> Integer.BYTES + bytes.length).orElse(0);
            long flagged = turn.isPresent() ? offset | HAS_TURN : offset;
            ByteBuffer out = source.writeTo(ByteBuffer.allocate(
                            SourceTime.BYTES + 4 * Long.BYTES + markBytes + turnBytes + value.length))
                    .putLong(mark.isPresent() ? ~flagged : flagged)
                    .putLong(timestampMillis)
                    .putLong(holdMillis)
                    .putLong(streamMillis);
            mark.ifPresent(present -> present.writeWholeTo(out));
            encoded.ifPresent(bytes -> out.putInt(bytes.length).put(bytes));
            return out.put(value).array();
        }

        private static HeldEvent read(ByteBuffer in) {
            SourceTime source = SourceTime.readFrom(in);
            long stored = in.getLong();
            long flagged = stored < 0 ? ~stored : stored;
            return new HeldEvent(
                    source,
                    flagged & ~HAS_TURN,
                    in.getLong(),
                    in.getLong(),
                    in.getLong(),
                    stored < 0 ? Optional.of(SourceMark.readFrom(in)) : Optional.empty(),
                    (flagged & HAS_TURN) != 0 ? Optional.of(readTurn(in)) : Optional.empty(),
                    rest(in));
        }

        private static Turn readTurn(ByteBuffer in) {
            byte[] bytes = new byte[in.getInt()];
            in.get(bytes);
            return Turn.FORMAT.decode(bytes);
        }
    }

    /**
     * A version of a row that has been replaced.
     *
     * @param replacedMillis a time at which Kafka had the change that replaced it
     * @param wasPrompt whether the job saw that change arrive
     * @param wasLoaded see {@link SourceTime#isLoaded}
     * @param wasFromBacklog see {@link SourceTime#isFromBacklog}
     * @param stamper that change's. Only if it is known is the next field stored
     * @param sentAfterMillis a time at which Kafka had not acknowledged that change yet
     * @param outOfOrderStamp that change's timestamp, if it is lower than its key; or negative
     * @param value the change that would bring it back, as it would be in the join's topic
     */
    record EarlierRow(
            long replacedMillis,
            boolean wasPrompt,
            boolean wasLoaded,
            boolean wasFromBacklog,
            Stamper stamper,
            long sentAfterMillis,
            long outOfOrderStamp,
            byte[] value) {
        private static final long IN_ORDER = -1;
        private static final int PROMPT = 1;
        private static final int LOADED = 2;
        private static final int STAMPER_SHIFT = 2;
        private static final int STAMPER_MASK = 3;
        private static final int FROM_BACKLOG = 16;
        private static final int OUT_OF_ORDER = 32;

        /** @param key the one that it is to have in {@link #ROWS} */
        static EarlierRow replacedBy(SourceTime change, long key, byte[] value) {
            return new EarlierRow(
                    change.arrivedByMillis(),
                    change.isPrompt(),
                    change.isLoaded(),
                    change.isFromBacklog(),
                    change.stamper(),
                    change.sentAfterMillis(),
                    key == change.stampMillis() ? IN_ORDER : change.stampMillis(),
                    value);
        }

        EarlierRow withValue(byte[] other) {
            return new EarlierRow(
                    replacedMillis,
                    wasPrompt,
                    wasLoaded,
                    wasFromBacklog,
                    stamper,
                    sentAfterMillis,
                    outOfOrderStamp,
                    other);
        }

        /** For a key above its change's timestamp. */
        EarlierRow outOfOrder(long stampMillis) {
            return new EarlierRow(
                    replacedMillis, wasPrompt, wasLoaded, wasFromBacklog, stamper, sentAfterMillis, stampMillis, value);
        }

        /** The timestamp of the change that an entry of {@link #ROWS} stands for. */
        static long stampOf(Map.Entry<Long, EarlierRow> change) {
            return change.getValue().isOutOfOrder() ? change.getValue().outOfOrderStamp : change.getKey();
        }

        boolean isOutOfOrder() {
            return outOfOrderStamp != IN_ORDER;
        }

        /** Whether an event that was sent after a time may have been sent while this was the row. */
        boolean matters(long sentAfterMillis) {
            return replacedMillis >= sentAfterMillis;
        }

        private byte[] toBytes() {
            boolean hasArrival = stamper != Stamper.OTHER;
            int times = 1 + (hasArrival ? 1 : 0) + (isOutOfOrder() ? 1 : 0);
            long flags = (wasPrompt ? PROMPT : 0)
                    | (wasLoaded ? LOADED : 0)
                    | (stamper.bits() << STAMPER_SHIFT)
                    | (wasFromBacklog ? FROM_BACKLOG : 0)
                    | (isOutOfOrder() ? OUT_OF_ORDER : 0);
            ByteBuffer out = ByteBuffer.allocate(times * Long.BYTES + 1 + value.length)
                    .putLong(replacedMillis)
                    .put((byte) flags);
            if (hasArrival) {
                out.putLong(sentAfterMillis);
            }
            if (isOutOfOrder()) {
                out.putLong(outOfOrderStamp);
            }
            return out.put(value).array();
        }

        private static EarlierRow read(ByteBuffer in) {
            long replacedMillis = in.getLong();
            byte flags = in.get();
            Stamper stamper = Stamper.ofBits((flags >> STAMPER_SHIFT) & STAMPER_MASK);
            return new EarlierRow(
                    replacedMillis,
                    (flags & PROMPT) != 0,
                    (flags & LOADED) != 0,
                    (flags & FROM_BACKLOG) != 0,
                    stamper,
                    stamper == Stamper.OTHER ? WatermarkRule.NONE : in.getLong(),
                    (flags & OUT_OF_ORDER) != 0 ? in.getLong() : IN_ORDER,
                    rest(in));
        }
    }

    private JoinState() {}

    public static boolean includes(String stateName) {
        return stateName.startsWith(NAME_START);
    }

    /** Whether a stage has such state and such timers, besides those of turns. */
    public static boolean isKeptBy(Stage<?, ?> stage) {
        return stage.tableLookup() != null || !stage.ordersRowsFrom().isEmpty();
    }

    /** Whether it only says where a row's changes lay in Kafka, and so holds whatever their format. */
    public static boolean isNote(String stateName) {
        return stateName.equals(NOTES.name()) || stateName.equals(LATEST_CHANGE.name());
    }

    /** Whether any stage behind a {@code keyBy} may have it, with or without a join. */
    public static boolean isOfTurns(String stateName) {
        return stateName.startsWith(WAITING.name());
    }

    private static byte[] rest(ByteBuffer in) {
        byte[] rest = new byte[in.remaining()];
        in.get(in.position(), rest);
        return rest;
    }

    private static <T> Codec<T> codec(Function<T, byte[]> write, Function<ByteBuffer, T> read) {
        return new Codec<>() {
            @Override
            public byte[] encode(T value) {
                return write.apply(value);
            }

            @Override
            public T decode(byte[] bytes, int offset, int length) {
                return read.apply(ByteBuffer.wrap(bytes, offset, length));
            }
        };
    }
}
