package dev.tidewater.api.spi;

import dev.tidewater.api.KeyState;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Stage;
import dev.tidewater.api.StateSpec;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.View;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** For tools, not for jobs: finds state by the name that its author gave it, though a {@link Ttl} stores it under others. */
public final class StoredState {
    /** A reader writes nothing, so the lifetime is never looked at. */
    private static final Duration ANY_LIFETIME = Duration.ofDays(1);

    private StoredState() {}

    /**
     * Where each of a stage's states is stored, by its author's name for it. One that expires has {@link Stamped} values,
     * and if it is a list it is stored as a map by position. The rest of {@link Stage#states} is bookkeeping.
     */
    public static Map<String, StateSpec> of(Stage<?, ?> stage) {
        Map<String, StateSpec> found = new LinkedHashMap<>();
        for (StateSpec spec : stage.states()) {
            String name = spec.name();
            if (name.endsWith(Expiry.STAMPED)) {
                found.put(without(Expiry.STAMPED, name), spec);
            } else if (name.endsWith(Expiry.QUEUE)) {
                found.putIfAbsent(without(Expiry.QUEUE, name), spec);
            } else if (!name.endsWith(Expiry.QUEUE + DueQueue.ENDS)) {
                found.put(name, spec);
            }
        }
        return found;
    }

    /**
     * Where a state that is to be mended is stored.
     *
     * @throws IllegalArgumentException unless it is a declared value, or a declared map of which an entry is named
     */
    public static StateSpec mendable(Stage<?, ?> stage, String name, boolean namesAnEntry) {
        StateSpec stored = of(stage).get(name);
        if (stored == null) {
            throw new IllegalArgumentException("stage " + stage.name() + " declares no state '" + name
                    + "', and only declared state can be mended; it has "
                    + of(stage).keySet());
        }
        StoredExpiry expiry = StoredExpiry.of(stage).get(name);
        if ((expiry == null ? stored : expiry.declared()) instanceof ListSpec<?>) {
            throw new IllegalArgumentException(
                    "the state '" + name + "' is a list; only a value, or an entry of a map, can be mended");
        }
        if (stored instanceof MapSpec<?, ?> != namesAnEntry) {
            throw new IllegalArgumentException("the state '" + name + "' is "
                    + (namesAnEntry ? "one value, so it has no entries" : "a map, so say at which entry"));
        }
        return stored;
    }

    /** A key's state as the stage's own {@link View} would be shown it. */
    public static KeyState asDeclared(Stage<?, ?> stage, KeyState stored) {
        Map<String, StateSpec> places = of(stage);
        Map<String, StoredExpiry> expiring = StoredExpiry.of(stage);
        return new KeyState() {
            @Override
            public <T> ValueState<T> state(ValueSpec<T> spec) {
                return holderOf(spec, expiry -> expiry.add(spec, ttlOf(spec))).state(spec);
            }

            @Override
            public <K, V> MapState<K, V> state(MapSpec<K, V> spec) {
                return holderOf(spec, expiry -> expiry.add(spec, ttlOf(spec))).state(spec);
            }

            @Override
            public <T> ListState<T> state(ListSpec<T> spec) {
                return holderOf(spec, expiry -> expiry.add(spec, ttlOf(spec))).state(spec);
            }

            private Ttl ttlOf(StateSpec spec) {
                StoredExpiry expiry = expiring.get(spec.name());
                return new Ttl(expiry == null ? Timer.Domain.PROCESSING_TIME : expiry.domain(), ANY_LIFETIME);
            }

            private KeyState holderOf(StateSpec spec, Consumer<Expiry> declare) {
                if (places.getOrDefault(spec.name(), spec).name().equals(spec.name())) {
                    return stored;
                }
                Expiry expiry = new Expiry();
                declare.accept(expiry);
                return expiry.over(stored);
            }
        };
    }

    private static String without(String suffix, String name) {
        return name.substring(0, name.length() - suffix.length());
    }
}
