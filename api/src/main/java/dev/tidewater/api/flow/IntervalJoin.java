package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins records that a {@link TimeOrder} gives it. A pair is made when its later record comes, so it has that record's
 * timestamp in every run, and windows after the join are as repeatable as those before.
 */
final class IntervalJoin<K, A, B, R> implements TimeOrder.Arranging<K, Either<A, B>> {
    /** How much later than the left record the right one may be, in milliseconds. */
    record Bounds(long lower, long upper) {
        static Bounds of(Duration lower, Duration upper) {
            if (lower.compareTo(upper) > 0) {
                throw new IllegalArgumentException(
                        "a join's interval from " + lower + " to " + upper + " is empty; swap the two");
            }
            return new Bounds(Spans.millis("a join's lower bound", lower), Spans.millis("a join's upper bound", upper));
        }
    }

    /** What a pair gives, and what a record without a partner gives, if its side is an outer one. */
    record Results<A, B, R>(
            BiFunction<A, B, R> ofPair,
            @Nullable Function<A, R> ofLeft,
            @Nullable Function<B, R> ofRight) {}

    private final Bounds bounds;
    private final RecentRecords<A> lefts;
    private final RecentRecords<B> rights;
    private final UnmatchedRecords<A, R> unmatchedLefts;
    private final UnmatchedRecords<B, R> unmatchedRights;
    private final BiFunction<A, B, R> joiner;
    private final Sink<K, R> next;

    IntervalJoin(Name name, Bounds bounds, Codec<A> left, Codec<B> right, Results<A, B, R> results, Sink<K, R> next) {
        this.bounds = bounds;
        this.lefts = new RecentRecords<>(name, "left", left, bounds.upper(), bounds.upper() >= 0);
        this.rights = new RecentRecords<>(name, "right", right, -bounds.lower(), bounds.lower() < 0);
        this.unmatchedLefts = new UnmatchedRecords<>(name, "left", left, bounds.upper(), results.ofLeft());
        this.unmatchedRights = new UnmatchedRecords<>(name, "right", right, -bounds.lower(), results.ofRight());
        this.joiner = results.ofPair();
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return Stream.of(lefts.states(), rights.states(), unmatchedLefts.states(), unmatchedRights.states())
                .flatMap(Function.identity())
                .toList();
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.EVENT_TIME);
    }

    /** An instant's left records go first, so its right ones find them among those that are kept. */
    @Override
    public byte[] rankOf(Either<A, B> value) {
        return new byte[] {(byte) (value instanceof Either.Left ? 0 : 1)};
    }

    @Override
    public void accept(K key, Either<A, B> value, Context context) {
        throw new IllegalStateException("an interval join takes records only in time order");
    }

    @Override
    public boolean acceptSome(K key, Either<A, B> value, Budget budget, Context context) {
        long now = context.timestampMillis();
        return value.fold(
                left -> {
                    RecentRecords.Stretch<B> partners = rights.between(now + bounds.lower(), now + bounds.upper());
                    Consumer<B> pair = right -> next.accept(key, joiner.apply(left, right), context);
                    boolean isDone = lefts.pairAndKeep(left, partners, pair, budget, context);
                    if (isDone) {
                        unmatchedLefts.keepIfAlone(left, partners, context);
                        unmatchedRights.forget(partners, context);
                    }
                    return isDone;
                },
                right -> {
                    RecentRecords.Stretch<A> partners = lefts.between(now - bounds.upper(), now - bounds.lower());
                    Consumer<A> pair = left -> next.accept(key, joiner.apply(left, right), context);
                    boolean isDone = rights.pairAndKeep(right, partners, pair, budget, context);
                    if (isDone) {
                        unmatchedRights.keepIfAlone(right, partners, context);
                        unmatchedLefts.forget(partners, context);
                    }
                    return isDone;
                });
    }

    @Override
    public void onRecordGivenUp(Context context) {
        lefts.forgetProgress(context);
        rights.forgetProgress(context);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        lefts.onTimer(timer, context);
        rights.onTimer(timer, context);
        unmatchedLefts.onTimer(key, timer, lefts, next, context);
        unmatchedRights.onTimer(key, timer, rights, next, context);
    }

    @Override
    public void carryOnWithout(Timer skipped, Context context) {
        unmatchedLefts.giveUp(skipped, context);
        unmatchedRights.giveUp(skipped, context);
    }
}
