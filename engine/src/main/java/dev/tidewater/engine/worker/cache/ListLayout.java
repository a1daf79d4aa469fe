package dev.tidewater.engine.worker.cache;

/** How a list is stored, for those who write one without a cache. Its elements' sub-keys are their positions. */
public final class ListLayout {
    private ListLayout() {}

    /** The value of the cell without a sub-key, given the positions of the first element and of the next to be added. */
    public static byte[] bounds(long first, long end) {
        return StoredList.Bounds.CODEC.encode(new StoredList.Bounds(first, end));
    }
}
