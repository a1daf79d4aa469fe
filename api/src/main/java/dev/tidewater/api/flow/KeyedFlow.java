package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Output;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.TableLookup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Records grouped by key, for operators with state. Each takes a name that is unique in the job. It names the operator's
 * state, and its stage and internal topic if it has them, so it must stay the same for as long as that state matters.
 */
public final class KeyedFlow<K, V> {
    private final Route<K, V> route;
    private final boolean inTimeOrder;
    private final Erasable.@Nullable Cause<K> erasure;

    KeyedFlow(Route<K, V> route, boolean inTimeOrder) {
        this(route, inTimeOrder, null);
    }

    private KeyedFlow(Route<K, V> route, boolean inTimeOrder, Erasable.@Nullable Cause<K> erasure) {
        this.route = route;
        this.inTimeOrder = inTimeOrder;
        this.erasure = erasure;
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
        return attach(name, aggregate.codec(), (named, next) -> new RunningAggregate<>(named, aggregate, false, next));
    }

    // Spreads a hot key's work over its senders. Off by default, since a running aggregate then no longer gives a
    // result for each record. Turn it on behind a keyBy if only the latest total matters. The gain is in
    // journal/decisions/everyday-operators.md.
    /** Lets the senders add up a key's records before they go to a running aggregate, as they do for windows. */
    public CombinedFlow<K, V> combined() {
        if (inTimeOrder || isErased()) {
            throw new IllegalArgumentException(
                    "combined() cannot go with inTimeOrder() or erasedBy(...), which must see each record");
        }
        return new CombinedFlow<>(this);
    }

    /**
     * Passes on a key's first record, and drops its others until that one is older than {@code memory}. A record that is dropped does not
     * prolong that time.
     *
     * @param memory in event time the results are the same in a backlog. In processing time a stop counts too
     */
    public Flow<K, V> deduplicate(String name, Ttl memory) {
        return deduplicate(name, named -> Deduplication.byKey(named, memory));
    }

    /** The same for each id among a key's records. A record whose id is null is a bad record. */
    public <I> Flow<K, V> deduplicate(String name, Function<? super V, ? extends I> id, Codec<I> idCodec, Ttl memory) {
        return deduplicate(name, named -> Deduplication.byId(named, id, idCodec, memory));
    }

    private Flow<K, V> deduplicate(String name, Function<Name, Deduplication.Memory<V>> memoryOf) {
        Deduplication.Memory<V> memory = memoryOf.apply(new Name(name));
        return this.<V>attach(name, route.valueCodec(), (named, next) -> new Deduplication<>(memory, next))
                .inStage(memory.declaration()::accept);
    }

    /**
     * Keeps the latest record of each id among a key's records, and passes on the {@code n} with the highest scores whenever those change.
     * A record retracts the one before it with its id, so scores may fall. Equal scores are in the order of their ids' bytes.
     * To delete rows too, use {@link Table#topN}.
     */
    public <I> Flow<K, List<V>> topN(
            String name,
            int n,
            Function<? super V, ? extends I> id,
            Codec<I> idCodec,
            ToLongFunction<? super V> score) {
        return rank(name, new TopN.Rule<>(n, id, idCodec, Optional::of, valueCodec(), score), null);
    }

    /**
     * The same for keys that end, such as days. A key's ranking is deleted when a window with that end would be.
     *
     * @param endMillis gives an event time that is after all the records of a key
     */
    public <I> Flow<K, List<V>> topN(
            String name,
            int n,
            Function<? super V, ? extends I> id,
            Codec<I> idCodec,
            ToLongFunction<? super V> score,
            ToLongFunction<? super K> endMillis) {
        return rank(
                name,
                new TopN.Rule<>(n, id, idCodec, Optional::of, valueCodec(), score),
                new TopN.End<>(endMillis, allowedLatenessMillis()));
    }

    <I, T> Flow<K, List<T>> rank(String name, TopN.Rule<V, I, T> rule, TopN.@Nullable End<K> end) {
        return attach(name, Packing.list(rule.rowCodec()), (named, next) -> new TopN<>(named, rule, end, next));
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
        return new KeyedFlow<>(route, true, erasure);
    }

