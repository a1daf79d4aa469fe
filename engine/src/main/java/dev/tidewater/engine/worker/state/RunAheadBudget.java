package dev.tidewater.engine.worker.state;

/** Bounds what a worker's ranges hold for calls that have started before their turn. */
public final class RunAheadBudget {
    /** Each has a stack and a few buffers, of about 2 KB together, besides the state that it holds. */
    private static final int MAX_CALLS = 16_384;

    /** No range gets more than this part, so that one which is stuck leaves room for the others. */
    private static final int MIN_SHARES = 4;

    private final long maxBytes;
    private int users;
    private int calls;
    private long bytes;
    private long keyBytes;

    public RunAheadBudget(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public Share newShare() {
        return new Share();
    }

    /** One range's part, which depends on how many ranges use theirs just now. */
    public final class Share {
        private int ownCalls;
        private long ownBytes;
        private long ownKeyBytes;

        public void add(int moreCalls, long moreBytes) {
            users -= Integer.signum(ownCalls);
            ownCalls += moreCalls;
            users += Integer.signum(ownCalls);
            ownBytes += moreBytes;
            calls += moreCalls;
            bytes += moreBytes;
        }

        /**
         * A key stays in the cache while it has a call, even one that has not started, and no flush frees it. Keys are counted
         * apart, or those that wait would leave no room for any to start.
         */
        public void retain(KeyHandle key) {
            addKeyBytes(key.footprint());
        }

        public void release(KeyHandle key) {
            addKeyBytes(-key.footprint());
        }

        public void addKeyBytes(long moreBytes) {
            ownKeyBytes += moreBytes;
            keyBytes += moreBytes;
        }

        /** @param expectedBytes of loads that are on their way */
        public boolean hasRoomToStart(long expectedBytes) {
            // Ranges that got stuck one after another would each hold a share that was fair at the time.
            return ownBytes + expectedBytes < fairBytes() && bytes < maxBytes;
        }

        /** Calls that have begun may go beyond the share, since ending is what frees their memory. */
        public boolean hasRoomToResume() {
            return ownBytes < 2 * fairBytes() && bytes < 2 * maxBytes;
        }

        private long fairBytes() {
            return maxBytes / Math.max(MIN_SHARES, users);
        }

        public boolean hasRoomForCall() {
            return ownCalls < MAX_CALLS / Math.max(MIN_SHARES, users)
                    && calls < 2 * MAX_CALLS
                    && ownKeyBytes < fairBytes()
                    && keyBytes < maxBytes;
        }
    }
}
