package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;

/** One worker's part of a {@link DraftAssignment}, which alone changes it. Seats sort lightest first. */
final class WorkerLoad implements Comparable<WorkerLoad> {
    private record Ranked(Range range, double rank) {}

    private static final Comparator<Ranked> LOWEST_FIRST = Comparator.comparingDouble(Ranked::rank);

    final Term term;
    final NavigableSet<Range> ranges = new TreeSet<>();
    double weight;
    double spikeWeight;

    WorkerLoad(Term term) {
        this.term = term;
    }

    /** Lowest rank first. A rank is costly, so each is worked out once. */
    List<Range> rangesBy(ToDoubleFunction<Range> rank) {
        List<Ranked> ranked = new ArrayList<>(ranges.size());
        for (Range range : ranges) {
            ranked.add(new Ranked(range, rank.applyAsDouble(range)));
        }
        ranked.sort(LOWEST_FIRST);
        List<Range> sorted = new ArrayList<>(ranked.size());
        for (Ranked each : ranked) {
            sorted.add(each.range());
        }
        return sorted;
    }

    /** The weight that the lightest of some seats would all reach if they shared this much more. */
    static double levelOf(Iterable<WorkerLoad> lightestFirst, double more) {
        double total = more;
        int takers = 0;
        for (WorkerLoad seat : lightestFirst) {
            if (takers > 0 && seat.weight >= total / takers) {
                break;
            }
            total += seat.weight;
            takers++;
        }
        return total / takers;
    }

    @Override
    public int compareTo(WorkerLoad other) {
        int order = Double.compare(weight, other.weight);
        return order != 0 ? order : term.compareTo(other.term);
    }
}
