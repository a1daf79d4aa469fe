package dev.tidewater.api.flow;

import dev.tidewater.api.Context;

/** What one call may still handle, which is far less than it may write and emit. The first item always fits. */
final class Budget {
    private static final int MAX_ITEMS_PER_CALL = 512;
    private static final int MAX_BYTES_PER_CALL = 256 << 10;

    /** Whether an earlier call may have left a record half done. */
    final boolean resumes;

    private final Context context;
    private int items;
    private long bytes;

    Budget(boolean resumes, Context context) {
        this.resumes = resumes;
        this.context = context;
    }

    /** A small record can have a large result, or rewrite a large value. */
    boolean hasMadeEnough() {
        return context.bytesSoFar() > MAX_BYTES_PER_CALL;
    }

    boolean take(long itemBytes) {
        bytes += itemBytes;
        return ++items == 1 || (items <= MAX_ITEMS_PER_CALL && bytes <= MAX_BYTES_PER_CALL && !hasMadeEnough());
    }
}
