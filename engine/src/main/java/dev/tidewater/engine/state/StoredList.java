package dev.tidewater.engine.state;

import dev.tidewater.api.ListState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.ValueState;
import java.util.List;
import java.util.Map;

/** A list is its length as a value, and its elements as a map by position under the same name. */
record StoredList<T>(ValueState<Long> length, MapState<Long, T> elements) implements ListState<T> {
    @Override
    public void add(T value) {
        long size = size();
        elements.put(size, value);
        length.set(size + 1);
    }

    @Override
    public long size() {
        return length.orElse(0L);
    }

    @Override
    public List<T> get() {
        return elements.entries(0L, size()).stream().map(Map.Entry::getValue).toList();
    }

    @Override
    public void clear() {
        long size = size();
        for (long position = 0; position < size; position++) {
            elements.remove(position);
        }
        length.clear();
    }
}
