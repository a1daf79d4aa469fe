package dev.tidewater.engine.worker.cache;

import dev.tidewater.engine.worker.state.CallState;
import dev.tidewater.engine.worker.state.PageSource;
import dev.tidewater.engine.worker.state.ParkedCopies;
import dev.tidewater.engine.worker.state.Pins;
import dev.tidewater.engine.worker.state.RunAheadBudget;
import dev.tidewater.engine.worker.state.StateBackend;
import dev.tidewater.engine.worker.state.StateMemory;
import java.util.ArrayDeque;
import java.util.Deque;

/** One worker's budget for cells, shared by its ranges and enforced by a clock that sweeps each in turn. */
public final class CacheBudget implements StateMemory {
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

    /** These lie beside the budget. */
    private static final int SPARE_ARRAYS_PART = 64;

    private final long budgetBytes;
    private final Deque<RangeCache> caches = new ArrayDeque<>();
    private long usedBytes;
    private long roundsOverBudget;
    private int sweepsToSkip;

    private final RunAheadBudget runAhead;
    private final ParkedCopies parkedCopies;

    final SpareArrays spareArrays;
    final PageEditor editor = new PageEditor();
    final PageExport export = new PageExport();
    final WorkingSetExport workingSets = new WorkingSetExport();

    /** For {@link BulkLoads}, whose pages lie beside the cache. The last load to start may go beyond it. */
    final long maxBulkBytes;

    long bulkRoomBytes;

    public CacheBudget(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.spareArrays = new SpareArrays(budgetBytes / SPARE_ARRAYS_PART);
        this.runAhead = new RunAheadBudget(Math.min(budgetBytes / 2, MAX_RUN_AHEAD_BYTES));
        this.parkedCopies = new ParkedCopies(budgetBytes / 4);
        this.maxBulkBytes = Math.min(budgetBytes / 4, 2 * MAX_RUN_AHEAD_BYTES);
        this.bulkRoomBytes = maxBulkBytes;
    }

    @Override
    public StateBackend newBackend(PageSource source) {
        return new RangeCache(this, source);
    }

    @Override
    public CallState.Factory newCalls() {
        return new StateAccess.Shared();
    }

    @Override
    public Pins newPins() {
        return new PinnedPages();
    }

    @Override
    public ParkedCopies parkedCopies() {
        return parkedCopies;
    }

    @Override
    public RunAheadBudget runAhead() {
        return runAhead;
    }

    @Override
    public long usedBytes() {
        return usedBytes;
    }

    @Override
    public double pressure() {
        return (double) usedBytes / budgetBytes;
    }

    boolean isOverBudget() {
        return usedBytes > budgetBytes;
    }

    boolean isNearlyFull() {
        return pressure() > 0.75;
    }

    @Override
    public boolean isCrowdedByWrites() {
        long unflushedBytes = 0;
        for (RangeCache cache : caches) {
            unflushedBytes += cache.evictor().unflushedBytes();
        }
        return unflushedBytes > budgetBytes / 2;
    }

    @Override
    public boolean canEvictForMore() {
        return pressure() < 1.1;
    }

    /** It first flattens the keys that have been opened. */
    @Override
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
