package dev.tidewater.verify.chaos.check.shop;

import dev.tidewater.verify.chaos.record.Entry;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How far each key has been seen to have come, and when. */
final class Sightings {
    private final Map<String, NavigableMap<Long, Long>> stepsByNanos = new HashMap<>();

    /** No customer has the name of an item. */
    Sightings(Outputs outputs, List<Entry.StateRead> reads) {
        outputs.of("ledger")
                .forEach(step -> add(step.key(), step.nanos(), Line.of(step).number(0)));
        outputs.of("stock")
                .forEach(sale -> add(sale.key(), sale.nanos(), Line.restOf(sale).number(0)));
        for (Entry.StateRead read : reads) {
            read.answers().forEach(answer -> add(answer.key(), read.endNanos(), stepOf(answer.cells())));
        }
    }

    /** The step that the cells of {@code account}, {@code pending} or {@code sold} are at. */
    static long stepOf(Map<String, String> cells) {
        return new Line("", "", cells.getOrDefault("step", cells.getOrDefault("", "0"))).number(0);
    }

    /** Keeps only sightings that went further than all before them. */
    private void add(String key, long nanos, long step) {
        if (step > furthestBefore(key, nanos + 1)) {
            NavigableMap<Long, Long> steps = stepsByNanos.computeIfAbsent(key, _ -> new TreeMap<>());
            steps.put(nanos, step);
            for (var later = steps.higherEntry(nanos);
                    later != null && later.getValue() <= step;
                    later = steps.higherEntry(nanos)) {
                steps.remove(later.getKey());
            }
        }
    }

    long furthestBefore(String key, long nanos) {
        Map.Entry<Long, Long> last =
                stepsByNanos.getOrDefault(key, Collections.emptyNavigableMap()).lowerEntry(nanos);
        return last == null ? 0 : last.getValue();
    }
}
