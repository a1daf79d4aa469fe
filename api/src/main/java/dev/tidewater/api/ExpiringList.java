package dev.tidewater.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A list whose elements each have a time to live. Its size is found by reading it. */
record ExpiringList<T>(DueQueue<T> queue, ListWalks walks) implements ListState<T>, Expiry.Handle {
    @Override
    public void add(T value) {
        Objects.requireNonNull(value, "a list in state cannot hold null");
        queue.add(queue.lease().endMillis(), value);
    }

    @Override
    public long size() {
        return scan().stream().count();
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
    public Scan<T> scan() {
        return walks.over(queue.items(), item -> item)
                .select(this::isAlive, item -> item.getValue().present());
    }

    @Override
    public void removeFirst(long count) {
        lastOf(living().limit(count)).ifPresent(ticket -> queue.keepOnly(ticket + 1, Long.MAX_VALUE));
    }

    @Override
    public void removeLast(long count) {
        lastOf(living().descending().limit(count)).ifPresent(ticket -> {
            queue.keepOnly(0, ticket);
            walks.onRewound(ticket);
        });
    }

    @Override
    public void clear() {
        queue.clear();
    }

    @Override
    public void sweep() {
        queue.sweep((ticket, element, budget) -> true);
    }

    private Scan<Long> living() {
        return queue.items().scan().select(this::isAlive, Map.Entry::getKey);
    }

    private boolean isAlive(Map.Entry<Long, Stamped<T>> item) {
        return !queue.lease().isOver(item.getValue());
    }

    private static Optional<Long> lastOf(Scan<Long> tickets) {
        return tickets.stream().reduce((earlier, later) -> later);
    }
}
