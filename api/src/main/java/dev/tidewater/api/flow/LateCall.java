package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Service;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timers;
import dev.tidewater.api.spi.ForwardingContext;
import java.util.Optional;

/**
 * The context in which a table's late change takes every branch of its stage, so that any of them can refuse it. Only a join with the
 * table gets the real context. What other branches emit is dropped, and an operator is stopped when it turns to state, timers or a service.
 */
final class LateCall extends ForwardingContext {
    /** An error, so that a job is unlikely to catch it. */
    private static final class Stop extends Error {
        private static final long serialVersionUID = 1;

        Stop() {
            super(null, null, false, false);
        }
    }

    private boolean stopped;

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
                late.check(operator, key, value);
            } else {
                operator.accept(key, value, context);
            }
        };
    }

    /** A codec may refuse the key or the value. */
    @Override
    public <K, V> void emit(Output<K, V> output, K key, V value) {
        if (output.isInternal()) {
            output.keyCodec().encode(key);
            output.valueCodec().encode(value);
        } else {
            output.keyCodec().encodeOutput(key);
            output.valueCodec().encodeOutput(value);
        }
    }

    @Override
    public <K, V> void emit(Output<K, V> output, OutputRecord<K, V> record) {
        output.keyCodec().encodeOutput(record.key());
        Optional.ofNullable(record.value()).ifPresent(output.valueCodec()::encodeOutput);
    }

    /** Only an amount that is refused reaches the real context. */
    @Override
    public void count(Counter counter, long amount) {
        if (amount < 0) {
            plain.count(counter, amount);
        }
    }

    @Override
    public void set(Gauge gauge, double value) {}

    @Override
    public Timers timers() {
        throw stop();
    }

    @Override
    public <Q, A> A call(Service<Q, A> service, Q request) {
        throw stop();
    }

    @Override
    protected KeyState holderOf(StateSpec spec) {
        throw stop();
    }

    private <K, V> void check(Sink<K, V> operator, K key, V value) {
        stopped = false;
        try {
            operator.accept(key, value, this);
        } catch (Stop | RuntimeException e) {
            // What a function makes of being stopped says nothing about the change.
            if (!stopped) {
                throw e;
            }
        }
    }

    private Stop stop() {
        stopped = true;
        return new Stop();
    }
}
