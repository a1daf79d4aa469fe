package dev.tidewater.api;

/**
 * Publishes what follows from an operator's change of a key's state with {@code tidewater mend}. Its records are part of the commit that
 * makes the change, and lie between those of the key's events. If it throws, the change is refused.
 *
 * @see Stage.Builder#afterMend
 */
@FunctionalInterface
public interface MendFunction<K> {
    /** It may be run more than once for one change, and only the last run counts. */
    void afterMend(K key, MendContext mend) throws Exception;
}
