package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.List;

/** Cutting and joining. */
final class Ranges {
    private Ranges() {}

    static Range before(Range range, int hash) {
        return new Range(range.partition(), new Slice(range.slice().from(), hash));
    }

    static Range from(Range range, int hash) {
        return new Range(range.partition(), new Slice(hash, range.slice().until()));
    }

    /** The none, one or two pieces that remain of a range when a part of it is taken out. */
    static List<Range> without(Range range, Range part) {
        List<Range> rest = new ArrayList<>(2);
        if (range.slice().from() < part.slice().from()) {
            rest.add(before(range, part.slice().from()));
        }
        if (part.slice().until() < range.slice().until()) {
            rest.add(from(range, part.slice().until()));
        }
        return rest;
    }

    static boolean adjoin(Range left, Range right) {
        return left.partition() == right.partition()
                && left.slice().until() == right.slice().from();
    }

    static Range join(Range left, Range right) {
        return new Range(
                left.partition(), new Slice(left.slice().from(), right.slice().until()));
    }

    /** How many a sorted layout has. */
    static int partitions(List<Placement> layout) {
        return layout.getLast().range().partition() + 1;
    }

    /** Joins all neighbours that share an owner in a sorted layout. */
    static List<Placement> joinNeighbours(List<Placement> placements) {
        List<Placement> joined = new ArrayList<>();
        for (Placement next : placements) {
            if (!joined.isEmpty()
                    && joined.getLast().owner().compareTo(next.owner()) == 0
                    && adjoin(joined.getLast().range(), next.range())) {
                joined.add(new Placement(join(joined.removeLast().range(), next.range()), next.owner()));
            } else {
                joined.add(next);
            }
        }
        return joined;
    }
}
