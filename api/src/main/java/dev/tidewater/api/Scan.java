package dev.tidewater.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A lazy walk over part of a map or a list. State is loaded as the walk comes to it, so it costs what you read and not what the
 * key holds. You may change the state on the way, and the walk sees changes that lie ahead of it. A scan is good only within the
 * call that made it.
 *
 * <pre>{@code
 * for (Map.Entry<Long, Order> recent : orders.scan().descending().limit(10)) { ... }
 * }</pre>
 */
public final class Scan<T> implements Iterable<T> {
    /** What an implementation of state provides. */
    @FunctionalInterface
    public interface Source<T> {
        Iterator<T> open(boolean descending);
    }

    private final Source<T> source;
    private final boolean descending;
    private final long limit;

    private Scan(Source<T> source, boolean descending, long limit) {
        this.source = source;
        this.descending = descending;
        this.limit = limit;
    }

    /** For implementations of state. */
    public static <T> Scan<T> of(Source<T> source) {
        return new Scan<>(source, false, Long.MAX_VALUE);
    }

    /** For a stand-in of state in a test: a walk over items that are in ascending order. */
    public static <T> Scan<T> over(List<T> items) {
        return of(descending -> {
            List<T> copy = new ArrayList<>(items);
            if (descending) {
                Collections.reverse(copy);
            }
            return copy.iterator();
        });
    }

    /** The same part, from its last item to its first. */
    public Scan<T> descending() {
        return new Scan<>(source, true, limit);
    }

    /** Stops after at most so many items, counted from the end at which the walk begins. */
    public Scan<T> limit(long items) {
        if (items < 0) {
            throw new IllegalArgumentException("a scan cannot be limited to " + items + " items");
        }
        return new Scan<>(source, descending, Math.min(limit, items));
    }

    /** The item at which the walk begins, if there is any. */
    public Optional<T> first() {
        Iterator<T> items = iterator();
        return items.hasNext() ? Optional.of(items.next()) : Optional.empty();
    }

    /** A sequential stream, as lazy as the scan. It must not be made parallel. */
    public Stream<T> stream() {
        return StreamSupport.stream(spliterator(), false);
    }

    @Override
    public Iterator<T> iterator() {
        Iterator<T> items = source.open(descending);
        return new Iterator<>() {
            private long left = limit;

            @Override
            public boolean hasNext() {
                return left > 0 && items.hasNext();
            }

            @Override
            public T next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                left--;
                return items.next();
            }
        };
    }
}
