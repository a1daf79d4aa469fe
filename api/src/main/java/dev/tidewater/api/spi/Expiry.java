package dev.tidewater.api.spi;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.TimerFunction;
import dev.tidewater.api.Timers;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stage's states that have a {@link Ttl}. It wraps the stage's functions, so the engine knows nothing of it and other
 * stages do not pay for it. Stamped cells have names of their own, so that they are never taken for plain ones.
 */
public final class Expiry {
    /** No tag that a person would choose starts with this. */
    static final String TAG_START = "\u0001";

    static final String STAMPED = ".ttl";
    static final String QUEUE = ".ttl-queue";

    /** A state in the hands of one call. */
    interface Handle {
        /** Deletes what has expired, and sets the next timer if anything is left. */
        void sweep();
    }

    private record Rule(
            StateSpec declared,
            Ttl ttl,
            String tag,
            BiFunction<KeyState, Lease, Handle> open,
            boolean isReadableWhileLate) {
        Class<?> kind() {
            return declared.getClass();
        }

        StoredExpiry asStored(long latenessMillis) {
            return new StoredExpiry(declared, ttl.domain(), isReadableWhileLate ? keptMillis(latenessMillis) : 0);
        }

        private long keptMillis(long latenessMillis) {
            return ttl.domain() == Timer.Domain.EVENT_TIME ? latenessMillis : 0;
        }

        Lease leaseOf(KeyState stored, @Nullable Context context, boolean byTimeOfDay, long latenessMillis) {
            return new Lease(
                    ttl,
                    tag,
                    context,
                    stored instanceof StateAt at ? at.millisIn(ttl.domain()) : Long.MIN_VALUE,
                    byTimeOfDay,
                    keptMillis(latenessMillis),
                    false);
        }
    }

    /** A class of its own, so that {@link StoredExpiry} can find a stage's rules. */
    record AroundEvents<K, V>(Expiry expiry, KeyedFunction<K, V> function) implements KeyedFunction<K, V> {
        @Override
        public void process(K key, V value, Context context) throws Exception {
            function.process(key, value, new Call(expiry, context, false));
        }
    }

    private final Map<String, Rule> rules;
    private final List<StateSpec> storage;
    private final long latenessMillis;

    public Expiry() {
        this(new HashMap<>(), new ArrayList<>(), 0);
    }

    private Expiry(Map<String, Rule> rules, List<StateSpec> storage, long latenessMillis) {
        this.rules = rules;
        this.storage = storage;
        this.latenessMillis = latenessMillis;
    }

    /** The same states, for a stage whose calls may be this far behind its watermark. It is this very one if that changes nothing. */
    public Expiry allowingLateness(long millis) {
        return millis == latenessMillis || rules.isEmpty() ? this : new Expiry(rules, storage, millis);
    }

    public <T> void add(ValueSpec<T> spec, Ttl ttl) {
        ValueSpec<Stamped<T>> cell = new ValueSpec<>(spec.name() + STAMPED, Stamped.codec(spec.codec()));
        storage.add(cell);
        add(spec, ttl, (state, lease) -> new ExpiringValue<>(state.state(cell), lease));
    }

    public <K, V> void add(MapSpec<K, V> spec, Ttl ttl) {
        MapSpec<K, Stamped<V>> cells =
                new MapSpec<>(spec.name() + STAMPED, spec.keyCodec(), Stamped.codec(spec.valueCodec()));
        DueQueue.Spec<K> queue = new DueQueue.Spec<>(spec.name() + QUEUE, spec.keyCodec());
        storage.addAll(List.of(cells, queue.ends(), queue.items()));
        add(
                spec,
                ttl,
                (state, lease) ->
                        new ExpiringMap<>(state.state(cells), spec.valueCodec(), queue.open(state, lease), lease));
    }

    public <T> void add(ListSpec<T> spec, Ttl ttl) {
        DueQueue.Spec<T> queue = new DueQueue.Spec<>(spec.name() + QUEUE, spec.codec());
        storage.addAll(List.of(queue.ends(), queue.items()));
        add(spec, ttl, (state, lease) -> new ExpiringList<>(queue.open(state, lease), new ListWalks()));
    }

    /** Has reads by name, scans and mends find what has expired in this state for as long as a late event can see it. */
    public void keepReadableWhileLate(String name) {
        rules.computeIfPresent(
                name, (unused, rule) -> new Rule(rule.declared(), rule.ttl(), rule.tag(), rule.open(), true));
    }

    /** The states as they are really stored, so that an upgrade which adds or removes a time to live is refused. */
    public List<StateSpec> asStored(List<StateSpec> declared) {
        return Stream.concat(declared.stream().filter(spec -> !rules.containsKey(spec.name())), storage.stream())
                .toList();
    }

