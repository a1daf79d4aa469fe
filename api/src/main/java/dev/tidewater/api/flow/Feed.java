package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Records of one stage, under the key that they are to be grouped by, for any sink that is attached.
 *
 * @param keepsKey whether that is the key which they have in the stage
 * @param arrival how the late ones come under the key that they have in the stage
 */
record Feed<K, V>(
        StagePlan<?, ?> stage, Consumer<Sink<K, V>> attach, LateRecords<V> late, boolean keepsKey, Arrival arrival) {
    <R> Feed<K, R> map(Function<V, R> function) {
        Function<Sink<K, R>, Sink<K, V>> step =
                sink -> (key, value, context) -> sink.accept(key, function.apply(value), context);
        return new Feed<>(stage, sink -> attach.accept(step.apply(sink)), late.changingValues(), keepsKey, arrival);
    }

    Feed<K, V> filter(BiPredicate<V, Context> keep) {
        Function<Sink<K, V>, Sink<K, V>> step = sink -> (key, value, context) -> {
            if (keep.test(value, context)) {
                sink.accept(key, value, context);
            }
        };
        return new Feed<>(stage, sink -> attach.accept(step.apply(sink)), late, keepsKey, arrival);
    }

    Feed<K, V> withLate() {
        if (!late.getHere()) {
            return this;
        }
        Consumer<Sink<K, V>> attachForAll = sink -> {
            stage.passLateOn();
            attach.accept(LateCall.admittedTo(sink));
        };
        return new Feed<>(stage, attachForAll, late, keepsKey, arrival);
    }

    /** Whether it has late events, and the clock has a say in which they are. */
    boolean isLateByTheClock() {
        EventTime<?> time = stage.settings().eventTime();
        return late.getHere() && time != null && time.idleTimeout() != null;
    }
}
