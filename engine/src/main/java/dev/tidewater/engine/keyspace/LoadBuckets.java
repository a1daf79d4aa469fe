package dev.tidewater.engine.keyspace;

/** The equal parts of a slice in which a worker measures load, and by which the planner cuts a range. */
public final class LoadBuckets {
    public static final int COUNT = 32;

    private LoadBuckets() {}

    /** The bucket that a hash of the slice counts in. */
    public static int of(Slice slice, int hash) {
        return (int) ((long) (hash - slice.from()) * COUNT / slice.width());
    }
}
