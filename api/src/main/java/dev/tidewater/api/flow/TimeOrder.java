package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.SkippedTimer;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Holds records back, and gives another operator a key's records of one instant when the watermark reaches it.
 *
 * <p>An instant that is too large for one call takes several. They first move its records to a map that sorts them, and then pass
 * them on from there.
 */
final class TimeOrder<K, V> implements Operator<K, V> {
    /** An operator that settles the order within an instant for itself. Any other gets records in the order of their bytes. */
    interface Arranging<K, V> extends Operator<K, V> {
        /** Records come in the order of these bytes, and then of their arrival. */
        byte[] rankOf(V value);

        /** Has a record held back as it arrives, and may rearrange the others. */
        default void hold(K key, V value, TimeOrder<K, V> order, Context context) {
            order.hold(value, context);
        }

        /** Whether {@link #hold} may have {@linkplain MarkedRecords#note noted} a record's mark. */
        default boolean notesMarks() {
            return false;
        }

        /** Cancels and returns one of the timers that it has for an instant, if any is left. A marked record comes after them all. */
        default Optional<Timer> takeTimerOf(long millis, Context context) {
            return Optional.empty();
        }

        /** Forgets how far it had come with the record of the call's instant that is given up. */
        default void onRecordGivenUp(Context context) {}

        /** Returns false if the budget ran out. The next call then gives it the same record, to go on with. */
        default boolean acceptSome(K key, V value, Budget budget, Context context) {
            accept(key, value, context);
            return true;
        }
    }

    private interface Taker<V> {
        /** Returns how many of the sorted records it is done with. See {@link Budget#resumes}. */
        int take(List<Map.Entry<byte[], V>> records, boolean resumes);
    }

    private record Portion<P, V>(List<Map.Entry<P, V>> entries, boolean isLast) {}

    /** A record is written under its rank, so a whole large one would take a call over what it may write. */
    private static final int MAX_RANK_BYTES = 1 << 20;

    /** Stands for the count of an instant that takes several calls. No more of its records can arrive. */
    private static final long SORTING = -1;

    private final MapSpec<Long, Long> counts;
    private final MapSpec<Position, V> waiting;
    private final MapSpec<byte[], V> sorted;
    private final MarkedRecords<V> marked;
    private final LateChanges<V> changes;
    private final String tag;
    private final Operator<K, V> operator;
    private final Set<Needs> needs = new HashSet<>();

    TimeOrder(Name name, Codec<V> codec, Operator<K, V> operator) {
        this.counts = new MapSpec<>(name.state("waiting-counts"), Codecs.LONG, Codecs.LONG);
        this.waiting = new MapSpec<>(name.state("waiting"), Position.CODEC, codec);
        this.sorted = new MapSpec<>(name.state("waiting-sorted"), Codecs.BYTES, codec);
        this.marked = new MarkedRecords<>(name, counts, sorted);
        this.changes = new LateChanges<>(name, waiting, sorted);
        this.tag = name.tag("w");
        this.operator = operator;
        needs.add(Needs.EVENT_TIME);
        needs.addAll(operator.needs());
    }

    @Override
    public Map<String, MendRule<?>> mendRules() {
        return operator.mendRules();
    }

    @Override
    public List<StateSpec> states() {
        return Stream.concat(Stream.of(counts, waiting, sorted), operator.states().stream())
                .toList();
    }

    @Override
    public List<String> ordersRowsFrom() {
        return operator.ordersRowsFrom();
    }

    @Override
    public void standBeside(Set<String> operatorsStates, Stage<?, ?> stage) {
        operator.standBeside(operatorsStates, stage);
    }

    /** Its place in the order is gone, so only an operator that arranges its records can take a late one. */
    @Override
    public boolean takesLateRecords() {
        return operator instanceof Arranging<K, V> && operator.takesLateRecords();
    }

    @Override
    public long timeOf(V value, Context context) {
        return operator.timeOf(value, context);
    }

    @Override
    public Optional<Timer> successorOf(Timer skipped) {
        return Optional.of(SkippedTimer.inPlaceOf(skipped).toTimer());
    }

    @Override
    public Optional<Partials<K, V, ?>> partials() {
        return operator.partials().map(Partials::uncombined);
    }

    @Override
    public Set<Needs> needs() {
        return needs;
    }

    @Override
    public void accept(K key, V value, Context context) {
        if (operator instanceof Arranging<K, V> arranging) {
            arranging.hold(key, value, this, context);
        } else {
            hold(value, context);
        }
    }

    /** Puts a record behind the others of the call's time. */
    Position hold(V value, Context context) {
        return hold(value, context.timestampMillis(), context);
    }

