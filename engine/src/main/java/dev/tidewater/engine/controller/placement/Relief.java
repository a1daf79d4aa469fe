package dev.tidewater.engine.controller.placement;

import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Takes load from some workers and gives it to some others, and leaves the rest of the fleet alone. A giver parts first with what has
 * the most load for its bytes, until it is level with the takers or its budget of bytes is spent.
 */
public final class Relief {
    /**
     * A giver waits until its budget buys this much of what it would shed with none. It may then overspend in proportion, since half a
     * rescue would leave it behind until that had landed.
     */
    private static final double MIN_GAIN = 0.5;

    /** Of the level. A key with less load goes with its neighbours. */
    private static final double KEY_WORTH_A_CUT = 0.15;

    /** Of the level. A giver with less has no more load than any plan may leave it, so its trouble has some other cause. */
    private static final double PLAINLY_HEAVIER = 1.1;

    private final Profile size;
    private final Profile load;
    private final List<WorkerLoad> givers;
    private final List<WorkerLoad> takers;
    private final LoadBounds band;

    /** Both lists are sorted, lightest first. */
    private Relief(Profile size, Profile load, List<WorkerLoad> givers, List<WorkerLoad> takers) {
        this.size = size;
        this.load = load;
        this.givers = givers;
        this.takers = takers;
        this.band = bandAround(level());
    }

    /**
     * Returns the whole layout, in which each very hot key has a range of its own even if nothing moves.
     *
     * @param holdings sorted, and each owned by one of the workers
     * @param budgets the workers to relieve, each with the bytes that must buy half of its relief
     * @param busy workers that are to be given nothing
     */
    public static List<Placement> plan(
            List<Holding> holdings, List<Term> workers, Map<Term, Long> budgets, Set<Term> busy) {
        Profile size = Weights.ofSize(holdings);
        Profile load = Weights.ofLoad(holdings, size, workers.size());
        List<Placement> current = Planner.placements(holdings);
        List<WorkerLoad> givers = new ArrayList<>();
        List<WorkerLoad> takers = new ArrayList<>();
        for (WorkerLoad worker : new DraftAssignment(load, workers, current).lightestFirst()) {
            if (budgets.containsKey(worker.term)) {
                givers.add(worker);
            } else if (!busy.contains(worker.term)) {
                takers.add(worker);
            }
        }
        List<Placement> planned = givers.isEmpty() || takers.isEmpty()
                ? current
                : new Relief(size, load, givers, takers).applyTo(current, budgets);
        return HotKeyRanges.keepApart(holdings, Planner.withFewestChanges(holdings, workers.size(), planned));
    }

    private List<Placement> applyTo(List<Placement> current, Map<Term, Long> budgets) {
        List<Placement> layout = new ArrayList<>();
        // A draft of the takers alone, in which the gifts are loose since their owners are not among its workers.
        List<Placement> toDeal = new ArrayList<>();
        for (WorkerLoad giver : givers) {
            List<Range> kept = List.copyOf(giver.ranges);
            for (Range gift : worthwhileGifts(giver, budgets.getOrDefault(giver.term, 0L))) {
                toDeal.add(new Placement(gift, giver.term));
                kept = kept.stream()
                        .flatMap(
                                range -> range.overlaps(gift) ? Ranges.without(range, gift).stream() : Stream.of(range))
                        .toList();
            }
            kept.forEach(range -> layout.add(new Placement(range, giver.term)));
        }
        List<Term> terms = takers.stream().map(taker -> taker.term).toList();
        Set<Term> taking = Set.copyOf(terms);
        current.stream()
                .filter(placement -> !budgets.containsKey(placement.owner()))
                .forEach(placement -> (taking.contains(placement.owner()) ? toDeal : layout).add(placement));
        DraftAssignment draft = new DraftAssignment(load, terms, toDeal);
        new RangeAssigner(draft, band).run();
        layout.addAll(draft.placements());
        layout.sort(Comparator.comparing(Placement::range));
        return layout;
    }

    private List<Range> worthwhileGifts(WorkerLoad giver, long budget) {
        if (giver.weight < PLAINLY_HEAVIER * band.aim()) {
            return List.of();
        }
        List<Range> gifts = gifts(giver, (double) budget);
        return loadOf(gifts) >= MIN_GAIN * loadOf(gifts(giver, size.total()))
                ? gifts(giver, (double) budget / MIN_GAIN)
                : List.of();
    }

