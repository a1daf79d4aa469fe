package dev.tidewater.api;

import java.util.List;

/** A list that grows at its end and can be cut at either. It may be far larger than memory. */
public interface ListState<T> {
    /** Appends an element, without reading the others. */
    void add(T value);

    /** How many elements it has. A list with a time to live must read them to tell. */
    long size();

    /** Walks lazily over the elements, oldest first unless the scan is reversed. */
    Scan<T> scan();

    /** Every element in order, as of this call. If they would take over 128 MiB the call fails; use {@link #scan} then. */
    default List<T> get() {
        return scan().stream().toList();
    }

    /** Removes the oldest elements: so many, or all if it has fewer. It is one small write however many they are. */
    void removeFirst(long count);

    /** The same for the newest elements. */
    void removeLast(long count);

    /** Removes every element, without reading any. */
    void clear();
}
