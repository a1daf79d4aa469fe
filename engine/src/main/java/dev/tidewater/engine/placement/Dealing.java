package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Gives every loose range to a worker, with as few new readers of a partition as it can. Loose neighbours are joined
 * into lots. A lot goes to the workers next to it if they have room, else whole to one worker, and only else is cut.
 */
final class Dealing {
    private static final int MOST_LOTS_POURED_TOGETHER = 6;

    private final Layout layout;
    private final Profile profile;
    private final Band band;
    private final Deque<Lot> lots = new ArrayDeque<>();
    private final Map<Term, Seat> lastTakerFrom = new TreeMap<>();

    /** The weight that the takers would all reach if lots could be cut at no cost. */
    private final double level;

    /** The loose weight that is not needed to lift every worker to the band's floor. */
    private double spare;

    /** The weight poured above the level so far, which lets other workers stay below it. */
    private double credit;

    Dealing(Layout layout, Band band) {
        this.layout = layout;
        this.profile = layout.profile();
        this.band = band;
        spare = layout.looseWeight();
        level = levelOf(takers(spare, 0), spare);
        for (Seat seat : layout.lightestFirst()) {
            spare -= Math.max(0, band.floor() - seat.weight);
        }
    }

    void run() {
        List<Lot> left = new ArrayList<>();
        for (Lot lot : joinedLots()) {
            offerToNeighbours(lot.range()).ifPresent(rest -> left.add(lot(rest, lot.source())));
        }
        // Largest first, but coarsely, so that like lots of one source stay together.
        left.sort(Comparator.<Lot>comparingLong(lot -> -Math.round(3 * Math.log(lot.weight() / band.aim())))
                .thenComparing(Lot::source));
        lots.addAll(left);
        while (!lots.isEmpty()) {
            Lot lot = lots.removeFirst();
            if (!giveWhole(lot) && !giveSpike(lot)) {
                pour(lot);
            }
        }
    }

    private List<Lot> joinedLots() {
        List<Lot> joined = new ArrayList<>();
        for (Placement piece : layout.takeLoose()) {
            boolean joins = !joined.isEmpty() && Ranges.adjoin(joined.getLast().range(), piece.range());
            Range range = joins ? Ranges.join(joined.removeLast().range(), piece.range()) : piece.range();
            joined.add(lot(range, piece.owner()));
        }
        return joined;
    }

    /** Returns what the neighbours have no room for. */
    private Optional<Range> offerToNeighbours(Range range) {
        Optional<Seat> before = layout.ownerBefore(range);
        Optional<Seat> after = layout.ownerAfter(range);
        Optional<Range> rest = Optional.of(range);
        if (after.isPresent() && fits(after.get(), profile.weight(range), band.ceiling())) {
            give(after.get(), range);
            return Optional.empty();
        }
        if (before.isPresent()) {
            rest = extend(before.get(), range, true);
        }
        return after.isPresent() ? rest.flatMap(part -> extend(after.get(), part, false)) : rest;
    }

    private Optional<Range> extend(Seat seat, Range range, boolean front) {
        double weight = profile.weight(range);
        if (fits(seat, weight, band.ceiling())) {
            give(seat, range);
            return Optional.empty();
        }
        double room = level - seat.weight;
        int hash = front ? profile.cutAtMost(range, room) : profile.cutAtLeast(range, weight - room);
        if (room < band.slack()
                || hash == range.slice().from()
                || hash == range.slice().until()) {
            return Optional.of(range);
        }
        give(seat, front ? Ranges.before(range, hash) : Ranges.from(range, hash));
        return Optional.of(front ? Ranges.from(range, hash) : Ranges.before(range, hash));
    }

    private boolean giveWhole(Lot lot) {
        Seat taker = lastTakerFrom.get(lot.source());
        if (taker == null || !fits(taker, lot.weight(), level + band.sliver())) {
            taker = layout.lightestFirst().first();
        }
        if (!fits(taker, lot.weight(), band.ceiling())) {
            return false;
        }
        give(taker, lot.range());
        lastTakerFrom.put(lot.source(), taker);
        return true;
    }

