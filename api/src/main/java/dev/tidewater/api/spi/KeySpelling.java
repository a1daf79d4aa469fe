package dev.tidewater.api.spi;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Stage;

/**
 * For the engine, not for jobs: in which bytes a job writes keys to its internal topics, its maps and its outputs. It is recorded when the
 * job begins, and holds for all of them, since a stage that sorts its keys could not feed one that has stored them unsorted. See
 * journal/decisions/spellings-of-a-key.md.
 */
public enum KeySpelling {
    /** As {@link Codec#forKeys} writes them, which keeps the order of a JSON tree. */
    AS_GIVEN,

    /** As {@link Codec#canonical} writes them. */
    CANONICAL;

    public static KeySpelling of(boolean isCanonical) {
        return isCanonical ? CANONICAL : AS_GIVEN;
    }

    /** Whether the two spellings can give this codec's keys different bytes. */
    public static boolean mattersTo(Codec<?> keys) {
        return !keys.canonical().equals(keys);
    }

    public <T> Codec<T> applyTo(Codec<T> keys) {
        return this == CANONICAL ? keys.canonical() : keys;
    }

    /** The codec of a stage's stored keys. Those that are stored as their senders wrote them must not be sorted. */
    public <K> Codec<K> keysOf(Stage<K, ?> stage) {
        return stage.isInternal() || stage.keyLayout() != KeyLayout.SENDERS_BYTES
                ? applyTo(stage.keyCodec())
                : stage.keyCodec();
    }
}
