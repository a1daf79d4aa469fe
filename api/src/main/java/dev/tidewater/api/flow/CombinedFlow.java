package dev.tidewater.api.flow;

import java.util.function.BinaryOperator;

/**
 * Records grouped by key, for a running aggregate that may leave results out. Senders add up the records that one commit has for a key, and the
 * aggregate passes on one result for them all, with the latest of their timestamps. A key's last result is the same as without this.
 */
public final class CombinedFlow<K, V> {
    private final KeyedFlow<K, V> flow;

    CombinedFlow(KeyedFlow<K, V> flow) {
        this.flow = flow;
    }

    /** @param function must be associative, since it also merges partial results */
    public Flow<K, V> reduce(String name, BinaryOperator<V> function) {
        return aggregate(name, Aggregate.reducing(flow.valueCodec(), function));
    }

    /** @param aggregate must be able to {@linkplain Aggregate#merging merge} */
    public <A> Flow<K, A> aggregate(String name, Aggregate<? super V, A> aggregate) {
        if (aggregate.merge().isEmpty()) {
            throw new IllegalArgumentException(
                    "operator " + name + " follows combined(), so its aggregate needs merging(...)");
        }
        return flow.attach(
                name, aggregate.codec(), (named, next) -> new RunningAggregate<>(named, aggregate, true, next));
    }
}
