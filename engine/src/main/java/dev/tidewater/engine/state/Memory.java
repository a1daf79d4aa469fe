package dev.tidewater.engine.state;

import java.util.ArrayDeque;
import java.util.Deque;

/** One worker's budget for cells, shared by its ranges and enforced by a clock that sweeps each in turn. */
public final class Memory {
    /** Keeps one sweep near a millisecond. */
    private static final int STEPS_PER_SWEEP = 16384;

    private static final int STEPS_PER_VISIT = 128;
    private static final int LEAST_KEEPERS = 4;

    private final long budgetBytes;
    private final Deque<RangeCache> caches = new ArrayDeque<>();
    private long usedBytes;

    /** How many ranges have {@link KeptPages}. */
    int keepers;

    long keptBytes;

    final PageEditor editor = new PageEditor();

    public Memory(long budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** How full it is, where 1 is the budget. Only writes that await a snapshot keep it above that for long. */
    public double pressure() {
        return (double) usedBytes / budgetBytes;
    }

    /** Evicts a little, if over budget. Must not run during a job's call. */
    public void sweep() {
        for (int swept = 0; swept < STEPS_PER_SWEEP && usedBytes > budgetBytes; swept += STEPS_PER_VISIT) {
            if (caches.getFirst().sweep(STEPS_PER_VISIT)) {
                caches.addLast(caches.removeFirst());
            }
        }
    }

    /** A quarter of the budget, in equal parts so that a range that is stuck cannot take it all. */
    long lookAheadShare() {
        return budgetBytes / 4 / Math.max(1, caches.size());
    }

    /** Another quarter, among the ranges that use it. Few do at once, and none can take more than a part. */
    long keepingShare(boolean isKeeper) {
        return budgetBytes / 4 / Math.max(LEAST_KEEPERS, keepers + (isKeeper ? 0 : 1));
    }

    /** Ranges that got stuck one after another would each hold a share that was fair at the time. */
    boolean mayKeepMore() {
        return keptBytes < budgetBytes / 2;
    }

    void register(RangeCache cache) {
        caches.add(cache);
    }

    void unregister(RangeCache cache) {
        caches.remove(cache);
    }

    void account(long bytes) {
        usedBytes += bytes;
    }
}
