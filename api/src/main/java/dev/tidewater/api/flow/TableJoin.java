package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.TableLookup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Keeps a key's row, and joins records with it. Behind a {@link TimeOrder} this is the join as of event time. */
final class TableJoin<K, V, T, R> implements TimeOrder.Arranging<K, Either<V, Optional<T>>> {
    private final ValueSpec<Optional<T>> row;
    private final boolean sortsChanges;
    private final @Nullable ToLongFunction<T> timeField;
    private final boolean backdates;

    /** Null unless the table has a time field and tombstones. */
    private final @Nullable HeldChanges<Either<V, Optional<T>>> heldChanges;

    /** Null unless the join is as of event time, and its stream may be late. */
    private final @Nullable EarlierRows<T> earlier;

    private final Arrival arrival;
    private final BiFunction<V, Optional<T>, R> joiner;
    private final Sink<K, R> next;

    /**
     * @param timeField reads a row's time, if that is one of its fields and the join is as of event time
     * @param backdates whether a late change counts for all the records that are still held, which depends on timing
     * @param latenessMillis how late a record may be, if the join is as of event time; or else 0
     */
    TableJoin(
            Name name,
            Codec<Optional<T>> rowCodec,
            boolean sortsChanges,
            @Nullable ToLongFunction<T> timeField,
            @Nullable HeldChanges<Either<V, Optional<T>>> heldChanges,
            boolean backdates,
            long latenessMillis,
            Arrival arrival,
            BiFunction<V, Optional<T>, R> joiner,
            Sink<K, R> next) {
        this.row = new ValueSpec<>(name.state("row"), rowCodec);
        this.sortsChanges = sortsChanges;
        this.timeField = timeField;
        this.backdates = backdates;
        this.heldChanges = heldChanges;
        this.earlier = latenessMillis == 0 ? null : new EarlierRows<>(name, rowCodec, latenessMillis);
        this.arrival = arrival;
        this.joiner = joiner;
        this.next = next;
    }

    /** Lets the engine choose the version of the row that a record sees. */
    TableLookup<K, Either<V, Optional<T>>> asLookup(
            TableLookup.Sides sides, boolean keepsArrivalOrder, boolean areRowsAsSent, boolean hasSpellings) {
        return new TableLookup<>() {
            @Override
            public TableLookup.Sides sides() {
                return sides;
            }

            @Override
            public TableLookup<K, Either<V, Optional<T>>> withSides(TableLookup.Sides others) {
                return asLookup(others, keepsArrivalOrder, areRowsAsSent, hasSpellings);
            }

            @Override
            public boolean keepsArrivalOrder() {
                return keepsArrivalOrder;
            }

            @Override
            public boolean hasRowsAsSent() {
                return areRowsAsSent;
            }

            @Override
            public boolean hasRowsWithSeveralSpellings() {
                return areRowsAsSent && hasSpellings;
            }

            @Override
            public boolean isChange(byte[] bytes, int offset, int length) {
                return Packing.isRight(bytes, offset, length);
            }

            @Override
            public Either<V, Optional<T>> currentRow(KeyState state) {
                return new Either.Right<>(state.state(row).orElse(Optional.empty()));
            }

            @Override
            public boolean hasRow(KeyState state) {
                return state.state(row).get() != null;
            }

            @Override
            public boolean isDeletion(Either<V, Optional<T>> change) {
                return ((Either.Right<V, Optional<T>>) change).value().isEmpty();
            }

            @Override
            public void join(K key, Either<V, Optional<T>> event, Either<V, Optional<T>> version, Context context) {
                V record = ((Either.Left<V, Optional<T>>) event).value();
                next.accept(key, joiner.apply(record, ((Either.Right<V, Optional<T>>) version).value()), context);
            }
        };
    }

    @Override
    public List<StateSpec> states() {
        List<StateSpec> states = new ArrayList<>(heldChanges != null ? List.of(row, heldChanges.spec()) : List.of(row));
        if (earlier != null) {
            states.add(earlier.spec());
        }
        return states;
    }

    @Override
    public List<String> ordersRowsFrom() {
        return heldChanges == null ? List.of() : heldChanges.senders();
    }

    @Override
    public boolean takesLateRecords() {
        return earlier != null;
    }

