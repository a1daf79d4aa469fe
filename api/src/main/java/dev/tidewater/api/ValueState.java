package dev.tidewater.api;

import org.jspecify.annotations.Nullable;

/** One value. What {@link #get} returns is a copy: call {@link #set} to keep a change. */
public interface ValueState<T> {
    @Nullable
    T get();

    default T orElse(T absent) {
        T value = get();
        return value == null ? absent : value;
    }

    void set(T value);

    void clear();
}
