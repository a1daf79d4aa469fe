package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A layout in the making: every hash is either with a worker or loose, waiting for one. */
final class DraftAssignment {
    /** Stands in for an owner that is gone. */
    static final Term NOBODY = new Term(Long.MIN_VALUE);

    private final Profile profile;
    private final NavigableSet<WorkerLoad> seats = new TreeSet<>();
    private final NavigableMap<Range, WorkerLoad> owners = new TreeMap<>();
    private final NavigableMap<Range, Term> loose = new TreeMap<>();

    /** Ranges whose owner is not one of the workers start out loose. */
    DraftAssignment(Profile profile, List<Term> workers, List<Placement> placements) {
        this.profile = profile;
        Map<Term, WorkerLoad> byTerm = new TreeMap<>();
        for (Term worker : workers) {
            byTerm.put(worker, new WorkerLoad(worker));
        }
        for (Placement placement : placements) {
            WorkerLoad seat = byTerm.get(placement.owner());
            if (seat == null) {
                loose.put(placement.range(), placement.owner());
            } else {
                own(seat, placement.range());
            }
        }
        seats.addAll(byTerm.values());
    }

    Profile profile() {
        return profile;
    }

    /** What each worker would carry if all carried the same. */
    double share() {
        return profile.total() / seats.size();
    }

    SortedSet<WorkerLoad> lightestFirst() {
        return Collections.unmodifiableSortedSet(seats);
    }

    /** The worker that has the hashes just before the range, if any has. */
    Optional<WorkerLoad> ownerBefore(Range range) {
        Map.Entry<Range, WorkerLoad> entry = owners.lowerEntry(range);
        return entry != null && Ranges.adjoin(entry.getKey(), range) ? Optional.of(entry.getValue()) : Optional.empty();
    }

    Optional<WorkerLoad> ownerAfter(Range range) {
        Map.Entry<Range, WorkerLoad> entry = owners.higherEntry(range);
        return entry != null && Ranges.adjoin(range, entry.getKey()) ? Optional.of(entry.getValue()) : Optional.empty();
    }

    /** The workers that have ranges within this one, in order. None of their ranges may reach beyond it. */
    List<WorkerLoad> ownersWithin(Range range) {
        return within(range).values().stream().distinct().toList();
    }

    /** By this layout's profile, or by another. */
    double looseWeight(Profile measure) {
        double weight = 0;
        for (Range range : loose.keySet()) {
            weight += measure.weight(range);
        }
        return weight;
    }

    /** What it would take to lift every worker to this weight. */
    double lackOf(double weight) {
        double lack = 0;
        for (WorkerLoad seat : seats) {
            lack += Math.max(0, weight - seat.weight);
        }
        return lack;
    }

    /** Hands over the loose ranges in order, each with its last owner. The caller must give them all to workers. */
    List<Placement> takeLoose() {
        List<Placement> taken = new ArrayList<>();
        for (Map.Entry<Range, Term> entry : loose.entrySet()) {
            taken.add(new Placement(entry.getKey(), entry.getValue()));
        }
        loose.clear();
        return taken;
    }

    void give(WorkerLoad seat, Range range) {
        seats.remove(seat);
        own(seat, range);
        seats.add(seat);
    }

    /** Sets loose a part, or all, of one of a worker's ranges. */
    void loosen(WorkerLoad seat, Range range, Range part) {
        seats.remove(seat);
        seat.ranges.remove(range);
        seat.weight -= profile.weight(range);
        seat.spikeWeight -= profile.spikeWeight(range);
        owners.remove(range);
        for (Range kept : Ranges.without(range, part)) {
            own(seat, kept);
        }
        loose.put(part, seat.term);
        seats.add(seat);
    }

    /** Undoes the giving of all that lies within the range. The caller must give it again. */
    void takeBack(Range range) {
        new TreeMap<>(within(range)).forEach((part, seat) -> {
            loosen(seat, part, part);
            loose.remove(part);
        });
    }

    /** The ranges that have a worker, in order. */
    List<Placement> placements() {
        List<Placement> placements = new ArrayList<>();
        for (Map.Entry<Range, WorkerLoad> entry : owners.entrySet()) {
            placements.add(new Placement(entry.getKey(), entry.getValue().term));
        }
        return placements;
    }

    private NavigableMap<Range, WorkerLoad> within(Range range) {
        Range firstHash = Ranges.before(range, range.slice().from() + 1);
        Range lastHash = Ranges.from(range, range.slice().until() - 1);
        return owners.subMap(firstHash, true, lastHash, true);
    }

    private void own(WorkerLoad seat, Range range) {
        seat.ranges.add(range);
        seat.weight += profile.weight(range);
        seat.spikeWeight += profile.spikeWeight(range);
        owners.put(range, seat);
    }
}
