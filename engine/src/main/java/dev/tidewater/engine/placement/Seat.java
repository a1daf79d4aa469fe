package dev.tidewater.engine.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.NavigableSet;
import java.util.TreeSet;

/** One worker's part of a {@link Layout}, which alone changes it. Seats sort lightest first. */
final class Seat implements Comparable<Seat> {
    final Term term;
    final NavigableSet<Range> ranges = new TreeSet<>();
    double weight;
    double spikeWeight;

    Seat(Term term) {
        this.term = term;
    }

    @Override
    public int compareTo(Seat other) {
        int order = Double.compare(weight, other.weight);
        return order != 0 ? order : term.compareTo(other.term);
    }
}
