package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.ErasableTimers;
import dev.tidewater.api.spi.ForwardingContext;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.SourceMark;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.api.spi.StoredFormats;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Stands around an operator, and deletes all its state and timers for a key. The records are on the left, and the orders to erase on the
 * right, where false is any other change of the table's history, or of a key that a growth has moved. It is behind a {@link TimeOrder}, so an erasure comes between the same two records however far behind either side is.
 *
 * <p>A late record's place is just after the watermark that it met at its source, as its {@link SourceMark} tells. This stage's own watermark
 * is no guide, since it is lower in a backlog. The record is dropped if an erasure lies between its time and that place.
 */
final class Erasable<K, V> implements TimeOrder.Arranging<K, Either<V, Boolean>> {
    /**
     * What erases the keys of a flow.
     *
     * @param outputs each gets a tombstone for an erased key
     */
    record Cause<K>(Table<K, ?> table, List<Output<K, ?>> outputs) {}

    private final Name name;
    private final Operator<K, V> operator;
    private final Codec<V> codec;
    private final List<Output<K, ?>> outputs;
    private final long latenessMillis;
    private final MapSpec<Timer, Boolean> notedTimers;

    /** The time of the last erasure, for as long as a late record from before it can come. */
    private final ValueSpec<Long> erasedAt;

    private final String forgetTag;
    private List<StateSpec> erased = List.of();
    private Set<String> usable = Set.of();

    Erasable(Name name, Operator<K, V> operator, Codec<V> codec, List<Output<K, ?>> outputs, long latenessMillis) {
        this.name = name;
        this.operator = operator;
        this.codec = codec;
        this.outputs = outputs;
        this.latenessMillis = latenessMillis;
        this.notedTimers = new MapSpec<>(name.state(ErasableTimers.STATE), NotedTimers.CODEC, Codecs.BOOLEAN);
        this.erasedAt = new ValueSpec<>(name.state(SourceMark.ERASED_AT), Codecs.LONG);
        this.forgetTag = name.tag("forget");
    }

    @Override
    public Set<Needs> needs() {
        return operator.needs();
    }

    @Override
    public boolean takesLateRecords() {
        return operator.takesLateRecords() || !operator.needs().contains(Needs.EVENT_TIME);
    }

    @Override
    public Map<String, MendRule<?>> mendRules() {
        return operator.mendRules();
    }

    @Override
    public List<StateSpec> states() {
        return Stream.concat(Stream.of(notedTimers, erasedAt), operator.states().stream())
                .toList();
    }

    /** No other operator is in its stage, so the states that are not operators' are its function's. */
    @Override
    public void standBeside(Set<String> operatorsStates, Stage<?, ?> stage) {
        operator.standBeside(operatorsStates, stage);
        erased = stage.states().stream()
                .filter(state -> operator.states().contains(state) || !operatorsStates.contains(state.name()))
                .toList();
        usable = new HashSet<>(StoredExpiry.of(stage).keySet());
        erased.forEach(state -> usable.add(state.name()));
        usable.add(StoredFormats.HELD.name());
    }

    @Override
    public void carryOnWithout(Timer skipped, Context context) {
        if (!skipped.tag().equals(forgetTag)) {
            context.state(notedTimers).remove(skipped);
            operator.carryOnWithout(skipped, new Watched(context));
        }
    }

    /** An erasure comes after the records of its instant. */
    @Override
    public byte[] rankOf(Either<V, Boolean> either) {
        return either.fold(
                value -> {
                    byte[] bytes = codec.encode(value);
                    return ByteBuffer.allocate(1 + bytes.length)
                            .put((byte) 0)
                            .put(bytes)
                            .array();
                },
                order -> new byte[] {1});
    }

    @Override
    public long timeOf(Either<V, Boolean> either, Context context) {
        return isOldHistory(either, context)
                ? Math.max(context.timers().watermarkMillis() + 1, context.timestampMillis())
                : LateChanges.timeOf(either, context);
    }

    /**
     * Whether it is a change from before the erasure was added, and the operator or its table is past its time. All those count just after the higher watermark,
     * which waits for them, and only a key's last says whether it stands deleted.
     */
    private static boolean isOldHistory(Either<?, Boolean> either, Context context) {
        return either instanceof Either.Right
                && SourceMark.of(context)
                        .filter(SourceMark::isHistory)
                        .filter(mark -> mark.metMillis() == SourceMark.LATE_HISTORY
                                || context.timers().isLate(context.timestampMillis() - 1))
                        .isPresent();
    }

    /**
     * Whether it is a change from before the erasure was added, to a key that has state from then. The watermark waits for a load, so any state
     * is. It may hold records of any time, since the operator did not wait for the watermark, and so a row that follows a deletion must save it.
     */
    private boolean meetsUndatedState(Context context) {
        return SourceMark.of(context)
                        .filter(mark -> mark.metMillis() == SourceMark.LOADED_HISTORY)
                        .isPresent()
                && erased.stream().anyMatch(state -> hasAny(state, context));
    }

