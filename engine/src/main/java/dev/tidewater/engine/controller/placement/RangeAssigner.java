package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Gives every loose range to a worker, with as few new readers of a partition as it can. Loose neighbours are joined
 * into lots. A lot goes to the workers next to it, which read its partition anyway; else whole to one worker; and only else
 * is cut. Every cut fills a worker to the brim, so that no later lot is cut for the room that it left. {@link Levelling} then
 * evens out what that overdid.
 */
final class RangeAssigner {
    /** Bounds the search for a taker with few sources, since all may have many. */
    private static final int MAX_ASKED = 64;

    private final DraftAssignment layout;
    private final Profile profile;
    private final LoadBounds band;
    private final Queue<Lot> lots;
    private final Map<Term, WorkerLoad> lastTakerFrom = new TreeMap<>();
    private final Map<Term, Set<Term>> sources = new TreeMap<>();

    /** The weight that the takers would all reach if lots could be cut at no cost. */
    private final double level;

    /** The loose weight that is not needed to lift every worker to the band's floor. */
    private double spare;

    /** @param cut whether it is what was left when a worker had been filled */
    private record Lot(Range range, double weight, Term source, boolean cut) {}

    RangeAssigner(DraftAssignment layout, LoadBounds band) {
        this.layout = layout;
        this.profile = layout.profile();
        this.band = band;
        double loose = layout.looseWeight(profile);
        level = WorkerLoad.levelOf(layout.lightestFirst(), loose);
        spare = loose - layout.lackOf(band.floor());
        // Largest first, but coarsely, so that like lots of one source stay together.
        lots = new PriorityQueue<>(Comparator.<Lot>comparingLong(
                        lot -> -Math.round(3 * Math.log(lot.weight() / band.aim())))
                .thenComparing(Lot::source)
                .thenComparing(Lot::range));
    }

    void run() {
        List<Lot> joined = joinedLots();
        joined.sort(Comparator.comparingDouble(Lot::weight));
        List<Lot> left = new ArrayList<>(joined);
        left.removeIf(this::giveToNeighbour);
        left.forEach(this::extendNeighbours);
        while (!lots.isEmpty()) {
            Lot lot = lots.remove();
            if (!giveToNeighbour(lot) && !giveWhole(lot) && !giveSpike(lot)) {
                fillLightest(lot);
            }
        }
        Levelling.run(layout, band, joined.stream().map(Lot::range).toList());
    }

    private List<Lot> joinedLots() {
        List<Lot> joined = new ArrayList<>();
        for (Placement piece : layout.takeLoose()) {
            boolean joins = !joined.isEmpty() && Ranges.adjoin(joined.getLast().range(), piece.range());
            Range range = joins ? Ranges.join(joined.removeLast().range(), piece.range()) : piece.range();
            joined.add(new Lot(range, profile.weight(range), piece.owner(), false));
        }
        return joined;
    }

    private boolean giveToNeighbour(Lot lot) {
        Optional<WorkerLoad> before = layout.ownerBefore(lot.range()).filter(seat -> fits(seat, lot));
        Optional<WorkerLoad> taker =
                before.or(() -> layout.ownerAfter(lot.range()).filter(seat -> fits(seat, lot)));
        taker.ifPresent(seat -> give(seat, lot.range()));
        return taker.isPresent();
    }

    /** Queues what the neighbours have no room for. */
    private void extendNeighbours(Lot lot) {
        extend(layout.ownerBefore(lot.range()), lot.range(), true)
                .flatMap(rest -> extend(layout.ownerAfter(rest), rest, false))
                .ifPresent(rest -> queueRest(lot, rest));
    }

    /** Gives a neighbour as much of one end as it has room for, and returns the rest. */
    private Optional<Range> extend(Optional<WorkerLoad> neighbour, Range range, boolean front) {
        double room = neighbour.map(this::room).orElse(0.0);
        if (room < band.sliver()) {
            return Optional.of(range);
        }
        int hash = front ? profile.cutAtMost(range, room) : profile.cutAtLeast(range, profile.weight(range) - room);
        if (hash == range.slice().from() || hash == range.slice().until()) {
            return Optional.of(range);
        }
        give(neighbour.orElseThrow(), front ? Ranges.before(range, hash) : Ranges.from(range, hash));
        return Optional.of(front ? Ranges.from(range, hash) : Ranges.before(range, hash));
    }

