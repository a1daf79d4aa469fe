package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/**
 * Sets loose what workers are to give up. A cut adds a reader, and the way to avoid one is to give a whole range where a part
 * would do, which moves more. So it sets aside what must move for every worker to come under the ceiling, and spends the
 * rest of its budget on avoiding cuts, the cheapest first, and then on evenness.
 */
final class LoadShedder {
    /** Gifts are made large enough for this many to fill a starved worker, as far as the band lets givers go. */
    private static final int GIFTS_PER_TAKER = 7;

    private final DraftAssignment layout;
    private final Profile profile;
    private final Profile size;
    private final LoadBounds band;
    private final ToDoubleFunction<Range> smallestFirst;
    private final ToDoubleFunction<Range> largestFirst;
    private final Trimming trimming;

    /** The size that may still be set loose, beyond what must be. */
    private double spare;

    /** Whole ranges that bring a worker under the ceiling, and how much more size that moves than a cut would. */
    private record Gift(WorkerLoad giver, List<Range> ranges, double extra) {}

    /** @param preference ranks lowest the ranges that a worker should rather give up */
    LoadShedder(DraftAssignment layout, LoadBounds band, ToLongFunction<Range> preference, Profile size) {
        this.layout = layout;
        this.profile = layout.profile();
        this.size = size;
        this.band = band;
        // The second term is under one, so it only breaks ties.
        this.smallestFirst = range -> preference.applyAsLong(range) + profile.weight(range) / profile.total();
        this.largestFirst = range -> preference.applyAsLong(range) - profile.weight(range) / profile.total();
        this.trimming = new Trimming(layout, band, smallestFirst);
    }

    /** @param budget the size that may be loose in the end; with none, enough to take heavy workers a little below the aim */
    void run(double budget) {
        List<WorkerLoad> heavy = layout.lightestFirst().stream()
                .filter(seat -> seat.weight > band.ceiling())
                .toList();
        spare = budget > 0 ? budget - layout.looseWeight(size) : cost(heavy, band.aim() - band.slack());
        spare -= cost(heavy, band.ceiling());
        List<WorkerLoad> cutters = giveWholeRanges(heavy);
        giveMoreWholeRanges();
        cut(cutters);
        feedTheStarved();
    }

    /** Returns the workers that are left to make a cut. */
    private List<WorkerLoad> giveWholeRanges(List<WorkerLoad> heavy) {
        List<Gift> gifts = new ArrayList<>();
        heavy.forEach(seat -> gifts.add(cheapestGift(seat)));
        gifts.sort(Comparator.comparingDouble(Gift::extra));
        List<WorkerLoad> cutters = new ArrayList<>();
        for (Gift gift : gifts) {
            if (gift.extra() <= Math.max(0, spare)) {
                spare -= gift.extra();
                gift.ranges().forEach(range -> layout.loosen(gift.giver(), range, range));
            } else {
                cutters.add(gift.giver());
            }
        }
        return cutters;
    }

    /** Small ranges are preferred, so that fragments are the ones that move, meet and are joined. */
    private Gift cheapestGift(WorkerLoad seat) {
        Gift best = new Gift(seat, List.of(), Double.POSITIVE_INFINITY);
        double ofCut = trimming.cost(seat, band.ceiling(), size);
        double worthwhile = band.slack() * size.total() / profile.total();
        for (ToDoubleFunction<Range> order : List.of(smallestFirst, largestFirst)) {
            List<Range> offered = seat.rangesBy(order);
            for (double lowest : new double[] {band.aim() - band.slack(), band.floor()}) {
                List<Range> ranges = new ArrayList<>();
                double kept = seat.weight;
                double extra = -ofCut;
                for (Range range : offered) {
                    if (kept > band.ceiling() && kept - profile.weight(range) >= lowest) {
                        ranges.add(range);
                        kept -= profile.weight(range);
                        extra += size.weight(range);
                    }
                }
                if (kept <= band.ceiling() && extra < best.extra() - worthwhile) {
                    best = new Gift(seat, ranges, extra);
                }
            }
        }
        return best;
    }

    /** From the heaviest workers that need no cut: down to the aim, or to the floor while others would stay below it. */
    private void giveMoreWholeRanges() {
        Queue<WorkerLoad> givers = new PriorityQueue<>(Comparator.reverseOrder());
        for (WorkerLoad seat : layout.lightestFirst()) {
            if (seat.ranges.size() > 1 && seat.weight <= band.ceiling()) {
                givers.add(seat);
            }
        }
        double lacking = lacking();
        while (!givers.isEmpty()) {
            WorkerLoad seat = givers.remove();
            Range range = seat.rangesBy(smallestFirst).getFirst();
            double kept = seat.weight - profile.weight(range);
            double lowest = lacking > 0 ? band.floor() : band.aim() - band.sliver();
            if (size.weight(range) <= spare && kept >= lowest && seat.ranges.size() > 1) {
                spare -= size.weight(range);
                lacking -= profile.weight(range);
                layout.loosen(seat, range, range);
                givers.add(seat);
            }
        }
    }

    /** All to the same weight, as near the aim as what is spare pays for. */
    private void cut(List<WorkerLoad> cutters) {
        double toAim = cost(cutters, band.aim()) - cost(cutters, band.ceiling());
        double depth = Math.clamp(spare / toAim * band.slack(), band.rounding(), band.slack());
        cutters.forEach(seat -> trimming.reduce(seat, band.ceiling() - depth));
    }

    private void feedTheStarved() {
        double lacking = lacking();
        for (WorkerLoad seat : List.copyOf(layout.lightestFirst()).reversed()) {
            double before = seat.weight;
            if (lacking > 0 && before > band.aim() - band.sliver()) {
                double gift = band.aim() / GIFTS_PER_TAKER;
                trimming.reduce(seat, Math.clamp(before - gift, band.aim() - band.slack(), band.aim()));
                lacking -= before - seat.weight;
            }
        }
    }

    /** How much more must be loose for every worker to reach the floor. */
    private double lacking() {
        return layout.lackOf(band.floor()) - layout.looseWeight(profile);
    }

    private double cost(List<WorkerLoad> seats, double target) {
        double cost = 0;
        for (WorkerLoad seat : seats) {
            cost += trimming.cost(seat, target, size);
        }
        return cost;
    }
}