    /**
     * Deletes all the state and timers that the next operator has for a key, when the key's row is deleted from a table. That happens at the
     * tombstone's time: the key's earlier records count and its earlier windows close, and later records begin anew. So records
     * wait for the watermark, as after {@link #inTimeOrder}. A function must declare its state.
     *
     * @param outputs each gets a tombstone for the key, behind the operator's last result for it
     */
    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only copied.
    public final KeyedFlow<K, V> erasedBy(Table<K, ?> table, Output<K, ?>... outputs) {
        requireNoErasure();
        return new KeyedFlow<>(route, inTimeOrder, new Erasable.Cause<>(table, List.of(outputs)));
    }

    /**
     * The records of both flows, for any operator: often {@link #process} with a {@link CoProcessFunction}, or a window.
     * They meet in the operator's internal topic, so their own topics need not be partitioned alike.
     */
    public <W> KeyedFlow<K, Either<V, W>> connect(KeyedFlow<K, W> other) {
        requireNoErasure();
        other.requireNoErasure();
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
        requireNoErasure();
        route.feeds().forEach(feed -> feed.stage().makeTable());
        Route<K, Optional<V>> changes = route.map(Optional::of, Packing.optional(valueCodec()));
        return new Table<>(
                new KeyedFlow<>(changes, inTimeOrder),
                new KeyedFlow<>(changes.withLate(), inTimeOrder),
                timing,
                history -> route.feeds().forEach(feed -> feed.stage().needOfItsRecords(history)));
    }

    /**
     * Joins each record with its key's row, and needs no event time. A new job loads the table first. After that a record waits until
     * the table has caught up with it. If the job is behind, the record sees the last change whose Kafka timestamp is not after its own.
     *
     * @param joiner is given an empty row if the table has none for the key, so that no record is lost unseen
     */
    public <T, R> Flow<K, R> join(String name, Table<K, T> table, BiFunction<V, Optional<T>, R> joiner) {
        table.requireHistory(name);
        KeyedFlow<K, Optional<T>> changes = table.allChanges();
        KeyedFlow<K, Either<V, Optional<T>>> both = connect(changes);
        if (both.inTimeOrder) {
            table.needVersions(name);
        }
        if (both.inTimeOrder && table.timing().isHidden()) {
            throw new IllegalArgumentException(
                    "operator " + name + " could not tell whether a late change is older than its row,"
                            + " since the table's time is a field and an operator has changed its values;"
                            + " keep that time in the row, and make the table with asTable(row -> itsTime)");
        }
        ToLongFunction<T> timeField = both.inTimeOrder ? table.timing().field() : null;
        boolean ordersTombstones = timeField != null && table.timing().hasTombstones();
        List<String> speltBy =
                changes.route.mergesSpellings() && changes.route.isAsSent() ? changes.route.senders() : List.of();
        boolean backdates = changes.route.feeds().stream().allMatch(Feed::isLateByTheClock);
        Name claimed = route.pipeline().claim(name);
        Branches<K, R> results = new Branches<>();
        TableJoin<K, V, T, R> operator = new TableJoin<>(
                claimed,
                changes.valueCodec(),
                changes.inTimeOrder,
                timeField,
                ordersTombstones ? new HeldChanges<>(claimed, new Either.Right<>(Optional.empty()), speltBy) : null,
                backdates,
                both.inTimeOrder ? allowedLatenessMillis() : 0,
                arrival(),
                joiner,
                results);
        Arrival emitted = both.inTimeOrder && arrival() == Arrival.MERGED ? Arrival.IN_TURN : arrival();
        Flow<K, R> joined = both.attach(claimed, operator, results, null, emitted);
        if (!both.inTimeOrder) {
            boolean keepsArrivalOrder = route.keepsSourceKey() && !route.mergesSpellings();
            joined.stage()
                    .lookUp(operator.asLookup(
                            startAfter(changes.route),
                            keepsArrivalOrder,
                            changes.route.isAsSent(),
                            changes.route.mergesSpellings()));
        }
        joined.stage().joinsStreamFrom(route);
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
        return intervalJoin(name, other, lower, upper, new IntervalJoin.Results<>(joiner, null, null));
    }