    public <K, V> KeyedFunction<K, V> aroundEvents(KeyedFunction<K, V> function) {
        return rules.isEmpty() ? function : new AroundEvents<>(this, function);
    }

    long latenessMillis() {
        return latenessMillis;
    }

    Map<String, StoredExpiry> stored() {
        Map<String, StoredExpiry> stored = new HashMap<>();
        rules.forEach((name, rule) -> stored.put(name, rule.asStored(latenessMillis)));
        return stored;
    }

    /** For reading only. It has a clock only over a {@link StateAt}. */
    KeyState over(KeyState stored) {
        return new States(this, stored, null, false);
    }

    public <K> @Nullable View<K> aroundReads(@Nullable View<K> view) {
        return rules.isEmpty() || view == null ? view : (key, state) -> view.read(key, over(state));
    }

    public <K> @Nullable TimerFunction<K> aroundTimers(@Nullable TimerFunction<K> function) {
        if (rules.isEmpty()) {
            return function;
        }
        return new TimerFunction<>() {
            @Override
            public void onTimer(K key, Timer timer, Context context) throws Exception {
                if (timer.tag().startsWith(TAG_START)) {
                    sweep(timer.tag().substring(TAG_START.length()), context);
                } else if (function != null) {
                    boolean byTimeOfDay = timer.domain() == Timer.Domain.PROCESSING_TIME
                            && context.timers().watermarkMillis() == Long.MIN_VALUE;
                    function.onTimer(key, timer, new Call(Expiry.this, context, byTimeOfDay));
                } else {
                    throw new IllegalStateException(timer + " is due, but its stage has no onTimer(...)");
                }
            }

            @Override
            public Optional<Timer> successorOf(Timer skipped) {
                return function == null || skipped.tag().startsWith(TAG_START)
                        ? Optional.empty()
                        : function.successorOf(skipped);
            }
        };
    }

    private void add(StateSpec declared, Ttl ttl, BiFunction<KeyState, Lease, Handle> open) {
        String name = declared.name();
        if (rules.putIfAbsent(name, new Rule(declared, ttl, TAG_START + name, open, false)) != null) {
            throw new IllegalArgumentException("state '" + name + "' is given a time to live twice");
        }
    }

    private void sweep(String name, Context context) {
        Rule rule = rules.get(name);
        if (rule != null) {
            rule.open()
                    .apply(
                            context,
                            rule.leaseOf(context, context, false, latenessMillis)
                                    .forSweep())
                    .sweep();
        }
    }

    private static final class States implements KeyState {
        private final Expiry expiry;
        private final KeyState stored;
        private final @Nullable Context context;
        private final boolean byTimeOfDay;

        /** A list's walks must hear of changes that are made through any of its handles. */
        private final Map<String, Handle> opened = new HashMap<>();

        States(Expiry expiry, KeyState stored, @Nullable Context context, boolean byTimeOfDay) {
            this.byTimeOfDay = byTimeOfDay;
            this.expiry = expiry;
            this.stored = stored;
            this.context = context;
        }

        @Override
        public <T> ValueState<T> state(ValueSpec<T> spec) {
            return open(spec.name(), ValueSpec.class, () -> stored.state(spec));
        }

        @Override
        public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
            return open(spec.name(), MapSpec.class, () -> stored.state(spec));
        }

        @Override
        public <T> ListState<T> state(ListSpec<T> spec) {
            return open(spec.name(), ListSpec.class, () -> stored.state(spec));
        }

        @SuppressWarnings("unchecked") // A rule opens the kind of state that it was made for.
        private <S> S open(String name, Class<?> kind, Supplier<S> plain) {
            Rule rule = expiry.rules.get(name);
            if (rule == null) {
                return plain.get();
            }
            if (rule.kind() != kind) {
                throw new IllegalArgumentException("state '" + name + "' is declared by both a " + kind.getSimpleName()
                        + " and a " + rule.kind().getSimpleName() + "; rename one");
            }
            return (S) opened.computeIfAbsent(
                    name,
                    unused -> rule.open()
                            .apply(stored, rule.leaseOf(stored, context, byTimeOfDay, expiry.latenessMillis)));
        }
    }

    private static final class Call extends ForwardingContext {
        private final States states;

        Call(Expiry expiry, Context plain, boolean byTimeOfDay) {
            super(plain);
            this.states = new States(expiry, plain, plain, byTimeOfDay);
        }

        @Override
        protected KeyState holderOf(StateSpec spec) {
            return states;
        }

        @Override
        public Timers timers() {
            return new GuardedTimers(plain.timers(), TAG_START);
        }
    }
}
