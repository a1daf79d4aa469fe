package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Timers;
import dev.tidewater.api.spi.ForwardingContext;
import dev.tidewater.api.spi.GuardedTimers;
import dev.tidewater.api.spi.LateAtSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ProcessFunction}. */
final class Processing<K, V, R> implements Operator<K, V> {
    private final Set<Needs> needs;
    private final Name name;
    private final ProcessFunction<K, V, R> function;
    private final Sink<K, R> next;
    private Set<String> othersStates = Set.of();

    Processing(Name name, ProcessFunction<K, V, R> function, Sink<K, R> next) {
        this.name = name;
        this.function = function;
        this.next = next;
        this.needs = handlesTimers() ? Set.of(Needs.WHOLE_CONTEXT, Needs.JOBS_TIMERS) : Set.of(Needs.WHOLE_CONTEXT);
    }

    static IllegalArgumentException sharing(Name function, String state) {
        return new IllegalArgumentException("function " + function + " would share the state '" + state
                + "' with an operator in its stage; give the function's state another name");
    }

    /** A function that does not override {@code onTimer} can have no timers. */
    boolean handlesTimers() {
        return Arrays.stream(function.getClass().getMethods())
                .anyMatch(method ->
                        method.getName().equals("onTimer") && method.getDeclaringClass() != ProcessFunction.class);
    }

    @Override
    public void standBeside(Set<String> operatorsStates, Stage<?, ?> stage) {
        othersStates = operatorsStates;
    }

    @Override
    public List<StateSpec> states() {
        return List.of();
    }

    @Override
    public Set<Needs> needs() {
        return needs;
    }

    @Override
    public void accept(K key, V value, Context context) {
        Out out = new Out(key, context);
        try {
            function.process(key, value, new OwnStateOnly(context), out);
        } catch (Exception e) {
            out.repeatRefusal();
            throw unchecked(e);
        }
        out.repeatRefusal();
    }

    @Override
    public void onTimer(K key, Timer timer, Context context) {
        if (Name.isOperators(timer)) {
            // It was set by an operator of this name that an upgrade has removed.
            return;
        }
        Out out = new Out(key, context);
        try {
            function.onTimer(key, timer, new OwnStateOnly(context), out);
        } catch (Exception e) {
            out.repeatRefusal();
            throw unchecked(e);
        }
        out.repeatRefusal();
    }

    private RuntimeException unchecked(Exception e) {
        return e instanceof RuntimeException same ? same : new IllegalStateException(name + " threw " + e, e);
    }

    /** Remembers a refusal of what comes after the function, which may catch and drop even that. */
    private final class Out implements Consumer<R> {
        private final K key;
        private final Context context;
        private @Nullable SharedRecordError refusal;

        Out(K key, Context context) {
            this.key = key;
            this.context = context;
        }

        @Override
        public void accept(R result) {
            try {
                next.accept(key, result, context);
            } catch (SharedRecordError e) {
                refusal = e;
                throw e;
            }
        }

        void repeatRefusal() {
            if (refusal != null) {
                throw refusal;
            }
        }
    }

    /** A function need not declare its state, so only its calls can show that it uses an operator's. */
    private final class OwnStateOnly extends ForwardingContext {
        OwnStateOnly(Context plain) {
            super(plain);
        }

        @Override
        protected KeyState holderOf(StateSpec spec) {
            if (othersStates.contains(spec.name())) {
                throw sharing(name, spec.name());
            }
            return plain;
        }

        @Override
        public Timers timers() {
            return new GuardedTimers(LateAtSource.around(plain.timers(), plain), Name.TAG_START);
        }
    }
}
