package dev.tidewater.api.flow;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Records on their way through a stage, each with a key, a value and a timestamp. Operators here cost a method call and
 * no topic. Any number of them may be attached to one flow, and each gets every record.
 */
public final class Flow<K, V> {
    private final Place<K> place;
    private final Branches<K, V> branches;
    private final LateRecords<V> late;

    /** Known until an operator changes the values. */
    private final @Nullable Codec<V> valueCodec;

    Flow(Place<K> place, Branches<K, V> branches, LateRecords<V> late, @Nullable Codec<V> valueCodec) {
        this.place = place;
        this.branches = branches;
        this.late = late;
        this.valueCodec = valueCodec;
    }

    StagePlan<K, ?> stage() {
        return place.stage();
    }

    /** See {@link Stage#tableState}. */
    Flow<K, V> keepingTables() {
        stage().keepTables();
        return this;
    }

    public Flow<K, V> filter(Predicate<? super V> keep) {
        Function<Sink<K, V>, Sink<K, V>> step = next -> (key, value, context) -> {
            if (keep.test(value)) {
                next.accept(key, value, context);
            }
        };
        return then(valueCodec, step, late);
    }

    /** Changes the values. Keys stay as they are. */
    public <R> Flow<K, R> map(Function<? super V, ? extends R> function) {
        return mapWithKey((key, value) -> function.apply(value));
    }

    public <R> Flow<K, R> mapWithKey(BiFunction<? super K, ? super V, ? extends R> function) {
        return changing(next -> (key, value, context) -> next.accept(key, function.apply(key, value), context));
    }

    /**
     * Changes the values with the help of their records' headers, topic, partition or offset. It must come before any operator with
     * state, since only keys, values and times pass those.
     */
    public <R> Flow<K, R> mapWithRecord(BiFunction<InputRecord, ? super V, ? extends R> function) {
        if (!place.isAtSource()) {
            throw new IllegalArgumentException("mapWithRecord follows an operator with state in stage "
                    + place.stage().settings().name()
                    + "; put it before that operator, and keep what you need in the value");
        }
        return changing(next -> (key, value, context) ->
                next.accept(key, function.apply(context.inputRecord().orElseThrow(), value), context));
    }

    /**
     * Joins each record with a row of a table that every worker holds, as with a {@code GlobalKTable}. It needs no internal topic.
     *
     * @param rowKey gives the key of the record's row, or null if it has none
     * @param joiner is given an empty row if the table has none, so that no record is lost unseen
     */
    public <J, T, R> Flow<K, R> join(
            BroadcastTable<J, T> table, Function<? super V, ? extends J> rowKey, BiFunction<V, Optional<T>, R> joiner) {
        return mapWithRows(
                table,
                (value, rows) -> joiner.apply(
                        value, Optional.<J>ofNullable(rowKey.apply(value)).flatMap(rows::get)));
    }

    /** Changes the values with the help of a whole broadcast table, as when each record is checked against every rule. */
    public <J, T, R> Flow<K, R> mapWithRows(
            BroadcastTable<J, T> table, BiFunction<? super V, BroadcastTable.Rows<J, T>, ? extends R> function) {
        place.stage().builder().readingBroadcast(table);
        return changing(
                next -> (key, value, context) -> next.accept(key, function.apply(value, context.rows(table)), context));
    }

    public <R> Flow<K, R> flatMap(Function<? super V, ? extends Iterable<? extends R>> function) {
        return changing(next -> (key, value, context) -> {
            for (R result : function.apply(value)) {
                next.accept(key, result, context);
            }
        });
    }

    /**
     * Groups by any field. The operator that follows gets a stage of its own, behind an internal topic of its name. A
     * record whose new key is null is a bad record.
     */
    public <N> KeyedFlow<N, V> keyBy(Function<? super V, ? extends N> newKey, Codec<N> keyCodec, Codec<V> codec) {
        Function<Sink<N, V>, Sink<K, V>> step =
                sink -> (key, value, context) -> sink.accept(newKey.apply(value), value, context);
        return rekeyed(step, late, keyCodec, codec);
    }