    /**
     * As {@link #intervalJoin}, and a record of this flow that finds no partner gives one result with an empty one. That result comes when
     * the watermark reaches the end of the record's interval, and has that time, or the record's own if that is later.
     */
    public <W, R> Flow<K, R> leftIntervalJoin(
            String name, KeyedFlow<K, W> other, Duration lower, Duration upper, BiFunction<V, Optional<W>, R> joiner) {
        IntervalJoin.Results<V, W, R> results = new IntervalJoin.Results<>(
                (left, right) -> joiner.apply(left, Optional.of(right)),
                left -> joiner.apply(left, Optional.empty()),
                null);
        return intervalJoin(name, other, lower, upper, results);
    }

    /** As {@link #leftIntervalJoin}, for the records of both flows. This is a full outer join. */
    public <W, R> Flow<K, R> outerIntervalJoin(
            String name,
            KeyedFlow<K, W> other,
            Duration lower,
            Duration upper,
            BiFunction<Optional<V>, Optional<W>, R> joiner) {
        IntervalJoin.Results<V, W, R> results = new IntervalJoin.Results<>(
                (left, right) -> joiner.apply(Optional.of(left), Optional.of(right)),
                left -> joiner.apply(Optional.of(left), Optional.empty()),
                right -> joiner.apply(Optional.empty(), Optional.of(right)));
        return intervalJoin(name, other, lower, upper, results);
    }

    private <W, R> Flow<K, R> intervalJoin(
            String name, KeyedFlow<K, W> other, Duration lower, Duration upper, IntervalJoin.Results<V, W, R> results) {
        IntervalJoin.Bounds bounds = IntervalJoin.Bounds.of(lower, upper);
        Flow<K, R> joined = connect(other)
                .inTimeOrder()
                .attach(
                        name,
                        null,
                        (named, next) ->
                                new IntervalJoin<>(named, bounds, valueCodec(), other.valueCodec(), results, next));
        if (results.ofLeft() != null) {
            joined.stage().builder().givingResultsAloneFor(route.senders());
        }
        if (results.ofRight() != null) {
            joined.stage().builder().givingResultsAloneFor(other.route.senders());
        }
        return joined;
    }

    /** For an operator that keeps the rows of tables, and takes their changes as they come. */
    Route<K, V> inArrivalOrder(String user) {
        if (inTimeOrder) {
            throw new IllegalArgumentException(user + " takes a table's changes as they arrive, so it would ignore"
                    + " inTimeOrder(); put reduce(name, (earlier, later) -> later).byKey() between that and asTable()");
        }
        return route;
    }

    KeyedFlow<K, V> withLate() {
        return new KeyedFlow<>(route.withLate(), inTimeOrder);
    }

    /** Has a new job take each row of these changes at its own time, in whatever order they are. */
    void readVersions() {
        route.feeds().stream()
                .filter(rows -> rows.late().getHere())
                .forEach(rows -> rows.stage().builder().readingVersions());
    }

    long allowedLatenessMillis() {
        return route.allowedLatenessMillis();
    }

    Arrival arrival() {
        return route.arrival();
    }

    boolean isErased() {
        return erasure != null;
    }

    /** The rule for a window with updates that is about to be attached. The windows before it then give it their records' turns. */
    CorrectionRule correctionRule(boolean merges) {
        senders().forEach(sender -> sender.leadToTurnsAt(route.home() == null ? Integer.MAX_VALUE : route.depth()));
        return new CorrectionRule(isErased(), merges, arrival(), route.depth());
    }

    /** Null if the values have none, or have the codec of an input, which need not be able to write. */
    @Nullable
    Codec<V> codecToStoreWith() {
        return route.home() != null && route.depth() == 0 ? null : route.valueCodec();
    }

    Codec<V> valueCodec() {
        return route.requireValueCodec();
    }

