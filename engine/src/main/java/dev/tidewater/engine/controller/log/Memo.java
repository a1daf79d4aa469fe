package dev.tidewater.engine.controller.log;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a walk over the fleet, which is made again only once what it depends on has changed. */
public final class Memo<T> {
    private final LongSupplier changes;
    private final Supplier<T> walk;
    private @Nullable T result;
    private long resultAt;

    /** @param changes counts the changes of all that the walk looks at */
    public Memo(LongSupplier changes, Supplier<T> walk) {
        this.changes = changes;
        this.walk = walk;
    }

    public T get() {
        if (result == null || resultAt != changes.getAsLong()) {
            resultAt = changes.getAsLong();
            result = walk.get();
        }
        return result;
    }
}