    private static boolean hasAny(StateSpec state, Context context) {
        if (state instanceof ValueSpec<?> value) {
            return context.state(value).get() != null;
        }
        return state instanceof MapSpec<?, ?> map
                ? context.state(map).scan().first().isPresent()
                : context.state((ListSpec<?>) state).size() > 0;
    }

    @Override
    public void hold(K key, Either<V, Boolean> either, TimeOrder<K, Either<V, Boolean>> order, Context context) {
        if (isOldHistory(either, context)) {
            long millis = timeOf(either, context);
            order.dropWithin(millis, millis, held -> held instanceof Either.Right, context);
            if (either.equals(new Either.Right<V, Boolean>(true))) {
                order.hold(either, millis, context);
            }
            return;
        }
        if (either instanceof Either.Right<V, Boolean> change) {
            LateChanges.Placer<Either<V, Boolean>> placer =
                    (erasure, millis, vacated) -> order.hold(erasure, millis, context);
            if (change.value()) {
                order.changes().hold(either, timeOf(either, context), placer, either, context);
            } else if (meetsUndatedState(context)) {
                order.dropWithin(
                        context.timers().watermarkMillis() + 1,
                        Long.MAX_VALUE - 1,
                        held -> held instanceof Either.Right,
                        context);
            } else {
                order.changes().pullAhead(timeOf(either, context), placer, context);
            }
            return;
        }
        if (order.marked().holdUntilItsTurn(either, context)) {
            return;
        }
        if (latenessMillis == 0 || !context.timers().isLate(context.timestampMillis())) {
            order.hold(either, context);
        } else {
            accept(key, either, context);
        }
    }

    @Override
    public Optional<Timer> takeTimerOf(long millis, Context context) {
        Iterator<Map.Entry<Timer, Boolean>> noted =
                context.state(notedTimers).scan(Timer.inEventTime(millis), null).iterator();
        Timer next = noted.hasNext() ? noted.next().getKey() : null;
        if (next == null || next.domain() != Timer.Domain.EVENT_TIME || next.atMillis() != millis) {
            return Optional.empty();
        }
        context.timers().cancel(next);
        return Optional.of(next);
    }

    /** Takes a late record. The others come by {@link #acceptSome}. */
    @Override
    public void accept(K key, Either<V, Boolean> either, Context context) {
        if (context.timestampMillis() > context.state(erasedAt).orElse(Long.MIN_VALUE)) {
            passOn(key, either, context);
        }
    }

    @Override
    public boolean acceptSome(K key, Either<V, Boolean> either, Budget budget, Context context) {
        if (either instanceof Either.Left<V, Boolean>) {
            passOn(key, either, context);
            return true;
        }
        for (Map.Entry<Timer, Boolean> noted : context.state(notedTimers).scan()) {
            if (!budget.take(noted.getKey().tag().length())) {
                return false;
            }
            new NotedTimers(context, notedTimers).cancel(noted.getKey());
        }
        erase(key, context);
        return true;
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (!timer.tag().equals(forgetTag)) {
            context.state(notedTimers).remove(timer);
            operator.onTimer(key, timer, new Watched(context));
        } else if (context.state(erasedAt).orElse(Long.MIN_VALUE) + latenessMillis <= timer.atMillis()) {
            context.state(erasedAt).clear();
        }
    }

    private void passOn(K key, Either<V, Boolean> either, Context context) {
        operator.accept(key, ((Either.Left<V, Boolean>) either).value(), new Watched(context));
    }

    private void erase(K key, Context context) {
        for (StateSpec state : erased) {
            if (state instanceof ValueSpec<?> value) {
                context.state(value).clear();
            } else if (state instanceof MapSpec<?, ?> map) {
                context.state(map).clear();
            } else {
                context.state((ListSpec<?>) state).clear();
            }
        }
        if (latenessMillis > 0 && StoredFormats.holdsEveryCorrection(context)) {
            // A window may have held records before an upgrade put it behind the erasure.
            context.state(StoredFormats.HELD).clear();
        }
        // The audit records of mends have the key's values too.
        context.state(MendRule.RECORDS).clear();
        outputs.forEach(output -> deleteFrom(output, key, context));
        if (latenessMillis > 0) {
            context.state(erasedAt).set(context.timestampMillis());
            context.timers()
                    .set(Timer.inEventTime(context.timestampMillis() + latenessMillis)
                            .tagged(forgetTag));
        }
    }

    private <R> void deleteFrom(Output<K, R> output, K key, Context context) {
        context.emit(output, OutputRecord.<K, R>tombstone(key));
    }

    /** Keeps the operator from making anything that an erasure would not find. */
    private final class Watched extends ForwardingContext {
        Watched(Context plain) {
            super(plain);
        }

        @Override
        protected KeyState holderOf(StateSpec spec) {
            if (!usable.contains(spec.name())) {
                throw new IllegalStateException("operator " + name + " uses the state '" + spec.name()
                        + "', which an erasure would not find; declare it with inStage(stage -> stage.keeping(...))");
            }
            return plain;
        }

        @Override
        public Timers timers() {
            return new NotedTimers(plain, notedTimers);
        }
    }
}
