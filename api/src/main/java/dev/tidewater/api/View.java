package dev.tidewater.api;

import org.jspecify.annotations.Nullable;

/** Answers a read by key. It may read state but not change it. */
@FunctionalInterface
public interface View<K> {
    /** Returns a JSON document, or null if the key is unknown. */
    byte @Nullable [] read(K key, KeyState state);
}
