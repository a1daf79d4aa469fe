package dev.tidewater.engine.worker.cache;

import java.util.ArrayDeque;
import java.util.Deque;

/** One worker's budget for cells, shared by its ranges and enforced by a clock that sweeps each in turn. */
public final class CacheBudget {
    /** Keeps one sweep near a millisecond. */
    private static final int STEPS_PER_SWEEP = 16384;

    private static final int STEPS_PER_VISIT = 128;

    /** When the hand goes round and round and frees less than this, the rest is held by calls and writes, and needs time. */
    private static final int MIN_BYTES_PER_STEP = 4;

    private static final int SWEEPS_PER_REST = 7;

    /**
     * What waiting calls hold must die young. With much more, a worker that falls behind spends its time in the collector, and
     * so falls further behind.
     */
    private static final long MAX_RUN_AHEAD_BYTES = 16 << 20;

    /** A cache that has less than this part of its budget costs the collector little, so its keys are left open. */
    private static final int FLATTEN_FROM_PART = 16;

    /** More than the events of a step can open, and about a millisecond's work. */
    private static final int KEYS_FLATTENED_PER_SWEEP = 2048;

    private final long budgetBytes;
    private final Deque<RangeCache> caches = new ArrayDeque<>();
    private long usedBytes;
    private long roundsOverBudget;
    private int sweepsToSkip;

    private final RunAheadBudget runAhead;
    private final ParkedCopies parkedCopies;

    final PageEditor editor = new PageEditor();
    final PageExport export = new PageExport();
    final FlatBriefs briefs = new FlatBriefs();

    /** For {@link BulkLoads}, whose pages lie beside the cache. The last load to start may go beyond it. */
    final long maxBulkBytes;

    long bulkRoomBytes;

    public CacheBudget(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.runAhead = new RunAheadBudget(Math.min(budgetBytes / 2, MAX_RUN_AHEAD_BYTES));
        this.parkedCopies = new ParkedCopies(budgetBytes / 4);
        this.maxBulkBytes = Math.min(budgetBytes / 4, 2 * MAX_RUN_AHEAD_BYTES);
        this.bulkRoomBytes = maxBulkBytes;
    }

    public ParkedCopies parkedCopies() {
        return parkedCopies;
    }

    public RunAheadBudget runAhead() {
        return runAhead;
    }

    public long usedBytes() {
        return usedBytes;
    }

    /** How full it is, where 1 is the budget. Only writes that await a snapshot keep it above that for long. */
    public double pressure() {
        return (double) usedBytes / budgetBytes;
    }

    boolean isNearlyFull() {
        return pressure() > 0.75;
    }

    /** Whether writes that await a snapshot are crowding out what is only read. This is known only once the budget is full. */
    public boolean isCrowdedByWrites() {
        long unflushedBytes = 0;
        for (RangeCache cache : caches) {
            unflushedBytes += cache.evictor().unflushedBytes();
        }
        return unflushedBytes > budgetBytes / 2;
    }

    /** Whether eviction is keeping up. A cache that has been in use for long is always full, and still has room for what is newer. */
    public boolean canEvictForMore() {
        return pressure() < 1.1;
    }

    /** Flattens the keys that have been opened, and evicts a little if over budget. Must not run during a job's call. */
    public void sweep() {
        if (usedBytes > budgetBytes / FLATTEN_FROM_PART) {
            int flattened = 0;
            for (RangeCache cache : caches) {
                flattened += cache.evictor().flattenOpenKeys(KEYS_FLATTENED_PER_SWEEP - flattened);
            }
        }
        if (sweepsToSkip > 0 && pressure() < 1.5) {
            sweepsToSkip--;
            return;
        }
        long usedBefore = usedBytes;
        int passedOver = 0;
        int swept = 0;
        while (swept < STEPS_PER_SWEEP && usedBytes > budgetBytes && passedOver < caches.size()) {
            // At twice the budget, processing waits for memory, so even a little is worth the time.
            boolean isWorthIt = pressure() > 2 || caches.getFirst().isWorthSweeping();
            passedOver = isWorthIt ? 0 : passedOver + 1;
            swept += isWorthIt ? STEPS_PER_VISIT : 0;
            if (!isWorthIt || caches.getFirst().evictor().sweep(STEPS_PER_VISIT)) {
                caches.addLast(caches.removeFirst());
                roundsOverBudget += isWorthIt ? 1 : 0;
            }
        }
        roundsOverBudget = usedBytes > budgetBytes ? roundsOverBudget : 0;
        boolean wasFutile = usedBefore - usedBytes < (long) swept * MIN_BYTES_PER_STEP;
        sweepsToSkip = wasFutile && roundsOverBudget > 2L * caches.size() ? SWEEPS_PER_REST : 0;
    }

    /** Writes that held their pages no longer do, so the sweep has something to find. */
    void onSnapshot() {
        roundsOverBudget = 0;
        sweepsToSkip = 0;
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
