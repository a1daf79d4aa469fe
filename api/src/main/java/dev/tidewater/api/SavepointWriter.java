package dev.tidewater.api;

import java.util.function.Consumer;

/** Takes the keys of a {@link StateGenerator}. Several threads may call it at once, until the generator returns. */
public interface SavepointWriter {
    /**
     * Adds one key, with all its state. This waits while the import is behind.
     *
     * @param stage its name, which is that of its input unless it was {@linkplain Stage.Builder#named given another}
     * @param key of the type of the stage's keys
     * @param state is called later and on another thread, beside those of other keys, so it must not use anything that changes meanwhile.
     *     Do the costly work in it, since it is not called at all for the keys of other shards.
     */
    void write(String stage, Object key, Consumer<KeyWriter> state);
}
