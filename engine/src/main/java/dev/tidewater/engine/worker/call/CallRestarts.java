package dev.tidewater.engine.worker.call;

/**
 * Most calls miss within microseconds of their start, and to park one costs ten times that. So such a call is unwound, and started again
 * once its pages have come. After a few restarts, or once it has read much, it is parked like any other, so its work stays linear.
 */
final class CallRestarts {
    private static final int MAX_RESTARTS = 4;

    /** The cache does not keep a long scan, so a call that has made one would have to load it again. */
    private static final int MAX_BYTES_READ = 4 << 10;

    private int count;
    private boolean isAwaited;
    private boolean takesPages;

    boolean mayFollow(long bytesRead) {
        return count < MAX_RESTARTS && bytesRead <= MAX_BYTES_READ;
    }

    /** @param isOverEarlierWrites if so, those may reach the cache before it starts again, and its loaded pages would hide them */
    void await(boolean isOverEarlierWrites) {
        count++;
        isAwaited = true;
        takesPages = !isOverEarlierWrites;
    }

    /** Whether the call has been unwound by choice, and waits for a load. */
    boolean isAwaited() {
        return isAwaited;
    }

    /** Whether its next attempt begins with that load's pages, as a parked call goes on with them. */
    boolean takesPages() {
        return isAwaited && takesPages;
    }

    void endWait() {
        isAwaited = false;
    }

    void clear() {
        count = 0;
    }
}
