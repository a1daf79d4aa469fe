package dev.tidewater.engine.controller.log;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/** When each of some things was last noted. They are kept in that order, so forgetting the old ones never looks at the others. */
public final class Recent<K> {
    private final SequencedMap<K, Long> notedNanos = new LinkedHashMap<>();

    public void note(K key, long nowNanos) {
        notedNanos.putLast(key, nowNanos);
    }

    public void forget(K key) {
        notedNanos.remove(key);
    }

    public void forgetBefore(long nanos, Consumer<K> onForgotten) {
        for (Map.Entry<K, Long> oldest = notedNanos.firstEntry();
                oldest != null && oldest.getValue() < nanos;
                oldest = notedNanos.firstEntry()) {
            notedNanos.remove(oldest.getKey());
            onForgotten.accept(oldest.getKey());
        }
    }

    public Set<K> keys() {
        return notedNanos.keySet();
    }

    /** Their times, the latest first. */
    public SequencedCollection<Long> latestFirst() {
        return notedNanos.sequencedValues().reversed();
    }
}