    private boolean giveWhole(Lot lot) {
        WorkerLoad taker = lot.cut() || lot.weight() <= band.slack() ? takerOfScrap(lot) : takerOfLarge(lot);
        if (!fits(taker, lot)) {
            return false;
        }
        give(taker, lot.range());
        lastTakerFrom.put(lot.source(), taker);
        sourcesOf(taker).add(lot.source());
        return true;
    }

    /** Keeps the lots of one source together, up to the level. */
    private WorkerLoad takerOfLarge(Lot lot) {
        WorkerLoad lightest = layout.lightestFirst().first();
        WorkerLoad last = lastTakerFrom.getOrDefault(lot.source(), lightest);
        return last.weight + lot.weight() <= level + band.sliver() && fits(last, lot) ? last : lightest;
    }

    /** The lightest worker stays the lightest through many scraps, and each of their sources costs it a hand-over. */
    private WorkerLoad takerOfScrap(Lot lot) {
        int asked = 0;
        for (WorkerLoad seat : layout.lightestFirst()) {
            if (sourcesOf(seat).size() < FewerSources.MAX_SOURCES && fits(seat, lot)) {
                return seat;
            } else if (++asked == MAX_ASKED) {
                break;
            }
        }
        return layout.lightestFirst().first();
    }

    private Set<Term> sourcesOf(WorkerLoad seat) {
        return sources.computeIfAbsent(seat.term, _ -> new TreeSet<>());
    }

    /** A spike that nobody has room for goes to the worker that is best able to make room in the next round. */
    private boolean giveSpike(Lot lot) {
        WorkerLoad taker = layout.lightestFirst().first();
        Optional<Range> spike = profile.spikeOver(2 * band.slack(), lot.range());
        if (spike.isEmpty()) {
            return false;
        }
        if (taker.weight + profile.weight(spike.get()) > band.ceiling()) {
            for (WorkerLoad seat : layout.lightestFirst()) {
                taker = seat.spikeWeight < taker.spikeWeight - band.slack() ? seat : taker;
            }
        }
        give(taker, spike.get());
        Ranges.without(lot.range(), spike.get()).forEach(part -> queueRest(lot, part));
        return true;
    }

    private void fillLightest(Lot lot) {
        WorkerLoad seat = layout.lightestFirst().first();
        Range range = lot.range();
        int hash = profile.cutAtMost(range, room(seat));
        if (hash == range.slice().from()) {
            // A small spike is in the way, and somebody has to take it.
            hash = Math.max(hash + 1, profile.cutAtLeast(range, room(seat)));
        }
        give(seat, Ranges.before(range, hash));
        if (hash < range.slice().until()) {
            queueRest(lot, Ranges.from(range, hash));
        }
    }

    private boolean fits(WorkerLoad seat, Lot lot) {
        return lot.weight() <= room(seat) + band.rounding();
    }

    /** Up to the ceiling, as long as that starves nobody. */
    private double room(WorkerLoad seat) {
        boolean anyStarved = layout.lightestFirst().first().weight < band.floor() - band.sliver();
        double affordable = Math.max(seat.weight, band.floor()) + Math.max(0, spare);
        return (anyStarved ? Math.min(band.ceiling(), affordable) : band.ceiling()) - seat.weight;
    }

    private void give(WorkerLoad seat, Range range) {
        spare -= Math.max(0, seat.weight + profile.weight(range) - Math.max(seat.weight, band.floor()));
        layout.give(seat, range);
    }

    private void queueRest(Lot lot, Range rest) {
        lots.add(rest.equals(lot.range()) ? lot : new Lot(rest, profile.weight(rest), lot.source(), true));
    }
}
