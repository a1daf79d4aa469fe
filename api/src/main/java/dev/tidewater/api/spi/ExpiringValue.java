package dev.tidewater.api.spi;

import dev.tidewater.api.ValueState;
import org.jspecify.annotations.Nullable;

/** A value with a time to live. It has one timer while its cell exists; writes leave that alone, and it catches up. */
record ExpiringValue<T>(ValueState<Stamped<T>> cell, Lease lease) implements ValueState<T>, Expiry.Handle {
    @Override
    public @Nullable T get() {
        Stamped<T> stored = cell.get();
        return stored == null || lease.isOver(stored) ? null : stored.value();
    }

    @Override
    public void set(T value) {
        Stamped<T> stored = cell.get();
        Stamped<T> renewed = lease.renew(stored == null || stored.value() == null ? null : stored, value);
        if (stored == null) {
            lease.sweepAt(renewed.endMillis());
        }
        cell.set(renewed);
    }

    @Override
    public void clear() {
        if (cell.get() != null) {
            cell.set(new Stamped<>(Long.MIN_VALUE, null));
        }
    }

    @Override
    public void sweep() {
        Stamped<T> stored = cell.get();
        if (stored == null || lease.isOver(stored)) {
            cell.clear();
        } else {
            lease.sweepAt(stored.endMillis());
        }
    }
}
