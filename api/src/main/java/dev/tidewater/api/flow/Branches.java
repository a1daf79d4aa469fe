package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** All that is attached at one point of a stage. It changes only while the job is being described. */
final class Branches<K, V> implements Sink<K, V> {
    private final List<Sink<K, V>> sinks = new ArrayList<>();

    private final NavigableSet<Integer> filled = new TreeSet<>();
    private int places;

    void add(Sink<K, V> sink) {
        reserve().accept(sink);
    }

    /** Keeps the next place in the order for one sink, which may come later or never. */
    Consumer<Sink<K, V>> reserve() {
        int place = places++;
        return sink -> {
            filled.add(place);
            sinks.add(filled.headSet(place).size(), sink);
        };
    }

    boolean isEmpty() {
        return sinks.isEmpty();
    }

    @Override
    public void accept(K key, V value, Context context) {
        int before = sinks.size() > 1 ? Fingerprint.of(value) : 0;
        for (int i = 0; i < sinks.size(); i++) {
            if (i > 0 && Fingerprint.hasChanged(value, before)) {
                throw new SharedRecordError(value.getClass());
            }
            sinks.get(i).accept(key, value, context);
        }
    }
}