    /** @param millis must be after the watermark */
    Position hold(V value, long millis, Context context) {
        long count = context.state(counts).getOrDefault(millis, 0L);
        if (count == 0) {
            context.timers().set(Timer.inEventTime(millis).tagged(tag));
        }
        context.state(counts).put(millis, count + 1);
        Position position = new Position(millis, count);
        context.state(waiting).put(position, value);
        return position;
    }

    MarkedRecords<V> marked() {
        return marked;
    }

    LateChanges<V> changes() {
        return changes;
    }

    /** Drops a record and returns it, unless its instant has begun. */
    Optional<V> take(Position position, Context context) {
        Optional<V> value = Optional.ofNullable(context.state(waiting).get(position));
        drop(position, context);
        return value;
    }

    /** Both instants count, and none between them may have begun to be released. */
    void dropWithin(long firstMillis, long lastMillis, Predicate<V> isDropped, Context context) {
        context.state(waiting).entries(Position.firstOf(firstMillis), Position.firstOf(lastMillis + 1)).stream()
                .filter(entry -> isDropped.test(entry.getValue()))
                .forEach(entry -> drop(entry.getKey(), context));
    }

    void drop(Position position, Context context) {
        context.state(waiting).remove(position);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (timer.tag().equals(tag)) {
            release(key, timer.atMillis(), context);
        } else if (isBehindRecords(timer, context)) {
            // One of the records may cancel this timer.
            context.timers().set(timer);
            release(key, timer.atMillis(), context);
        } else if (changes.owns(timer)) {
            changes.onTimer(timer, context);
        } else if (!marked.owns(timer)) {
            operator.onTimer(key, timer, context);
        } else {
            takeTimerBefore(timer, context)
                    .ifPresentOrElse(
                            first -> operator.onTimer(key, first, context),
                            () -> marked.take(timer, context).ifPresent(value -> operator.accept(key, value, context)));
        }
    }

    @Override
    public void onSkipped(K key, SkippedTimer skip, Context context) {
        Timer timer = skip.original();
        if (isBehindRecords(timer, context)) {
            searchInstant(key, skip, context);
        } else if (changes.owns(timer)) {
            changes.onTimer(timer, context);
        } else if (skip.step() == 0 && marked.owns(timer)) {
            takeTimerBefore(timer, context)
                    .ifPresentOrElse(
                            first -> operator.onSkipped(key, SkippedTimer.inPlaceOf(first), context),
                            () -> marked.take(timer, context).ifPresent(value -> giveUp(value, context)));
        } else if (skip.step() == 0 && !timer.tag().equals(tag)) {
            operator.onSkipped(key, skip, context);
        }
    }

    /** An instant's records come before its timers, whatever their tags. */
    private boolean isBehindRecords(Timer timer, Context context) {
        return timer.domain() == Timer.Domain.EVENT_TIME
                && context.state(counts).get(timer.atMillis()) != null;
    }

    /** If the operator has a timer that comes before a marked record's, the record's is set again. */
    private Optional<Timer> takeTimerBefore(Timer ofMarked, Context context) {
        Optional<Timer> first = operator instanceof Arranging<K, V> arranging
                ? arranging.takeTimerOf(ofMarked.atMillis(), context)
                : Optional.empty();
        first.ifPresent(timer -> context.timers().set(ofMarked));
        return first;
    }

    /** Takes one step in the search for the record that fails. One that is alone needs no search, which spares a second hang. */
    private void searchInstant(K key, SkippedTimer skip, Context context) {
        long millis = skip.original().atMillis();
        boolean isOwn = skip.original().tag().equals(tag);
        if (!isOwn && skip.step() == 0) {
            context.timers().set(skip.original());
        }
        if (skip.isFound() || (isOwn && context.state(counts).getOrDefault(millis, 0L) == 1)) {
            Taker<V> dropFirst = (records, resumes) -> {
                records.stream().findFirst().ifPresent(first -> giveUp(open(first, context), context));
                return Math.min(1, records.size());
            };
            release(Timer.inEventTime(millis).tagged(tag), dropFirst, context);
        } else {
            Taker<V> tryFirst = (records, resumes) ->
                    passOn(key, records.subList(0, Math.min(1, records.size())), resumes, context);
            release(skip.nextStep().toTimer(), tryFirst, context);
        }
    }

    private void giveUp(V value, Context context) {
        SkippedTimer.giveUp(waiting.valueCodec().encode(value), context);
        if (operator instanceof Arranging<K, V> arranging) {
            arranging.onRecordGivenUp(context);
        }
    }

    private void release(K key, long millis, Context context) {
        Taker<V> passOn = (records, resumes) -> passOn(key, records, resumes, context);
        release(Timer.inEventTime(millis).tagged(tag), passOn, context);
    }

