package dev.tidewater.api;

import java.util.List;

/** A list that grows at its end. */
public interface ListState<T> {
    void add(T value);

    long size();

    /** Every element in order, as of this call. */
    List<T> get();

    void clear();
}
