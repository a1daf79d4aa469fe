package dev.tidewater.api.flow;

import dev.tidewater.api.Context;
import java.util.ArrayList;
import java.util.List;

/** All that is attached at one point of a stage. It changes only while the job is being described. */
final class Branches<K, V> implements Sink<K, V> {
    private final List<Sink<K, V>> sinks = new ArrayList<>();

    void add(Sink<K, V> sink) {
        sinks.add(sink);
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
