package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** Brings one worker down to a weight, by setting loose its first ranges and then an end of the next. */
final class Trimming {
    private static final Comparator<End> BY_WEIGHT = Comparator.comparingDouble(End::weight);

    private final DraftAssignment layout;
    private final Profile profile;
    private final LoadBounds band;
    private final ToDoubleFunction<Range> order;

    /** What lies beyond the end of a range, the best for a cut first. */
    private enum Beyond {
        /** The part will be joined to something loose, or go to a neighbour, and so add no reader. */
        TAKER,
        /** A neighbour that must cut as well, so that both parts can go to one new reader. */
        GIVER,
        NOTHING
    }

    private record End(Range range, Range part, double weight, Beyond beyond) {}

    /** @param order ranks lowest the ranges that a worker should rather give up */
    Trimming(DraftAssignment layout, LoadBounds band, ToDoubleFunction<Range> order) {
        this.layout = layout;
        this.profile = layout.profile();
        this.band = band;
        this.order = order;
    }

    /** About how much size {@link #reduce} would set loose. */
    double cost(WorkerLoad seat, double target, Profile size) {
        double excess = seat.weight - target;
        double cost = 0;
        for (Range range : seat.rangesBy(order)) {
            cost += size.weight(range) * Math.clamp(excess / profile.weight(range), 0, 1);
            excess -= profile.weight(range);
        }
        return cost;
    }

    void reduce(WorkerLoad seat, double target) {
        for (Range range : seat.rangesBy(order)) {
            if (seat.weight - profile.weight(range) >= target) {
                layout.loosen(seat, range, range);
            }
        }
        double enough = Math.min(band.ceiling(), target + band.sliver());
        while (seat.weight > enough) {
            Optional<End> end = bestEnd(seat, seat.weight - enough, seat.weight - target);
            if (end.isEmpty()) {
                return;
            }
            layout.loosen(seat, end.get().range(), end.get().part());
        }
    }

    /** Spikes may be in the way, so it can be too little, or as a last resort too much. */
    private Optional<End> bestEnd(WorkerLoad seat, double least, double aim) {
        List<End> ends = ends(seat, aim, false);
        End best = null;
        for (End end : ends) {
            if (end.weight() >= least && (best == null || end.beyond().compareTo(best.beyond()) < 0)) {
                best = end;
            }
        }
        return Optional.ofNullable(best)
                .or(() -> ends.stream().max(BY_WEIGHT).filter(end -> end.weight() > band.rounding()))
                .or(() -> ends(seat, aim, true).stream().min(BY_WEIGHT).filter(_ -> seat.weight > band.ceiling()));
    }

    /** Both ends of each range that come nearest to the weight, from above or from below. */
    private List<End> ends(WorkerLoad seat, double weight, boolean above) {
        List<End> ends = new ArrayList<>();
        for (Range range : seat.rangesBy(order)) {
            double rest = profile.weight(range) - weight;
            addEnd(ends, range, false, above ? profile.cutAtMost(range, rest) : profile.cutAtLeast(range, rest));
            addEnd(ends, range, true, above ? profile.cutAtLeast(range, weight) : profile.cutAtMost(range, weight));
        }
        return ends;
    }

    private void addEnd(List<End> ends, Range range, boolean front, int hash) {
        if (hash != (front ? range.slice().from() : range.slice().until())) {
            Range part = front ? Ranges.before(range, hash) : Ranges.from(range, hash);
            double weight = profile.weight(part);
            ends.add(new End(range, part, weight, beyond(range, front, weight)));
        }
    }

    private Beyond beyond(Range range, boolean front, double weight) {
        if (front ? range.slice().from() == 0 : range.slice().until() == Keys.HASH_LIMIT) {
            return Beyond.NOTHING;
        }
        Optional<WorkerLoad> neighbour = front ? layout.ownerBefore(range) : layout.ownerAfter(range);
        if (neighbour.isEmpty() || neighbour.get().weight + weight <= band.ceiling()) {
            return Beyond.TAKER;
        }
        return neighbour.get().weight > band.ceiling() ? Beyond.GIVER : Beyond.NOTHING;
    }
}