    /** Does one call's worth of a timer's instant, and sets that timer if that is not all. */
    private void release(Timer forTheRest, Taker<V> taker, Context context) {
        long millis = SkippedTimer.originalOf(forTheRest).atMillis();
        MapState<Position, V> arrived = context.state(waiting);
        MapState<byte[], V> ordered = context.state(sorted);
        Portion<Position, V> portion =
                portionOf(arrived.scan(Position.firstOf(millis), Position.firstOf(millis + 1)), context);
        List<Map.Entry<byte[], V>> records = new ArrayList<>();
        for (Map.Entry<Position, V> entry : portion.entries()) {
            arrived.remove(entry.getKey());
            records.add(Map.entry(sortKeyOf(entry), entry.getValue()));
        }
        records.sort(Map.Entry.comparingByKey(Arrays::compareUnsigned));
        // While the first record to arrive is there, no call has begun on the instant. That saves a read, which can
        // miss.
        boolean isUntouched =
                !records.isEmpty() && portion.entries().get(0).getKey().number() == 0;
        boolean isWhole =
                portion.isLast() && (isUntouched || context.state(counts).getOrDefault(millis, 0L) != SORTING);
        boolean isDone;
        if (isWhole || !records.isEmpty()) {
            List<Map.Entry<byte[], V>> rest = records.subList(isWhole ? taker.take(records, false) : 0, records.size());
            rest.forEach(entry -> ordered.put(entry.getKey(), entry.getValue()));
            isDone = rest.isEmpty();
        } else {
            Portion<byte[], V> next =
                    portionOf(ordered.scan(Codecs.LONG.encode(millis), Codecs.LONG.encode(millis + 1)), context);
            int passed = taker.take(next.entries(), true);
            next.entries().subList(0, passed).forEach(entry -> ordered.remove(entry.getKey()));
            isDone = next.isLast() && passed == next.entries().size();
        }
        if (isDone) {
            context.state(counts).remove(millis);
        } else {
            context.state(counts).put(millis, SORTING);
            context.timers().set(forTheRest);
        }
    }

    /** Returns how many of the records the operator is done with. */
    private int passOn(K key, List<Map.Entry<byte[], V>> records, boolean resumes, Context context) {
        Budget budget = new Budget(resumes, context);
        for (int i = 0; i < records.size(); i++) {
            if (i > 0 && budget.hasMadeEnough()) {
                return i;
            }
            V value = open(records.get(i), context);
            if (!(operator instanceof Arranging<K, V> arranging)) {
                operator.accept(key, value, context);
            } else if (!arranging.acceptSome(key, value, budget, context)) {
                return i;
            }
        }
        return records.size();
    }

    /** A sort key ends with its record's number. */
    private V open(Map.Entry<byte[], V> record, Context context) {
        if (operator instanceof Arranging<K, V> arranging && arranging.notesMarks()) {
            byte[] sortKey = record.getKey();
            marked.takeNote(Codecs.LONG.decode(sortKey, sortKey.length - Long.BYTES, Long.BYTES), context);
        }
        return record.getValue();
    }

    private <P> Portion<P, V> portionOf(Scan<Map.Entry<P, V>> scan, Context context) {
        List<Map.Entry<P, V>> entries = new ArrayList<>();
        Budget budget = new Budget(false, context);
        for (Map.Entry<P, V> entry : scan) {
            if (!budget.take(waiting.valueCodec().encode(entry.getValue()).length)) {
                return new Portion<>(entries, false);
            }
            entries.add(entry);
        }
        return new Portion<>(entries, true);
    }

    private byte[] rankOf(V value) {
        return operator instanceof Arranging<K, V> arranging
                ? arranging.rankOf(value)
                : waiting.valueCodec().encode(value);
    }

    /** A digest stands for the rest, so that the order still depends on the records alone. */
    private static byte[] shortened(byte[] rank) {
        if (rank.length <= MAX_RANK_BYTES) {
            return rank;
        }
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(rank);
            return ByteBuffer.allocate(MAX_RANK_BYTES + digest.length)
                    .put(rank, 0, MAX_RANK_BYTES)
                    .put(digest)
                    .array();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }

    /** Sorts by time, rank and arrival. A rank ends with two zeros, and a zero within it is followed by a one. */
    private byte[] sortKeyOf(Map.Entry<Position, V> entry) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(Codecs.LONG.encode(entry.getKey().millis()));
        for (byte next : shortened(rankOf(entry.getValue()))) {
            out.write(next);
            if (next == 0) {
                out.write(1);
            }
        }
        out.writeBytes(new byte[2]);
        out.writeBytes(Codecs.LONG.encode(entry.getKey().number()));
        return out.toByteArray();
    }
}
