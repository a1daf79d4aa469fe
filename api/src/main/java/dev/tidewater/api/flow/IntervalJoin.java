package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;

/**
 * Joins records that a {@link TimeOrder} gives it. A pair is made when its later record comes, so it has that record's
 * timestamp in every run, and windows after the join are as repeatable as those before.
 */
final class IntervalJoin<K, A, B, R> implements TimeOrder.Batched<K, Either<A, B>> {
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

    private final Bounds bounds;
    private final RecentRecords<A> lefts;
    private final RecentRecords<B> rights;
    private final BiFunction<A, B, R> joiner;
    private final Sink<K, R> next;

    IntervalJoin(Name name, Bounds bounds, Codec<A> left, Codec<B> right, BiFunction<A, B, R> joiner, Sink<K, R> next) {
        this.bounds = bounds;
        this.lefts = new RecentRecords<>(name, "left", left, bounds.upper());
        this.rights = new RecentRecords<>(name, "right", right, -bounds.lower());
        this.joiner = joiner;
        this.next = next;
    }

    @Override
    public List<StateSpec> states() {
        return List.of(lefts.state(), rights.state());
    }

    @Override
    public Set<Needs> needs() {
        return Set.of(Needs.EVENT_TIME);
    }

    @Override
    public void accept(K key, Either<A, B> value, Context context) {
        acceptAll(key, List.of(value), context);
    }

    @Override
    public void acceptAll(K key, List<Either<A, B>> values, Context context) {
        List<A> newLefts = new ArrayList<>();
        List<B> newRights = new ArrayList<>();
        values.forEach(value -> value.fold(newLefts::add, newRights::add));
        long now = context.timestampMillis();
        if (!newLefts.isEmpty()) {
            pair(key, newLefts, rights.between(now + bounds.lower(), now + bounds.upper(), context), context);
        }
        if (!newRights.isEmpty()) {
            pair(key, lefts.between(now - bounds.upper(), now - bounds.lower(), context), newRights, context);
        }
        if (bounds.lower() <= 0 && 0 <= bounds.upper()) {
            pair(key, newLefts, newRights, context);
        }
        lefts.add(newLefts, context);
        rights.add(newRights, context);
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        lefts.onTimer(timer, context);
        rights.onTimer(timer, context);
    }

    private void pair(K key, List<A> left, List<B> right, Context context) {
        for (A one : left) {
            for (B other : right) {
                next.accept(key, joiner.apply(one, other), context);
            }
        }
    }
}
