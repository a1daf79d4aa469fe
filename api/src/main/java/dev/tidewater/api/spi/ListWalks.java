package dev.tidewater.api.spi;

import dev.tidewater.api.MapState;
import dev.tidewater.api.Scan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;

/**
 * For implementations of state, not for jobs: one call's walks over a list that is stored as a map by position. A list that
 * shrinks gives positions out again, and what it puts there lies ahead of a walk that has passed them.
 */
public final class ListWalks {
    /** The positions from which elements were added again, each time that the list shrank. */
    private final List<Long> rewinds = new ArrayList<>();

    /** Says that the next element to be added will have this position, which may have been used before. */
    public void onRewound(long position) {
        rewinds.add(position);
    }

    /** @param item makes what the walk gives of an element and its position */
    public <T, R> Scan<R> over(MapState<Long, T> elements, Function<Map.Entry<Long, T>, R> item) {
        return Scan.of(descending -> new Walk<>(elements, descending, item));
    }

    private final class Walk<T, R> implements Iterator<R> {
        private final MapState<Long, T> elements;
        private final boolean descending;
        private final Function<Map.Entry<Long, T>, R> item;
        private Iterator<Map.Entry<Long, T>> rest;
        private int rewindsSeen = rewinds.size();
        private boolean hasBegun;

        /** The rest of the walk is from this position on, or if it descends, before it. */
        private long bound;

        Walk(MapState<Long, T> elements, boolean descending, Function<Map.Entry<Long, T>, R> item) {
            this.elements = elements;
            this.item = item;
            this.descending = descending;
            this.bound = descending ? Long.MAX_VALUE : 0;
            this.rest = open();
        }

        @Override
        public boolean hasNext() {
            for (; rewindsSeen < rewinds.size(); rewindsSeen++) {
                if (hasBegun && rewinds.get(rewindsSeen) < bound) {
                    bound = rewinds.get(rewindsSeen);
                    rest = open();
                }
            }
            return rest.hasNext();
        }

        @Override
        public R next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            Map.Entry<Long, T> element = rest.next();
            hasBegun = true;
            bound = descending ? element.getKey() : element.getKey() + 1;
            return item.apply(element);
        }

        private Iterator<Map.Entry<Long, T>> open() {
            return (descending ? elements.scan(0L, hasBegun ? bound : null).descending() : elements.scan(bound, null))
                    .iterator();
        }
    }
}
