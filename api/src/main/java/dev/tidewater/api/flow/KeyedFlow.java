package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.spi.TableLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records grouped by key, for operators with state. Each takes a name that is unique in the job. It names the operator's
 * state, and its stage and internal topic if it has them, so it must stay the same for as long as that state matters.
 */
public final class KeyedFlow<K, V> {
    private final Route<K, V> route;
    private final boolean inTimeOrder;

    KeyedFlow(Route<K, V> route, boolean inTimeOrder) {
        this.route = route;
        this.inTimeOrder = inTimeOrder;
    }

    /** Runs a function with state and timers of its own. */
    public <R> Flow<K, R> process(String name, ProcessFunction<K, V, R> function) {
        return attach(name, null, (named, next) -> new Processing<>(named, function, next));
    }

    /** Combines each record with its key's result so far, and passes on every new result. */
    public Flow<K, V> reduce(String name, BinaryOperator<V> function) {
        return aggregate(name, Aggregate.reducing(route.requireValueCodec(), function));
    }

    /** Adds each record to its key's aggregate, which is the value state of this name, and passes that on. */
    public <A> Flow<K, A> aggregate(String name, Aggregate<? super V, A> aggregate) {
        return attach(name, aggregate.codec(), (named, next) -> new RunningAggregate<>(named, aggregate, next));
    }

    public WindowedFlow<K, V> window(Windows windows) {
        return new WindowedFlow<>(this, windows);
    }

    /**
     * Holds each record until the watermark reaches it, and so gives the next operator a key's records in the order of
     * their timestamps, and then of their bytes. That order is the same in every run, however senders interleave. It costs
     * a stored copy of each record, a timer for each timestamp, and the lateness in latency.
     */
    public KeyedFlow<K, V> inTimeOrder() {
        return new KeyedFlow<>(route, true);
    }

    /**
     * The records of both flows, for any operator: often {@link #process} with a {@link CoProcessFunction}, or a window.
     * They meet in the operator's internal topic, so their own topics need not be partitioned alike.
     */
    public <W> KeyedFlow<K, Either<V, W>> connect(KeyedFlow<K, W> other) {
        return new KeyedFlow<>(route.union(other.route), inTimeOrder || other.inTimeOrder);
    }

    /**
     * Treats each record as its key's new value. Changes with one timestamp apply in the order of their arrival, which for
     * different senders is a race; after {@link #inTimeOrder} they apply in the order of their bytes, and every join with the
     * table is as of event time. A change that is late at its source still reaches the joins, unless it would have to pass an
     * operator with state.
     */
    public Table<K, V> asTable() {
        ToLongFunction<V> field = route.feeds().get(0).late().timeField();
        boolean timedByField =
                route.feeds().stream().anyMatch(feed -> feed.late().timedByField());
        return asTable(new Table.Timing<>(field, false, timedByField && field == null));
    }

    /**
     * As {@link #asTable()}, for a join as of event time when the source's time is a field and an operator has changed the values since.
     *
     * @param time reads that event time from a row, so that a late change does not replace a newer row
     */
    public Table<K, V> asTable(ToLongFunction<V> time) {
        return asTable(new Table.Timing<>(time, false, false));
    }

    private Table<K, V> asTable(Table.Timing<V> timing) {
        route.feeds().forEach(feed -> feed.stage().builder().readingTable());
        Route<K, Optional<V>> changes = route.map(Optional::of, Packing.optional(valueCodec()));
        return new Table<>(
                new KeyedFlow<>(changes, inTimeOrder),
                new KeyedFlow<>(changes.withLate(), inTimeOrder),
                timing,
                () -> route.feeds().forEach(feed -> feed.stage().needWholeBacklog()));
    }

