package dev.tidewater.api.flow;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Folds records into one stored value as they come. Its functions may change and return the aggregate that they are given.
 *
 * <p>Behind a {@link Flow#keyBy} the records of different senders interleave differently from run to run. The result is
 * the same in every run if their order does not matter to the aggregate, or else after {@link KeyedFlow#inTimeOrder}.
 */
public final class Aggregate<V, A> {
    private final Codec<A> codec;
    private final Function<V, A> first;
    private final BiFunction<A, V, A> add;
    private final @Nullable BinaryOperator<A> merge;

    private Aggregate(
            Codec<A> codec, Function<V, A> first, BiFunction<A, V, A> add, @Nullable BinaryOperator<A> merge) {
        this.codec = codec;
        this.first = first;
        this.add = add;
        this.merge = merge;
    }

    public static <V, A> Aggregate<V, A> of(Codec<A> codec, Supplier<A> empty, BiFunction<A, V, A> add) {
        return new Aggregate<>(codec, value -> add.apply(empty.get(), value), add, null);
    }

    public static <V> Aggregate<V, Long> count() {
        return sum(value -> 1);
    }

    public static <V> Aggregate<V, Long> sum(ToLongFunction<? super V> amount) {
        return Aggregate.<V, Long>of(Codecs.LONG, () -> 0L, (sum, value) -> sum + amount.applyAsLong(value))
                .merging(Long::sum);
    }

    static <V> Aggregate<V, V> reducing(Codec<V> codec, BinaryOperator<V> function) {
        return new Aggregate<>(codec, Function.identity(), function, function);
    }

    /**
     * Says how two aggregates become one, the earlier given first. Sessions need this. With it a sliding window writes one
     * cell for each record, and without it one for each window that the record is in. Behind a {@link Flow#keyBy}, senders then
     * add up several records of a window in advance. So adding records to an empty aggregate and merging that must give
     * the same as adding them directly.
     */
    public Aggregate<V, A> merging(BinaryOperator<A> function) {
        return new Aggregate<>(codec, first, add, function);
    }

    Codec<A> codec() {
        return codec;
    }

    A add(@Nullable A soFar, V value) {
        return soFar == null ? first.apply(value) : add.apply(soFar, value);
    }

    A copyOf(A value) {
        byte[] bytes = codec.encode(value);
        return codec.decode(bytes, 0, bytes.length);
    }

    Optional<BinaryOperator<A>> merge() {
        return Optional.ofNullable(merge);
    }
}
