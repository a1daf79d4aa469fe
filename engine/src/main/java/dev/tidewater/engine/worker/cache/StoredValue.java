package dev.tidewater.engine.worker.cache;

import dev.tidewater.api.Codec;
import dev.tidewater.api.ValueState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A value is the one cell whose sub-key is empty. */
record StoredValue<T>(StateAccess access, byte[] name, Codec<T> codec) implements ValueState<T> {
    @Override
    public @Nullable T get() {
        return access.get(name, codec, false);
    }

    @Override
    public void set(T value) {
        Objects.requireNonNull(value, "state cannot be set to null; clear() it instead");
        access.set(name, codec, value);
    }

    @Override
    public void clear() {
        access.put(name, null);
    }
}
