package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.ListState;
import dev.tidewater.api.Scan;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.spi.ListWalks;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.List;
import java.util.Map;

/** A list is its bounds as a value, and its elements as a map by position under the same name. */
record StoredList<T>(ValueState<StoredList.Bounds> bounds, StoredMap<Long, T> elements, ListWalks walks)
        implements ListState<T> {
    /** The positions of its first element and of the next to be added. */
    record Bounds(long first, long end) {
        static final Bounds EMPTY = new Bounds(0, 0);

        /** The first position is left out while it is 0. */
        static final Codec<Bounds> CODEC = new Codec<>() {
            @Override
            public byte[] encode(Bounds value) {
                byte[] end = Codecs.LONG.encode(value.end);
                return value.first == 0
                        ? end
                        : new ByteWriter(2 * Long.BYTES)
                                .write(end)
                                .write(Codecs.LONG.encode(value.first))
                                .toArray();
            }

            @Override
            public Bounds decode(byte[] bytes, int offset, int length) {
                long first =
                        length == Long.BYTES ? 0 : Codecs.LONG.decode(bytes, offset + Long.BYTES, length - Long.BYTES);
                return new Bounds(first, Codecs.LONG.decode(bytes, offset, Long.BYTES));
            }
        };
    }

    @Override
    public void add(T value) {
        Bounds before = bounds.orElse(Bounds.EMPTY);
        elements.put(before.end(), value);
        bounds.set(new Bounds(before.first(), before.end() + 1));
    }

    @Override
    public long size() {
        Bounds now = bounds.orElse(Bounds.EMPTY);
        return now.end() - now.first();
    }

    @Override
    public Scan<T> scan() {
        return walks.over(elements, Map.Entry::getValue);
    }

    @Override
    public List<T> get() {
        Bounds now = bounds.orElse(Bounds.EMPTY);
        return elements.entries(now.first(), now.end()).stream()
                .map(Map.Entry::getValue)
                .toList();
    }

    @Override
    public void removeFirst(long count) {
        Bounds before = bounds.orElse(Bounds.EMPTY);
        keep(before, new Bounds(before.first() + atMost(count, before), before.end()));
    }

    @Override
    public void removeLast(long count) {
        Bounds before = bounds.orElse(Bounds.EMPTY);
        keep(before, new Bounds(before.first(), before.end() - atMost(count, before)));
    }

    @Override
    public void clear() {
        Bounds before = bounds.orElse(Bounds.EMPTY);
        keep(before, new Bounds(before.end(), before.end()));
    }

    private void keep(Bounds before, Bounds after) {
        if (after.equals(before)) {
            return;
        }
        // From 0, so that it makes one range with the deletions before it.
        if (after.first() > before.first()) {
            elements.removeRange(0L, after.first());
        }
        elements.removeRange(after.end(), before.end());
        if (after.first() == after.end()) {
            bounds.clear();
            walks.onRewound(0);
        } else {
            bounds.set(after);
            if (after.end() < before.end()) {
                walks.onRewound(after.end());
            }
        }
    }

    private static long atMost(long count, Bounds of) {
        if (count < 0) {
            throw new IllegalArgumentException("cannot remove " + count + " elements of a list");
        }
        return Math.min(count, of.end() - of.first());
    }
}
