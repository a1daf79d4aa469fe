package dev.tidewater.verify.sim.world;

import java.util.HashMap;
import java.util.Map;

/** Counts the faults that struck and the rare paths that ran, since a run that passes without them proves nothing. */
public final class Coverage {
    private final Map<Enum<?>, Long> counts = new HashMap<>();

    public void reached(Enum<?> mark) {
        counts.merge(mark, 1L, Long::sum);
    }

    public long count(Enum<?> mark) {
        return counts.getOrDefault(mark, 0L);
    }

    /** Counts each mark that another run reached once, however often it did. */
    public void addRun(Coverage run) {
        run.counts.keySet().forEach(this::reached);
    }
}
