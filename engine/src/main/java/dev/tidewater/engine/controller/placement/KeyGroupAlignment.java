package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.KeyGroups;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Moves the cuts of stages that have timers to the nearest bounds of {@link KeyGroups}. */
public final class KeyGroupAlignment {
    private KeyGroupAlignment() {}

    public static List<Placement> of(List<Placement> layout, IntPredicate partitionHasTimers) {
        List<Placement> grained = new ArrayList<>();
        for (Placement placement : layout) {
            Range range = placement.range();
            int from = KeyGroups.nearestBound(range.slice().from());
            int until = KeyGroups.nearestBound(range.slice().until());
            if (!partitionHasTimers.test(range.partition())) {
                grained.add(placement);
            } else if (from < until) {
                grained.add(new Placement(new Range(range.partition(), new Slice(from, until)), placement.owner()));
            }
        }
        return grained;
    }
}
