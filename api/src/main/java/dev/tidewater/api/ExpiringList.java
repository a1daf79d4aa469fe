package dev.tidewater.api;

import java.util.List;
import java.util.Map;

/** A list whose elements each have a time to live. Its size is found by reading it. */
record ExpiringList<T>(DueQueue<T> queue) implements ListState<T>, Expiry.Handle {
    @Override
    public void add(T value) {
        queue.add(queue.lease().renew(null), value);
    }

    @Override
    public long size() {
        return get().size();
    }

    @Override
    public List<T> get() {
        return queue.items().entries().stream()
                .map(Map.Entry::getValue)
                .filter(element -> !queue.lease().isOver(element))
                .map(Stamped::present)
                .toList();
    }

    @Override
    public void clear() {
        queue.clear();
    }

    @Override
    public void sweep() {
        queue.sweep((ticket, element) -> {});
    }
}
