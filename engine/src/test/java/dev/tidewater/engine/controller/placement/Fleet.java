package dev.tidewater.engine.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** A job whose true load and size are known, which the planner sees only through measurements. */
final class Fleet {
    static final double RATE_PER_WORKER = 15_000;

    private final int partitions;
    private final Random random;
    private final double[] evenRate;
    private final double[] bytes;
    private final List<TreeMap<Integer, Double>> hotKeys = new ArrayList<>();
    private double secondsMeasured = Double.POSITIVE_INFINITY;
    private double mostRecentBytes;
    private long nextTerm;

    final List<Term> workers = new ArrayList<>();
    List<Placement> layout = new ArrayList<>();
    List<Placement> previous = List.of();

    Fleet(int partitions, double rate, long seed) {
        this.partitions = partitions;
        random = new Random(seed);
        evenRate = new double[partitions];
        bytes = new double[partitions];
        Arrays.fill(evenRate, rate / partitions);
        Arrays.fill(bytes, 1e9);
        for (int partition = 0; partition < partitions; partition++) {
            hotKeys.add(new TreeMap<>());
            layout.add(new Placement(Range.whole(partition), new Term(-1)));
        }
    }

    /** As in a range's first second, when its rate is least certain. */
    Fleet withNoise() {
        secondsMeasured = 1;
        return this;
    }

    /** A load meter that keeps 85% each second is as steady as a count over (1 + 0.85) / (1 - 0.85) seconds. */
    Fleet withSettledNoise() {
        secondsMeasured = 12;
        return this;
    }

    Fleet withPartition(int partition, double rate, double size) {
        evenRate[partition] = rate;
        bytes[partition] = size;
        return this;
    }

    /** Chance in hashing makes partitions differ in keys, and so in rate and size alike. */
    Fleet withKeysDifferingBy(double deviation) {
        for (int partition = 0; partition < partitions; partition++) {
            double keys = Math.exp(deviation * random.nextGaussian());
            withPartition(partition, evenRate[partition] * keys, bytes[partition] * keys);
        }
        return this;
    }

    /** Draws each partition's rate anew. Their sizes stay. */
    Fleet withRatesDifferingBy(double deviation) {
        double mean = Arrays.stream(evenRate).average().orElseThrow();
        Arrays.setAll(evenRate, _ -> mean * Math.exp(deviation * random.nextGaussian() - deviation * deviation / 2));
        return this;
    }

    /** So little state that a range's reported size is mostly its changes since its last snapshot, up to 32 MB. */
    Fleet withLittleState() {
        Arrays.fill(bytes, 1e6);
        mostRecentBytes = 32e6;
        return this;
    }

    Fleet withHotKey(double rate) {
        return withHotKey(random.nextInt(partitions), random.nextInt(Keys.HASH_LIMIT), rate);
    }

    Fleet withHotKey(int partition, int hash, double rate) {
        hotKeys.get(partition).merge(hash, rate, Double::sum);
        return this;
    }

    /** Adds workers, or removes some at random, and balances. */
    Fleet rescale(int count) {
        while (workers.size() > count) {
            workers.remove(random.nextInt(workers.size()));
        }
        while (workers.size() < count) {
            workers.add(new Term(nextTerm++));
        }
        return balance();
    }

    /** Adds workers, or removes those that joined last, and balances. */
    Fleet rescaleFromTheEnd(int count) {
        workers.subList(Math.min(count, workers.size()), workers.size()).clear();
        return rescale(count);
    }

    /** A worker dies, with no spare to take its place. */
    Fleet loseOne() {
        return lose(1);
    }

    Fleet lose(int count) {
        for (int i = 0; i < count; i++) {
            workers.remove(random.nextInt(workers.size()));
        }
        return adopt(Planner.rehome(holdings(), workers));
    }

    Fleet balance() {
        return adopt(Planner.balance(holdings(), workers));
    }

    /** Grows as a job that is behind does. */
    Fleet levelOn(int count) {
        while (workers.size() < count) {
            workers.add(new Term(nextTerm++));
        }
        return adopt(Planner.level(holdings(), workers));
    }

    /** Takes on a plan, which must tile every partition in order and use only the workers. */
    Fleet adopt(List<Placement> plan) {
        Set<Term> allowed = new HashSet<>(workers);
        long position = 0;
        for (Placement placement : plan) {
            Range range = placement.range();
            assertThat((long) range.partition() * Keys.HASH_LIMIT
                            + range.slice().from())
                    .isEqualTo(position);
            assertThat(allowed.contains(placement.owner())).isTrue();
            position += range.slice().width();
        }
        assertThat(position).isEqualTo((long) partitions * Keys.HASH_LIMIT);
        previous = layout;
        layout = plan;
        return this;
    }