    /** Makes any number of records of each, with keys of their own. */
    <N, R> KeyedFlow<N, R> flatKeyBy(
            BiFunction<K, V, List<Map.Entry<N, R>>> records, Codec<N> keyCodec, Codec<R> codec) {
        Function<Sink<N, R>, Sink<K, V>> step = sink -> (key, value, context) ->
                records.apply(key, value).forEach(record -> sink.accept(record.getKey(), record.getValue(), context));
        return rekeyed(step, late.changingValues(), keyCodec, codec);
    }

    private <N, R> KeyedFlow<N, R> rekeyed(
            Function<Sink<N, R>, Sink<K, V>> step, LateRecords<R> nextLate, Codec<N> keyCodec, Codec<R> codec) {
        Feed<N, R> feed =
                new Feed<>(place.stage(), sink -> branches.add(step.apply(sink)), nextLate, false, place.arrival());
        return new KeyedFlow<>(new Route<>(place.pipeline(), List.of(feed), null, keyCodec, codec), false);
    }

    /**
     * Groups by the key that the records have. The first operator with state on a topic that is partitioned by key stays
     * in that topic's stage. Any other is behind an internal topic, as after {@link #keyBy}.
     */
    public KeyedFlow<K, V> byKey() {
        return grouped(valueCodec, false);
    }

    /** As {@link #byKey()}, for values that an operator has changed and that have to be stored or sent. */
    public KeyedFlow<K, V> byKey(Codec<V> codec) {
        return grouped(codec, false);
    }

    // Saves a trip through Kafka, and a stage's partitions. Off by default, since it changes a job's stages, and state
    // does not move between those. Turn it on for a new operator that keeps the key. The gain is in
    // journal/decisions/combining-and-chaining.md.
    /**
     * As {@link #byKey()}, but the next operator stays in this stage even behind another with state. They then share each call, so a
     * record that either refuses takes effect in neither. A stage can have only one {@link KeyedFlow#process}, and a join always has a stage of its own.
     */
    public KeyedFlow<K, V> chained() {
        return grouped(valueCodec, true);
    }

    /** As {@link #chained()}, for values that an operator has changed and that have to be stored. */
    public KeyedFlow<K, V> chained(Codec<V> codec) {
        return grouped(codec, true);
    }

    /** Writes each record under its key. */
    public void to(Output<K, V> output) {
        place.stage().builder().writing(output);
        branches.add((key, value, context) -> context.emit(output, key, value));
    }

    /** Writes each record under another key, which needs no internal topic. */
    public <N> void to(Output<N, V> output, Function<? super V, ? extends N> newKey) {
        place.stage().builder().writing(output);
        branches.add((key, value, context) -> context.emit(output, newKey.apply(value), value));
    }

    /** Writes what a function makes of each key and value, which may have another key or headers, or be a tombstone. */
    public <N, R> void toRecords(Output<N, R> output, BiFunction<? super K, ? super V, OutputRecord<N, R>> record) {
        place.stage().builder().writing(output);
        branches.add((key, value, context) -> context.emit(output, record.apply(key, value)));
    }

    /**
     * Sets options of the stage that these records are in: dead letters, a view, or a function's state, its time to
     * live and the further outputs that it emits to.
     */
    public Flow<K, V> inStage(Consumer<Stage.Builder<K, ?>> options) {
        options.accept(place.stage().builder());
        return this;
    }

    private KeyedFlow<K, V> grouped(@Nullable Codec<V> codec, boolean chained) {
        if (chained && !place.admitsState()) {
            throw new IllegalArgumentException("no operator can be chained in stage "
                    + place.stage().settings().name()
                    + ", which is not partitioned by key or has an erasedBy(...); use byKey()");
        }
        List<Feed<K, V>> feeds = List.of(new Feed<>(place.stage(), branches::add, late, true, place.arrival()));
        Place<K> home = place.admitsState() && (chained || place.isAtSource()) ? place : null;
        return new KeyedFlow<>(new Route<>(place.pipeline(), feeds, home, place.keyCodec(), codec), false);
    }

    private <R> Flow<K, R> changing(Function<Sink<K, R>, Sink<K, V>> step) {
        return then(null, step, late.changingValues());
    }

    private <R> Flow<K, R> then(
            @Nullable Codec<R> codec, Function<Sink<K, R>, Sink<K, V>> step, LateRecords<R> nextLate) {
        Branches<K, R> next = new Branches<>();
        branches.add(step.apply(next));
        return new Flow<>(place, next, nextLate, codec);
    }
}
