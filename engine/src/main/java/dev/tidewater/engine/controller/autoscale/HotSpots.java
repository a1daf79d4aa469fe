package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.keyspace.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says when load is uneven enough to be worth a rebalance, which cuts hot ranges where their load is. One worker must stay
 * hot for a whole window, since a hot spot that wanders is gone before its keys have moved. No plan helps with one hot key, so
 * each rebalance that gains nothing makes the wait four times as long.
 */
public final class HotSpots {
    /** Well above what the planner leaves behind. */
    private static final double HOT_SHARE = 1.25;

    /** Under this a worker is nearly idle, however idle the others are. */
    private static final long MIN_EVENTS_PER_SECOND = 1000;

    private static final double WORTHWHILE_GAIN = 0.9;
    private static final int LONGEST_WAIT_WINDOWS = 256;

    /** No event waits for a worker that is only hot, so a move from it must be this many times shorter than the heat has lasted. */
    private static final int PATIENCE = 4;

    private static final int TRIES_PER_WINDOW = 6;

    private record Before(Map<Term, Long> hotSinceNanos, int waitWindows, double shareAtLastSpread) {}

    private final long windowNanos;
    private final Map<Term, Duration> evidence = new TreeMap<>();
    private final Map<Term, Long> hotSinceNanos = new HashMap<>();
    private long lastHotNanos;
    private int waitWindows = 1;
    private double shareAtLastSpread = Double.POSITIVE_INFINITY;
    private Before beforeLastDue = new Before(Map.of(), waitWindows, shareAtLastSpread);
    private long postponedUntilNanos = Long.MIN_VALUE;

    public HotSpots(Duration window) {
        this.windowNanos = window.toNanos();
    }

    /**
     * Whether to rebalance now.
     *
     * @param rates events a second, for every active worker
     */
    public boolean isDue(long nowNanos, Map<Term, Long> rates) {
        double mean =
                rates.values().stream().mapToLong(Long::longValue).average().orElse(0);
        double limit = Math.max(HOT_SHARE * mean, MIN_EVENTS_PER_SECOND);
        hotSinceNanos.keySet().removeIf(term -> rates.getOrDefault(term, 0L) <= limit);
        double share = 0;
        long longestNanos = 0;
        for (Map.Entry<Term, Long> rate : rates.entrySet()) {
            if (rate.getValue() > limit) {
                share = Math.max(share, rate.getValue() / mean);
                longestNanos =
                        Math.max(longestNanos, nowNanos - hotSinceNanos.computeIfAbsent(rate.getKey(), _ -> nowNanos));
                lastHotNanos = nowNanos;
            }
        }
        if (nowNanos - lastHotNanos >= windowNanos) {
            waitWindows = 1;
            shareAtLastSpread = Double.POSITIVE_INFINITY;
        }
        boolean gained = share < WORTHWHILE_GAIN * shareAtLastSpread;
        boolean worse = WORTHWHILE_GAIN * share > HOT_SHARE * shareAtLastSpread;
        int windows = gained || worse ? 1 : Math.min(4 * waitWindows, LONGEST_WAIT_WINDOWS);
        if (longestNanos < windows * windowNanos || nowNanos < postponedUntilNanos) {
            return false;
        }
        beforeLastDue = new Before(Map.copyOf(hotSinceNanos), waitWindows, shareAtLastSpread);
        waitWindows = windows;
        shareAtLastSpread = share;
        evidence.clear();
        hotSinceNanos.forEach((worker, since) -> evidence.put(worker, Duration.ofNanos((nowNanos - since) / PATIENCE)));
        hotSinceNanos.clear();
        return true;
    }

    /** Says that the plan that was just due is not yet worth its bytes, so that its evidence goes on growing. */
    public void postpone(long nowNanos) {
        hotSinceNanos.putAll(beforeLastDue.hotSinceNanos());
        waitWindows = beforeLastDue.waitWindows();
        shareAtLastSpread = beforeLastDue.shareAtLastSpread();
        postponedUntilNanos = nowNanos + windowNanos / TRIES_PER_WINDOW;
    }

    /** The workers that were hot when a plan was last due, each with how long a move from it may take. */
    public Map<Term, Duration> evidence() {
        return new TreeMap<>(evidence);
    }
}
