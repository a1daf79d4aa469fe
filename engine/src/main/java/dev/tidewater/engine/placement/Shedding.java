package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Sets loose what heavy workers must give up. Each gives whole ranges if that leaves it within the band, and otherwise
 * cuts one. What one gives too much or too little is carried to the next, so the total stays close to the minimum.
 */
final class Shedding {
    /** How far all gifts together may exceed, and fall short of, what the starved workers lack. */
    private static final double OVERSHOOT = 0.01;

    private static final double SHORTFALL = 0.05;

    /** Gifts are made large enough for this many to fill a starved worker, as far as the band lets givers go. */
    private static final int GIFTS_PER_TAKER = 7;

    private final Layout layout;
    private final Profile profile;
    private final Band band;
    private final boolean frugal;
    private final Comparator<Range> preference;

    /**
     * @param preference puts first the ranges that a worker should rather give up
     * @param frugal whether to trade evenness for fewer cuts: workers that must cut keep all they may, which lets
     *     others give a whole range that takes them down to the floor
     */
    Shedding(Layout layout, Band band, Comparator<Range> preference, boolean frugal) {
        this.frugal = frugal;
        this.layout = layout;
        this.profile = layout.profile();
        this.band = band;
        this.preference = preference;
    }

    void run() {
        double lacking = -layout.looseWeight();
        double surplus = 0;
        int starved = 0;
        List<Seat> givers = new ArrayList<>();
        for (Seat seat : layout.lightestFirst()) {
            if (seat.weight < band.floor()) {
                lacking += band.aim() - seat.weight;
                starved++;
            } else if (seat.weight > band.aim()) {
                surplus += seat.weight - band.aim();
                givers.add(seat);
            }
        }
        double wanted = Math.clamp(lacking, 0, surplus);
        double shortfall = Math.max(SHORTFALL * wanted, band.slack());
        double leastGift = wanted / Math.max(1, starved) / GIFTS_PER_TAKER;
        double owed = 0;
        double unclaimed = wanted;
        for (Seat seat : givers.reversed()) {
            double excess = seat.weight - band.aim();
            double gift = Math.clamp(leastGift, excess, excess + band.slack());
            owed += Math.min(gift, unclaimed);
            unclaimed -= Math.min(gift, unclaimed);
            double due = seat.weight > band.ceiling() ? excess : 0;
            double leeway = frugal ? band.aim() - band.floor() : band.slack();
            double most = wanted == 0 && due > 0
                    ? excess + leeway
                    : Math.clamp(owed + OVERSHOOT * wanted, due, excess + leeway);
            double least = Math.max(excess - band.slack(), Math.min(owed - shortfall, gift));
            double aim = frugal ? least + band.sliver() / 4 : Math.clamp(owed, due, most);
            double before = seat.weight;
            shed(seat, least, aim, most);
            owed -= before - seat.weight;
        }
    }

    private void shed(Seat seat, double least, double aim, double most) {
        // The smallest go first, so that fragments are the ones that move, meet and are joined.
        List<Range> order = new ArrayList<>(seat.ranges);
        order.sort(preference.thenComparingDouble(profile::weight));
        List<Range> gift = fitting(order, aim, most);
        if (weight(gift) < least) {
            order.sort(preference.thenComparingDouble(range -> -profile.weight(range)));
            List<Range> largestFirst = fitting(order, aim, most);
            gift = weight(largestFirst) >= least ? largestFirst : gift;
        }
        double start = seat.weight;
        for (Range range : gift) {
            layout.loosen(seat, range, range);
        }
        boolean progress = true;
        while (progress && start - seat.weight < least) {
            double given = start - seat.weight;
            progress = cut(seat, least - given, aim - given);
        }
    }

    private List<Range> fitting(List<Range> order, double aim, double most) {
        List<Range> gift = new ArrayList<>();
        double weight = 0;
        for (Range range : order) {
            double more = weight + profile.weight(range);
            // Rounding must not decide against a range that fits exactly.
            if (weight < aim - band.sliver() && more <= most + band.slack() / 100) {
                gift.add(range);
                weight = more;
            }
        }
        return gift;
    }

    /** Sets loose the best end of one range. Spikes may be in the way, so it can be too little, or as a last resort too much. */
    private boolean cut(Seat seat, double least, double aim) {
        List<Range> order = new ArrayList<>(seat.ranges);
        order.sort(preference.thenComparingDouble(profile::weight));
        List<End> small = new ArrayList<>();
        List<End> large = new ArrayList<>();
        for (Range range : order) {
            double rest = profile.weight(range) - aim;
            // An end that touches something loose will be joined to it.
            boolean frontFirst = layout.isLooseBefore(range);
            for (boolean front : new boolean[] {frontFirst, !frontFirst}) {
                addEnd(small, range, front, front ? profile.cutAtMost(range, aim) : profile.cutAtLeast(range, rest));
                addEnd(large, range, front, front ? profile.cutAtLeast(range, aim) : profile.cutAtMost(range, rest));
            }
        }
        Comparator<End> byWeight = Comparator.comparingDouble(End::weight);
        boolean overloaded = seat.weight > band.ceiling();
        return small.stream()
                .filter(end -> end.weight() >= least)
                .findFirst()
                .or(() -> small.stream().max(byWeight).filter(end -> end.weight() > band.slack() / 100))
                .or(() -> large.stream().min(byWeight).filter(end -> overloaded))
                .map(end -> loosen(seat, end))
                .orElse(false);
    }

    private boolean loosen(Seat seat, End end) {
        layout.loosen(seat, end.range(), end.part());
        return true;
    }

    private void addEnd(List<End> ends, Range range, boolean front, int hash) {
        if (hash != (front ? range.slice().from() : range.slice().until())) {
            Range part = front ? Ranges.before(range, hash) : Ranges.from(range, hash);
            ends.add(new End(range, part, profile.weight(part)));
        }
    }

    private double weight(List<Range> ranges) {
        double weight = 0;
        for (Range range : ranges) {
            weight += profile.weight(range);
        }
        return weight;
    }

    private record End(Range range, Range part, double weight) {}
}
