package dev.tidewater.api.flow;

import java.util.Optional;

/**
 * One of several results for a key's window. Each takes the place of the one before it.
 *
 * @param revision counts the window's results, from 1
 * @param value the aggregate of all the window's records so far
 * @param previous the value of the result before it, for a reader that wants the difference
 */
public record WindowUpdate<K, A>(
        K key, long startMillis, long endMillis, Kind kind, long revision, A value, Optional<A> previous) {
    /** Why a window gives a result. */
    public enum Kind {
        /** The window is still open. */
        EARLY,
        /** The watermark has reached its end. Each window gives exactly one such result, even if all its records were late. */
        CLOSED,
        /** A late record has been added since. */
        CORRECTION
    }
}
