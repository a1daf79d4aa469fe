package dev.tidewater.engine.worker.state;

import org.jspecify.annotations.Nullable;

/**
 * One key of one {@link StateBackend}.
 *
 * <p>A handle is good until the next {@linkplain StateMemory#sweep sweep}, and beyond that for as long as its key is retained, is loading or
 * holds a value. Meanwhile, opening the key gives the same object. After that only {@link #bytes} and {@link #hash} may be used: a read,
 * a write or a load through the handle of an evicted key throws.
 */
public interface KeyHandle {
    /** Nobody changes the array, so it may be kept. */
    byte[] bytes();

    int hash();

    /** Whether any read of it would miss. */
    boolean isCold();

    boolean isLoading();

    /** Whether a glance shows that it has some state. If not, it may have some all the same. */
    boolean plainlyHasState();

    /** While calls wait to run on this key, the handle must stay good even if all its cells are evicted. */
    void setRetained(boolean isRetained);

    /** The memory that it takes without any cells. */
    int footprint();

    /** A value that is newer than its cells, and that reads must see in their place. */
    @Nullable
    Unencoded<?> held();

    /** See {@link WriteSet#leaveWith}. */
    void hold(@Nullable Unencoded<?> value);

    default boolean isHolding() {
        return held() != null;
    }
}