    List<Holding> holdings() {
        return layout.stream().map(this::measure).toList();
    }

    /** The busiest worker's true load over the mean. */
    double busiest() {
        return peak(this::rate);
    }

    double fullest() {
        return peak(this::size);
    }

    long owners() {
        return layout.stream().map(Placement::owner).distinct().count();
    }

    /** Distinct pairs of worker and partition. */
    double readers() {
        return layout.stream()
                .map(placement -> List.of(placement.owner(), placement.range().partition()))
                .distinct()
                .count();
    }

    double timesRead() {
        return readers() / partitions;
    }

    /** The ranges that the last plan gave new bounds or a new owner. */
    List<Placement> changed() {
        Set<Placement> old = new HashSet<>(previous);
        return layout.stream().filter(placement -> !old.contains(placement)).toList();
    }

    List<Move> moves() {
        Map<Integer, List<Placement>> old = new HashMap<>();
        previous.forEach(was -> old.computeIfAbsent(was.range().partition(), _ -> new ArrayList<>())
                .add(was));
        double total = Arrays.stream(bytes).sum();
        List<Move> moves = new ArrayList<>();
        for (Placement now : layout) {
            for (Placement was : old.get(now.range().partition())) {
                if (was.range().overlaps(now.range()) && !was.owner().equals(now.owner())) {
                    Slice slice = was.range().slice().intersect(now.range().slice());
                    moves.add(new Move(
                            was.owner(), now.owner(), size(new Range(now.range().partition(), slice)) / total));
                }
            }
        }
        return moves;
    }

    /** The share of all state that the last plan moved. */
    double moved() {
        return moves().stream().mapToDouble(Move::share).sum();
    }

    /** What the last plan would have moved between even layouts, or all that its leavers held if that is more. */
    double minimum() {
        double before = previous.stream().map(Placement::owner).distinct().count();
        double even = 1 - Math.min(before, workers.size()) / Math.max(before, workers.size());
        Set<Term> staying = new HashSet<>(workers);
        double left = moves().stream()
                .filter(move -> !staying.contains(move.from()))
                .mapToDouble(Move::share)
                .sum();
        return Math.max(even, left);
    }

    long mostSources() {
        Map<Term, Set<Term>> sources = new HashMap<>();
        moves().forEach(move ->
                sources.computeIfAbsent(move.to(), _ -> new HashSet<>()).add(move.from()));
        return sources.values().stream().mapToInt(Set::size).max().orElse(0);
    }

    private double peak(ToDoubleFunction<Range> measure) {
        Map<Term, Double> sums = new HashMap<>();
        layout.forEach(
                placement -> sums.merge(placement.owner(), measure.applyAsDouble(placement.range()), Double::sum));
        double total = sums.values().stream().mapToDouble(sum -> sum).sum();
        return Collections.max(sums.values()) * workers.size() / total;
    }

    private Holding measure(Placement placement) {
        Range range = placement.range();
        double[] rates = new double[LoadBuckets.COUNT];
        Arrays.fill(rates, evenRate[range.partition()] * fraction(range) / rates.length);
        keysOf(range).forEach((hash, rate) -> rates[LoadBuckets.of(range.slice(), hash)] += rate);
        List<Long> load = IntStream.range(0, rates.length)
                .mapToObj(i -> Math.max(
                        0, Math.round(rates[i] + random.nextGaussian() * Math.sqrt(rates[i] / secondsMeasured))))
                .toList();
        double recent = mostRecentBytes == 0 ? 0 : random.nextDouble(mostRecentBytes) * fraction(range);
        Optional<Term> owner = Optional.of(placement.owner()).filter(term -> term.number() >= 0);
        return new Holding(range, owner, load, (long) (size(range) + recent));
    }

    private double rate(Range range) {
        return evenRate[range.partition()] * fraction(range)
                + keysOf(range).values().stream().mapToDouble(rate -> rate).sum();
    }

    private double size(Range range) {
        return bytes[range.partition()] * fraction(range);
    }

    private Map<Integer, Double> keysOf(Range range) {
        return hotKeys.get(range.partition())
                .subMap(range.slice().from(), range.slice().until());
    }

    private static double fraction(Range range) {
        return (double) range.slice().width() / Keys.HASH_LIMIT;
    }

    record Move(Term from, Term to, double share) {}
}