    <R> Flow<K, R> attach(
            String text, @Nullable Codec<R> resultCodec, BiFunction<Name, Sink<K, R>, Operator<K, V>> make) {
        Name name = route.pipeline().claim(text);
        Branches<K, R> results = new Branches<>();
        Operator<K, V> operator = make.apply(name, results);
        boolean emitsInTurn =
                isErased() || operator instanceof UpdatingWindows<K, V, ?> || arrival() == Arrival.IN_TURN;
        return attach(name, operator, results, resultCodec, emitsInTurn ? Arrival.IN_TURN : Arrival.SEQUENCED);
    }

    /** Has a new job load a table before it reads the sources of these records. */
    TableLookup.Sides startAfter(Route<?, ?> table) {
        List<String> waiting = new ArrayList<>();
        for (Feed<K, V> stream : route.feeds()) {
            table.feeds().forEach(rows -> stream.stage().startAfter(rows.stage(), waiting));
        }
        return new TableLookup.Sides(
                route.senders(), table.senders(), List.copyOf(waiting), route.sharesKeyOrderWith(table));
    }

    private <R> Flow<K, R> attach(
            Name name,
            Operator<K, V> operator,
            Branches<K, R> results,
            @Nullable Codec<R> resultCodec,
            Arrival emitted) {
        StagePlan<K, ?> stage = erasure != null
                ? leadToErasable(name, operator, erasure)
                : route.leadTo(name, inTimeOrder ? new TimeOrder<>(name, valueCodec(), operator) : operator);
        // A job's own function may be a join.
        boolean mayPair = operator instanceof IntervalJoin || operator.needs().contains(Operator.Needs.WHOLE_CONTEXT);
        if (route.home() == null && !mayPair) {
            stage.builder().givingResultsAloneFor(route.senders());
        }
        return new Flow<>(
                new Place<>(
                        route.pipeline(),
                        stage,
                        route.keyCodec(),
                        erasure == null,
                        erasure == null ? route.depth() + 1 : 1,
                        emitted),
                results,
                LateRecords.none(),
                resultCodec);
    }

    private StagePlan<K, ?> leadToErasable(Name name, Operator<K, V> operator, Erasable.Cause<K> cause) {
        if (inTimeOrder && allowedLatenessMillis() > 0) {
            throw Route.refusingLateRecords(name.text());
        }
        cause.table().requireHistory(name.text());
        cause.table().needVersions(name.text());
        Route<K, Either<V, Boolean>> both =
                route.union(deletionsOf(cause.table().allChanges()));
        Erasable<K, V> erasable =
                new Erasable<>(name, operator, valueCodec(), cause.outputs(), allowedLatenessMillis());
        StagePlan<K, ?> stage = both.leadTo(name, new TimeOrder<>(name, both.requireValueCodec(), erasable));
        cause.outputs().forEach(stage.builder()::writing);
        if (operator instanceof Processing<K, V, ?> function && function.handlesTimers()) {
            stage.builder().erasingFunctionsTimers();
        }
        senders().forEach(sender -> sender.leadToTurnsAt(Integer.MAX_VALUE));
        stage.joinsStreamFrom(route);
        return stage;
    }

    /** A moved key's other changes come too, since they may pull a late deletion ahead. See {@link LateChanges}. */
    private static <K, T> Route<K, Boolean> deletionsOf(KeyedFlow<K, Optional<T>> changes) {
        return changes.route
                .filter((change, context) -> change.isEmpty()
                        || SourceMark.of(context)
                                .filter(mark -> mark.generation() > 0 || mark.isHistory())
                                .isPresent())
                .map(Optional::isEmpty, Codecs.BOOLEAN);
    }

    private List<StagePlan<?, ?>> senders() {
        return route.feeds().stream().<StagePlan<?, ?>>map(Feed::stage).toList();
    }

    private void requireNoErasure() {
        if (erasure != null) {
            throw new IllegalArgumentException(
                    "erasedBy(...) must be followed by process, reduce, aggregate or a window; a join deletes a row by itself");
        }
    }
}
