package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Service;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timers;
import java.util.Optional;

/**
 * A context in which code can refuse a record, and do nothing else. What it emits is dropped, and it is stopped when it turns to state,
 * timers or a service. A job has no need of this class.
 */
public class TrialCall extends ForwardingContext {
    /** Code that uses this context. */
    public interface Attempt<E extends Exception> {
        void run() throws E;
    }

    /** An error, so that a job is unlikely to catch it. */
    private static final class Stop extends Error {
        private static final long serialVersionUID = 1;

        Stop() {
            super(null, null, false, false);
        }
    }

    private boolean stopped;

    public TrialCall(Context real) {
        super(real);
    }

    /** Throws what the code throws before it is stopped. */
    public final <E extends Exception> void check(Attempt<E> code) throws E {
        stopped = false;
        try {
            code.run();
        } catch (Stop | Exception e) {
            // What a function makes of being stopped says nothing about the record.
            if (!stopped) {
                throw e;
            }
        }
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

    private Stop stop() {
        stopped = true;
        return new Stop();
    }
}
