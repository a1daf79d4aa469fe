package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives each very hot key a range of its own. A range takes its events in order, so if the key falls behind, all that share its range do.
 * Ranges on one worker take turns.
 */
public final class HotKeyRanges {
    /** Of a worker's load in all stages. A lighter key can always be given room by moving others away. */
    private static final double VERY_HOT_SHARE = 0.5;

    private HotKeyRanges() {}

    public static boolean isVeryHot(double keyLoad, double jobLoad, int workers) {
        return keyLoad > VERY_HOT_SHARE * jobLoad / workers;
    }

    /** Joins each of these ranges to its neighbours again, or keys that are hot in turn would add ranges without end. The layout must be sorted. */
    public static List<Placement> putBack(Set<Range> cooled, List<Placement> layout) {
        List<Placement> result = new ArrayList<>();
        boolean endsInACooledKey = false;
        for (Placement next : layout) {
            Placement last = result.isEmpty() ? next : result.getLast();
            boolean isCooled = cooled.contains(next.range());
            boolean mayJoin = !result.isEmpty()
                    && last.range().partition() == next.range().partition()
                    && Stream.of(last.range(), next.range())
                            .allMatch(range -> range.slice().width() > 1 || cooled.contains(range));
            if (mayJoin && (isCooled || (endsInACooledKey && last.owner().equals(next.owner())))) {
                Slice both = new Slice(
                        last.range().slice().from(), next.range().slice().until());
                result.set(
                        result.size() - 1, new Placement(new Range(last.range().partition(), both), last.owner()));
            } else {
                result.add(next);
            }
            endsInACooledKey = isCooled;
        }
        return result;
    }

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
                .filter(key -> isVeryHot(load.weight(key), load.total(), workers))
                .forEach(key -> cutOut(key, result));
        result.sort(Comparator.comparing(Placement::range));
        return result;
    }

    /** A key that is hot no more may still have a backlog, which no load shows. So it keeps its range until it is {@link #putBack}. */
    static List<Placement> keepApart(List<Holding> holdings, List<Placement> layout) {
        List<Placement> result = new ArrayList<>(layout);
        holdings.stream()
                .map(Holding::range)
                .filter(range -> range.slice().width() == 1)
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
