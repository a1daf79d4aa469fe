package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A map whose entries each have a time to live. A new entry's key joins a queue. Writing it again changes only its own
 * cell, and when its turn comes it goes to the back if it has been renewed.
 */
record ExpiringMap<K, V>(MapState<K, Stamped<V>> cells, Codec<V> codec, DueQueue<K> queue, Lease lease)
        implements MapState<K, V>, Expiry.Handle {
    @Override
    public @Nullable V get(K key) {
        Stamped<V> stored = cells.get(key);
        return stored == null || lease.isOver(stored) ? null : stored.value();
    }

    @Override
    public void put(K key, V value) {
        Stamped<V> stored = cells.get(key);
        Objects.requireNonNull(value, "a map in state cannot hold null");
        Stamped<V> renewed = lease.renew(stored, value);
        cells.put(key, stored == null ? renewed.movedTo(queue.add(renewed.endMillis(), key)) : renewed);
    }

    @Override
    public void remove(K key) {
        cells.remove(key);
    }

    @Override
    public List<Map.Entry<K, V>> entries() {
        return living(cells.entries());
    }

    @Override
    public List<Map.Entry<K, V>> entries(K from, K until) {
        return living(cells.entries(from, until));
    }

    @Override
    public Scan<Map.Entry<K, V>> scan(@Nullable K from, @Nullable K until) {
        return Scans.select(
                cells.scan(from, until),
                entry -> !lease.isOver(entry.getValue()),
                entry -> Map.entry(entry.getKey(), entry.getValue().present()));
    }

    @Override
    public void removeRange(@Nullable K from, @Nullable K until) {
        cells.removeRange(from, until);
    }

    @Override
    public void sweep() {
        queue.sweep((ticket, key, budget) -> {
            Stamped<V> stored = cells.get(key);
            if (stored == null || !stored.isAt(ticket)) {
                return true;
            }
            if (lease.isOver(stored)) {
                cells.remove(key);
                return true;
            }
            if (!budget.take(codec.encode(stored.present()).length)) {
                return false;
            }
            cells.put(key, stored.movedTo(queue.add(stored.endMillis(), key)));
            return true;
        });
    }

    private List<Map.Entry<K, V>> living(List<Map.Entry<K, Stamped<V>>> entries) {
        return entries.stream()
                .filter(entry -> !lease.isOver(entry.getValue()))
                .map(entry -> Map.entry(entry.getKey(), entry.getValue().present()))
                .toList();
    }
}