    /**
     * Joins each record with its key's row, and needs no event time. A new job loads the table first. After that a record waits until
     * the table has caught up with it. If the job is behind, the record sees the last change whose Kafka timestamp is not after its own.
     *
     * @param joiner is given an empty row if the table has none for the key, so that no record is lost unseen
     */
    public <T, R> Flow<K, R> join(String name, Table<K, T> table, BiFunction<V, Optional<T>, R> joiner) {
        KeyedFlow<K, Optional<T>> changes = table.allChanges();
        KeyedFlow<K, Either<V, Optional<T>>> both = connect(changes);
        if (both.inTimeOrder && table.timing().isHidden()) {
            throw new IllegalArgumentException(
                    "operator " + name + " could not tell whether a late change is older than its row,"
                            + " since the table's time is a field and an operator has changed its values;"
                            + " keep that time in the row, and make the table with asTable(row -> itsTime)");
        }
        ToLongFunction<T> timeField = both.inTimeOrder ? table.timing().field() : null;
        boolean ordersTombstones = timeField != null && table.timing().hasTombstones();
        boolean backdates = changes.route.feeds().stream().allMatch(Feed::isLateByTheClock);
        Name claimed = route.pipeline().claim(name);
        Branches<K, R> results = new Branches<>();
        TableJoin<K, V, T, R> operator = new TableJoin<>(
                claimed,
                changes.valueCodec(),
                changes.inTimeOrder,
                timeField,
                ordersTombstones,
                backdates,
                joiner,
                results);
        Flow<K, R> joined = both.attach(claimed, operator, results, null);
        if (both.inTimeOrder) {
            table.needEveryChange();
            changes.route.feeds().stream()
                    .filter(rows -> rows.late().getHere())
                    .forEach(rows -> rows.stage().builder().readingVersions());
        } else {
            joined.stage().lookUp(operator.asLookup(startAfter(changes.route)));
        }
        joined.stage()
                .joinsStreamFrom(
                        route.feeds().stream().<StagePlan<?, ?>>map(Feed::stage).toList());
        return joined;
    }

    /**
     * Joins each record with the table as it was at the record's timestamp, changes at that very time included. Results
     * wait for the watermarks of both sides, and do not depend on which side is read first. The rows that the table's topic holds
     * when a new job begins may be in any order.
     */
    public <T, R> Flow<K, R> joinAsOf(String name, Table<K, T> table, BiFunction<V, Optional<T>, R> joiner) {
        return inTimeOrder().join(name, table, joiner);
    }

    /**
     * Joins each record with each of the other flow's whose timestamp is from {@code lower} to {@code upper} after its
     * own, both included; either may be negative. A result has the later of the two timestamps, and comes when the
     * watermark reaches that. Records are deleted once nothing can match them.
     */
    public <W, R> Flow<K, R> intervalJoin(
            String name, KeyedFlow<K, W> other, Duration lower, Duration upper, BiFunction<V, W, R> joiner) {
        IntervalJoin.Bounds bounds = IntervalJoin.Bounds.of(lower, upper);
        return connect(other)
                .inTimeOrder()
                .attach(
                        name,
                        null,
                        (named, next) ->
                                new IntervalJoin<>(named, bounds, valueCodec(), other.valueCodec(), joiner, next));
    }

    KeyedFlow<K, V> withLate() {
        return new KeyedFlow<>(route.withLate(), inTimeOrder);
    }

    Codec<V> valueCodec() {
        return route.requireValueCodec();
    }

    <R> Flow<K, R> attach(
            String text, @Nullable Codec<R> resultCodec, BiFunction<Name, Sink<K, R>, Operator<K, V>> make) {
        Name name = route.pipeline().claim(text);
        Branches<K, R> results = new Branches<>();
        return attach(name, make.apply(name, results), results, resultCodec);
    }

    /** Has a new job load a table before it reads the sources of these records. */
    private TableLookup.Sides startAfter(Route<K, ?> table) {
        List<String> waiting = new ArrayList<>();
        for (Feed<K, V> stream : route.feeds()) {
            table.feeds().forEach(rows -> stream.stage().startAfter(rows.stage(), waiting));
        }
        return new TableLookup.Sides(
                route.senders(), table.senders(), List.copyOf(waiting), route.sharesKeyOrderWith(table));
    }

    private <R> Flow<K, R> attach(
            Name name, Operator<K, V> operator, Branches<K, R> results, @Nullable Codec<R> resultCodec) {
        StagePlan<K, ?> stage =
                route.leadTo(name, inTimeOrder ? new TimeOrder<>(name, valueCodec(), operator) : operator);
        return new Flow<>(
                new Place<>(route.pipeline(), stage, route.keyCodec(), false, false),
                results,
                LateRecords.none(),
                resultCodec);
    }
}
