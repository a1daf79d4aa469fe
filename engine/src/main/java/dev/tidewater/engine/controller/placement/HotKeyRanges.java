package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Gives each very hot key a range of its own. A range takes its events in order, so if the key falls behind, all that share its range do.
 * Ranges on one worker take turns.
 */
final class HotKeyRanges {
    /** Of a worker's load in all stages. A lighter key can always be given room by moving others away. */
    private static final double VERY_HOT_SHARE = 0.5;

    private HotKeyRanges() {}

    /** The holdings and the layout must be sorted. */
    static List<Placement> cutOut(List<Holding> holdings, int workers, List<Placement> layout) {
        if (holdings.stream().allMatch(holding -> holding.hotKeys().isEmpty())) {
            return layout;
        }
        Profile load = Weights.ofLoad(holdings, Weights.ofSize(holdings), workers);
        List<Placement> result = new ArrayList<>(layout);
        holdings.stream()
                .flatMap(holding -> holding.hotKeys().stream()
                        .map(key -> new Range(holding.range().partition(), key.slice())))
                .filter(key -> load.weight(key) > VERY_HOT_SHARE * load.total() / workers)
                .forEach(key -> cutOut(key, result));
        result.sort(Comparator.comparing(Placement::range));
        return result;
    }

    private static void cutOut(Range key, List<Placement> layout) {
        List<Placement> around = layout.stream()
                .filter(placement -> placement.range().overlaps(key))
                .toList();
        layout.removeAll(around);
        layout.add(new Placement(key, around.getFirst().owner()));
        around.forEach(placement -> Ranges.without(placement.range(), key)
                .forEach(rest -> layout.add(new Placement(rest, placement.owner()))));
    }
}