    /** A spike that nobody has room for goes to the worker that is best able to make room in the next round. */
    private boolean giveSpike(Lot lot) {
        Seat taker = layout.lightestFirst().first();
        Optional<Range> spike = profile.spikeOver(2 * band.slack(), lot.range());
        if (spike.isEmpty()) {
            return false;
        }
        if (taker.weight + profile.weight(spike.get()) > band.ceiling()) {
            for (Seat seat : layout.lightestFirst()) {
                taker = seat.spikeWeight < taker.spikeWeight - band.slack() ? seat : taker;
            }
        }
        give(taker, spike.get());
        for (Range part : Ranges.without(lot.range(), spike.get())) {
            offerToNeighbours(part).ifPresent(rest -> lots.addFirst(lot(rest, lot.source())));
        }
        return true;
    }

    /**
     * Shares the fewest lots among the fewest workers that leaves those workers full. A worker left with a little room
     * would later have to take a sliver of yet another partition.
     */
    private void pour(Lot first) {
        Deque<Range> poured = new ArrayDeque<>(List.of(first.range()));
        double weight = first.weight();
        List<Seat> takers = takers(weight, band.ceiling());
        while (!lots.isEmpty() && poured.size() < MOST_LOTS_POURED_TOGETHER && wastesRoom(takers, weight)) {
            weight += lots.getFirst().weight();
            poured.add(lots.removeFirst().range());
            takers = takers(weight, band.ceiling());
        }
        double reached = levelOf(takers, weight);
        credit = Math.max(0, credit + (reached - level) * takers.size());
        double wanted = 0;
        for (Seat seat : takers.subList(0, takers.size() - 1)) {
            wanted = fill(seat, wanted + reached - seat.weight, poured);
        }
        for (Range range : poured) {
            give(takers.getLast(), range);
        }
    }

    private boolean wastesRoom(List<Seat> takers, double weight) {
        double gap = level - levelOf(takers, weight);
        return gap * takers.size() > credit + band.sliver()
                && gap + band.slack() < lots.getLast().weight();
    }

    /** Gives about the wanted weight from the front of the ranges, and returns by how much it fell short. */
    private double fill(Seat seat, double wanted, Deque<Range> ranges) {
        double sliver = band.sliver();
        double missing = wanted;
        while (missing > sliver && !ranges.isEmpty()) {
            Range range = ranges.getFirst();
            boolean all = profile.weight(range) <= missing + sliver;
            int hash = all ? range.slice().until() : profile.cutNearest(range, missing);
            if (hash == range.slice().from()) {
                break;
            }
            Range part = Ranges.before(ranges.removeFirst(), hash);
            give(seat, part);
            missing -= profile.weight(part);
            if (hash < range.slice().until()) {
                ranges.addFirst(Ranges.from(range, hash));
                break;
            }
        }
        return missing;
    }

    /** The fewest of the lightest workers that can share this weight within the limit and starve no other. */
    private List<Seat> takers(double weight, double limit) {
        List<Seat> takers = new ArrayList<>();
        double total = weight;
        double assured = 0;
        for (Seat seat : layout.lightestFirst()) {
            if (!takers.isEmpty()) {
                double reached = total / takers.size();
                if (reached <= seat.weight || (reached <= limit && affords(total - assured))) {
                    break;
                }
            }
            takers.add(seat);
            total += seat.weight;
            assured += Math.max(seat.weight, band.floor());
        }
        return takers;
    }

    private static double levelOf(List<Seat> takers, double weight) {
        double total = weight;
        for (Seat seat : takers) {
            total += seat.weight;
        }
        return total / takers.size();
    }

    /** A sliver may go just over the limit: anywhere else it would add a reader for next to nothing. */
    private boolean fits(Seat seat, double weight, double limit) {
        return weight < band.sliver()
                ? seat.weight + weight <= limit + band.sliver()
                : seat.weight + weight <= limit && affords(aboveFloor(seat, weight));
    }

    private boolean affords(double weightAboveFloor) {
        return weightAboveFloor <= Math.max(0, spare) + band.slack() / 100;
    }

    private double aboveFloor(Seat seat, double weight) {
        return Math.max(0, seat.weight + weight - Math.max(seat.weight, band.floor()));
    }

    private void give(Seat seat, Range range) {
        spare -= aboveFloor(seat, profile.weight(range));
        layout.give(seat, range);
    }

    private Lot lot(Range range, Term source) {
        return new Lot(range, profile.weight(range), source);
    }

    private record Lot(Range range, double weight, Term source) {}
}
