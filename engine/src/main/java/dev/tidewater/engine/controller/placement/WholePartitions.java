package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Undoes the cuts in partitions that must be one range. The planner takes those for hot keys, and so seldom makes any. */
public final class WholePartitions {
    private WholePartitions() {}

    /** Each goes to the owner of its widest part. */
    public static List<Placement> of(List<Placement> layout, IntPredicate staysWhole) {
        Map<Integer, Placement> widest = new HashMap<>();
        for (Placement part : layout) {
            if (staysWhole.test(part.range().partition())) {
                widest.merge(part.range().partition(), part, (one, other) -> width(other) > width(one) ? other : one);
            }
        }
        return layout.stream()
                .filter(part ->
                        widest.getOrDefault(part.range().partition(), part).equals(part))
                .map(part -> widest.containsKey(part.range().partition())
                        ? new Placement(Range.whole(part.range().partition()), part.owner())
                        : part)
                .toList();
    }

    private static int width(Placement part) {
        return part.range().slice().width();
    }
}