    private List<Range> gifts(WorkerLoad giver, double budget) {
        List<Range> pieces = giver.ranges.stream()
                .flatMap(this::cutAroundHotKeys)
                .sorted(Comparator.comparingLong((Range piece) -> -Weights.heat(piece, load, size))
                        .thenComparingDouble(load::weight))
                .toList();
        Optional<Range> hottestKey =
                pieces.stream().filter(this::isHotKey).max(Comparator.comparingDouble(load::weight));
        List<Range> gifts = new ArrayList<>();
        double weight = giver.weight;
        double bytesLeft = budget;
        for (Range piece : pieces) {
            // Moving its hottest key to a worker with no room would only move the trouble. A second one is better off
            // anywhere.
            double mostForTaker = hottestKey.equals(Optional.of(piece)) ? band.ceiling() : weight + band.slack();
            Optional<Range> gift = isHotKey(piece) && takers.getFirst().weight + load.weight(piece) > mostForTaker
                    ? Optional.empty()
                    : heaviestPart(piece, weight - band.aim(), bytesLeft);
            if (gift.isPresent()) {
                gifts.add(gift.get());
                weight -= load.weight(gift.get());
                bytesLeft -= size.weight(gift.get());
            }
        }
        return gifts;
    }

    private Stream<Range> cutAroundHotKeys(Range range) {
        return hotKeyIn(range)
                .map(key -> Stream.concat(
                        Stream.of(key), Ranges.without(range, key).stream().flatMap(this::cutAroundHotKeys)))
                .orElseGet(() -> Stream.of(range));
    }

    private Optional<Range> hotKeyIn(Range range) {
        return load.spikeOver(KEY_WORTH_A_CUT * band.aim(), range);
    }

    private boolean isHotKey(Range piece) {
        return hotKeyIn(piece).isPresent();
    }

    /** All of a range, or else the heavier of its ends, within both limits. */
    private Optional<Range> heaviestPart(Range range, double mostLoad, double mostBytes) {
        double sliver = LoadBounds.tight(band.aim()).sliver();
        if (mostLoad < sliver) {
            return Optional.empty();
        }
        if (load.weight(range) <= mostLoad + band.slack() && size.weight(range) <= mostBytes) {
            return Optional.of(range);
        }
        int until = Math.min(load.cutAtMost(range, mostLoad), size.cutAtMost(range, mostBytes));
        int from = Math.max(
                load.cutAtLeast(range, load.weight(range) - mostLoad),
                size.cutAtLeast(range, size.weight(range) - mostBytes));
        List<Range> ends = new ArrayList<>(2);
        if (until > range.slice().from()) {
            ends.add(Ranges.before(range, until));
        }
        if (from < range.slice().until()) {
            ends.add(Ranges.from(range, from));
        }
        return ends.stream().max(Comparator.comparingDouble(load::weight)).filter(end -> load.weight(end) >= sliver);
    }

    /** The load at which the takers lack as much as the givers have too much. */
    private double level() {
        double low = 0;
        double high = Math.max(givers.getLast().weight, takers.getLast().weight);
        for (int step = 0; step < 30; step++) {
            double middle = (low + high) / 2;
            if (WorkerLoad.levelOf(takers, excessOver(middle)) > middle) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return high;
    }

    /** In a large fleet, a few takers go somewhat over the level, or else each of hundreds would get a sliver. */
    private LoadBounds bandAround(double level) {
        List<WorkerLoad> few = takers.subList(0, Math.min(takers.size(), FewerSources.MAX_SOURCES * givers.size()));
        double ceiling = Math.clamp(
                WorkerLoad.levelOf(few, excessOver(level)),
                LoadBounds.tight(level).ceiling(),
                LoadBounds.wide(level).ceiling());
        return new LoadBounds(0, level, ceiling);
    }

    private double excessOver(double level) {
        return givers.stream()
                .mapToDouble(giver -> Math.max(0, giver.weight - level))
                .sum();
    }

    private double loadOf(List<Range> ranges) {
        return ranges.stream().mapToDouble(load::weight).sum();
    }
}
