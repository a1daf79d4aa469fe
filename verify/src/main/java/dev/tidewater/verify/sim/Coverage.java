package dev.tidewater.verify.sim;

import dev.tidewater.engine.port.Rare;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts the faults that struck and the rare paths that ran, since a run that passes without them proves nothing. */
final class Coverage {
    /** Every mark that a few thousand seeds should reach. */
    static final List<Enum<?>> MARKS = Stream.<Enum<?>[]>of(
                    Rare.values(), Situation.values(), Fault.values(), Weather.Mishap.values(), Order.values())
            .flatMap(Arrays::stream)
            .toList();

    private final Map<Enum<?>, Long> counts = new HashMap<>();

    void reached(Enum<?> mark) {
        counts.merge(mark, 1L, Long::sum);
    }

    long count(Enum<?> mark) {
        return counts.getOrDefault(mark, 0L);
    }

    /** Counts each mark that another run reached once, however often it did. */
    void addRun(Coverage run) {
        run.counts.keySet().forEach(this::reached);
    }

    List<Enum<?>> missed() {
        return MARKS.stream().filter(mark -> count(mark) == 0).toList();
    }
}
