package dev.tidewater.engine.controller.autoscale;

import java.time.Duration;
import java.util.Set;

/** Waits for things that come one after another to stop coming, so that one plan can take them all. */
public final class Debouncer<T> {
    private final long quietNanos;
    private final long longestNanos;
    private Set<T> present = Set.of();
    private long firstNanos;
    private long latestNanos;

    public Debouncer(Duration quiet, Duration longest) {
        this.quietNanos = quiet.toNanos();
        this.longestNanos = longest.toNanos();
    }

    /**
     * Whether some are here, and either no more have come for a while or the first has waited long enough.
     *
     * @param moreComing whether others are known to be on their way
     */
    public boolean isComplete(Set<T> here, boolean moreComing, long nowNanos) {
        if (here.stream().noneMatch(present::contains)) {
            firstNanos = nowNanos;
        }
        if (moreComing || !present.containsAll(here)) {
            latestNanos = nowNanos;
        }
        present = here;
        return !here.isEmpty() && (nowNanos - latestNanos >= quietNanos || nowNanos - firstNanos >= longestNanos);
    }
}
