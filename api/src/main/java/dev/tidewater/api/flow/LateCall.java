package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.spi.TrialCall;

/**
 * The context in which a table's late change takes every branch of its stage, so that any of them can refuse it. Only a join with the
 * table gets the real context. What other branches emit is dropped, and an operator is stopped when it turns to state, timers or a service.
 */
final class LateCall extends TrialCall {
    LateCall(Context real) {
        super(real);
    }

    /** Lets late changes take effect in a sink. */
    static <K, V> Sink<K, V> admittedTo(Sink<K, V> sink) {
        return (key, value, context) ->
                sink.accept(key, value, context instanceof LateCall late ? late.plain : context);
    }

    /** Lets late changes go on to the next branch once an operator has been stopped. */
    static <K, V> Sink<K, V> checkedBy(Sink<K, V> operator) {
        return (key, value, context) -> {
            if (context instanceof LateCall late) {
                late.check(() -> operator.accept(key, value, late));
            } else {
                operator.accept(key, value, context);
            }
        };
    }
}
