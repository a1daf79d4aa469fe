package dev.tidewater.api.spi;

import dev.tidewater.api.ListState;
import dev.tidewater.api.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A list whose elements each have a time to live. Its size is found by reading it. */
record ExpiringList<T>(DueQueue<T> queue, ListWalks walks) implements ListState<T>, Expiry.Handle {
    /**
     * The tickets of neighbouring elements, in the order of a walk from one end.
     *
     * @param isAtTheEnd whether all that lies between them and that end may go too
     */
    private record Run(long first, long last, boolean isAtTheEnd) {}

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
        return Scans.select(
                walks.over(queue.items(), item -> item),
                this::isAlive,
                item -> item.getValue().present());
    }

    @Override
    public void removeFirst(long count) {
        for (Run run : runsOfLiving(queue.items().scan(), count)) {
            if (run.isAtTheEnd()) {
                queue.keepOnly(run.last() + 1, Long.MAX_VALUE);
            } else {
                queue.items().removeRange(run.first(), run.last() + 1);
            }
        }
    }

    @Override
    public void removeLast(long count) {
        for (Run run : runsOfLiving(queue.items().scan().descending(), count)) {
            if (run.isAtTheEnd()) {
                queue.keepOnly(0, run.last());
                walks.onRewound(run.last());
            } else {
                queue.items().removeRange(run.last(), run.first() + 1);
            }
        }
    }

    @Override
    public void clear() {
        queue.clear();
    }

    @Override
    public void sweep() {
        queue.sweep((ticket, element, budget) -> true);
    }

    /** So many living elements from one end, parted wherever one lies that has expired for this call but not for every other. */
    private List<Run> runsOfLiving(Scan<Map.Entry<Long, Stamped<T>>> fromOneEnd, long count) {
        if (count < 0) {
            throw new IllegalArgumentException("cannot remove " + count + " elements");
        }
        List<Run> runs = new ArrayList<>();
        boolean hasSpared = false;
        boolean continues = false;
        long left = count;
        for (Iterator<Map.Entry<Long, Stamped<T>>> items = fromOneEnd.iterator(); left > 0 && items.hasNext(); ) {
            Map.Entry<Long, Stamped<T>> item = items.next();
            if (isAlive(item)) {
                long first = continues ? runs.remove(runs.size() - 1).first() : item.getKey();
                runs.add(new Run(first, item.getKey(), !hasSpared));
                continues = true;
                left--;
            } else if (queue.lease().mayLiveForOthers(item.getValue())) {
                hasSpared = true;
                continues = false;
            }
        }
        return runs;
    }

    private boolean isAlive(Map.Entry<Long, Stamped<T>> item) {
        return !queue.lease().isOver(item.getValue());
    }
}