    @Override
    public long timeOf(Either<V, Optional<T>> either, Context context) {
        return LateChanges.timeOf(either, context);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (earlier != null) {
            earlier.onTimer(timer, context);
        }
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.STATE);
    }

    @Override
    public void accept(K key, Either<V, Optional<T>> either, Context context) {
        ValueState<Optional<T>> state = context.state(row);
        if (either instanceof Either.Left<V, Optional<T>> record) {
            join(
                    key,
                    record.value(),
                    SourceMark.of(context).filter(SourceMark::isLate).isPresent(),
                    context);
        } else if (either instanceof Either.Right<V, Optional<T>> change) {
            if (heldChanges != null) {
                heldChanges.onReleased(context);
            }
            if (earlier != null) {
                earlier.onReplaced(state.orElse(Optional.empty()), context);
            }
            if (change.value().isEmpty()) {
                state.clear();
            } else if (!isOlderThanRow(change.value().get(), state)) {
                state.set(change.value());
            }
        }
    }

    @Override
    public void hold(
            K key, Either<V, Optional<T>> either, TimeOrder<K, Either<V, Optional<T>>> order, Context context) {
        if (!(either instanceof Either.Left<V, Optional<T>> record)) {
            order.changes()
                    .hold(
                            either,
                            effectiveMillis(either, context),
                            (change, millis, vacated) -> place(change, millis, vacated, order, context),
                            new Either.Right<>(Optional.empty()),
                            context);
        } else if (earlier != null) {
            holdIfEarly(key, record, order, context);
        } else {
            order.hold(either, context);
        }
    }

    /** See {@link LateChanges.Placer}. */
    private Position place(
            Either<V, Optional<T>> either,
            long millis,
            Position vacated,
            TimeOrder<K, Either<V, Optional<T>>> order,
            Context context) {
        return heldChanges != null && either instanceof Either.Right<V, Optional<T>> change
                ? heldChanges.place(either, change.value().isEmpty(), millis, vacated, order, context)
                : order.hold(either, millis, context);
    }

    /** For a record of a stream that may be late. */
    private void holdIfEarly(
            K key, Either.Left<V, Optional<T>> record, TimeOrder<K, Either<V, Optional<T>>> order, Context context) {
        if (!notesMarks() && order.marked().holdUntilItsTurn(record, context)) {
            return;
        }
        if (context.timers().isLate(context.timestampMillis())) {
            join(key, record.value(), true, context);
            return;
        }
        Position position = order.hold(record, context);
        SourceMark.of(context)
                .filter(mark -> notesMarks())
                .ifPresent(mark -> order.marked().note(position, mark, new Either.Right<>(Optional.empty()), context));
    }

    @Override
    public boolean notesMarks() {
        return earlier != null && arrival == Arrival.SEQUENCED;
    }

    private void join(K key, V record, boolean isLate, Context context) {
        Optional<T> present = context.state(row).orElse(Optional.empty());
        next.accept(
                key,
                joiner.apply(record, isLate && earlier != null ? earlier.find(present, context) : present),
                context);
    }

    /** Changes go first, in their topic's order unless they are sorted, so that the last of an instant is the one that its records see. */
    @Override
    public byte[] rankOf(Either<V, Optional<T>> either) {
        if (!(either instanceof Either.Right<V, Optional<T>> change)) {
            return new byte[] {1};
        }
        byte[] bytes = sortsChanges ? row.codec().encode(change.value()) : new byte[0];
        return ByteBuffer.allocate(1 + bytes.length).put((byte) 0).put(bytes).array();
    }

    /** A late change counts from just after the watermark that it met, but this stage's may be far behind that. */
    private long effectiveMillis(Either<V, Optional<T>> either, Context context) {
        if (backdates
                && timeField != null
                && either instanceof Either.Right<V, Optional<T>> change
                && change.value().isPresent()) {
            long ownMillis = timeField.applyAsLong(change.value().get());
            return Math.max(
                    Math.min(ownMillis, context.timestampMillis()),
                    context.timers().watermarkMillis() + 1);
        }
        return timeOf(either, context);
    }

    /** Only a late change can be, since it was given a later time than its own. */
    private boolean isOlderThanRow(T change, ValueState<Optional<T>> state) {
        ToLongFunction<T> time = timeField;
        return time != null
                && state.orElse(Optional.empty())
                        .filter(current -> time.applyAsLong(change) < time.applyAsLong(current))
                        .isPresent();
    }
}
