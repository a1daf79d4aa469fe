package dev.tidewater.api.flow;

import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a table that is made from a flow can know of the late events of that flow's source.
 *
 * @param getHere whether no operator with state lies between the source and the flow
 * @param timedByField whether the source takes its time from a field
 * @param timeField reads that field, until an operator changes the values
 */
record LateRecords<V>(
        boolean getHere, boolean timedByField, @Nullable ToLongFunction<V> timeField) {
    static <V> LateRecords<V> none() {
        return new LateRecords<>(false, false, null);
    }

    <R> LateRecords<R> changingValues() {
        return new LateRecords<>(getHere, timedByField, null);
    }
}
