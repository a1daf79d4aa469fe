package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;

/** Shifts the cuts within ranges that have just been dealt, to even out their takers. That adds no reader and moves no more. */
final class Levelling {
    /** A worker can have a part of two ranges, so levelling the second unsettles the first. */
    private static final int PASSES = 3;

    private Levelling() {}

    static void run(DraftAssignment layout, LoadBounds band, List<Range> dealt) {
        // The cuts around a spike have nowhere better to go.
        List<Range> shared = dealt.stream()
                .filter(range -> layout.ownersWithin(range).size() > 1
                        && layout.profile().spikeWeight(range) == 0)
                .toList();
        for (int pass = 0; pass < PASSES; pass++) {
            shared.forEach(range -> level(layout, band, range));
        }
    }

    private static void level(DraftAssignment layout, LoadBounds band, Range range) {
        Profile profile = layout.profile();
        List<WorkerLoad> owners = layout.ownersWithin(range);
        if (Collections.max(owners).weight - Collections.min(owners).weight < band.sliver()) {
            return;
        }
        layout.takeBack(range);
        double level = WorkerLoad.levelOf(new TreeSet<>(owners), profile.weight(range));
        List<WorkerLoad> takers =
                owners.stream().filter(seat -> seat.weight <= level).toList();
        int from = range.slice().from();
        for (WorkerLoad seat : takers) {
            Range rest = Ranges.from(range, from);
            int until =
                    seat == takers.getLast() ? range.slice().until() : profile.cutNearest(rest, level - seat.weight);
            if (until > from) {
                layout.give(seat, Ranges.before(rest, until));
            }
            if (until == range.slice().until()) {
                return;
            }
            from = until;
        }
    }
}
