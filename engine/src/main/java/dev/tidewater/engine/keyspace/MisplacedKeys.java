package dev.tidewater.engine.keyspace;

import dev.tidewater.api.Partitioner;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Tells the keys of a producer that uses another client's partitioner from strays, which no hash explains. */
public final class MisplacedKeys {
    private static final List<Partitioner> CANDIDATES = Partitioner.known();
    private static final int MAX_KEYS = 1024;

    /** How seldom strays may fit a hash by luck. It takes 30 keys with two partitions, 9 with twelve and 4 with 960. */
    private static final double MAX_CHANCE = 1e-9;

    /** A way in which a producer may place keys. */
    public record Placement(Partitioner partitioner, int partitions) {}

    private final List<Placement> candidates;
    private final Set<Integer> seen = new HashSet<>();
    private final int[] fits;

    public MisplacedKeys(int partitions) {
        this(partitions, List.of());
    }

    /** @param others to try besides the known hashes */
    public MisplacedKeys(int partitions, List<Placement> others) {
        this.candidates = Stream.concat(
                        CANDIDATES.stream().map(hash -> new Placement(hash, partitions)), others.stream())
                .toList();
        this.fits = new int[candidates.size()];
    }

    /** Notes a key that was found in a partition where it does not belong. Each key counts once. */
    public void add(byte[] bytes, int offset, int length, int partition) {
        if (seen.size() < MAX_KEYS && seen.add(Keys.hash(bytes, offset, length))) {
            for (int i = 0; i < fits.length; i++) {
                Placement way = candidates.get(i);
                fits[i] +=
                        Keys.partition(way.partitioner(), bytes, offset, length, way.partitions()) == partition ? 1 : 0;
            }
        }
    }

    public int count() {
        return seen.size();
    }

    /** The known hash that puts most of the keys where they were found, if that cannot be luck. */
    public Optional<Partitioner> explanation() {
        return placement().map(Placement::partitioner);
    }

    /** The same, with the number of partitions that it does so by. */
    public Optional<Placement> placement() {
        int best = 0;
        for (int i = 1; i < fits.length; i++) {
            best = fits[i] > fits[best] ? i : best;
        }
        return 2 * fits[best] > count()
                        && chanceOf(fits[best], candidates.get(best).partitions()) < MAX_CHANCE
                ? Optional.of(candidates.get(best))
                : Optional.empty();
    }

    /** Chernoff's bound on the chance that an unrelated hash fits at least so many. */
    private double chanceOf(int hits, int partitions) {
        double expected = (double) count() / partitions;
        int misses = count() - hits;
        double ofMisses = misses == 0 ? 0 : misses * StrictMath.log((count() - expected) / misses);
        return StrictMath.exp(hits * StrictMath.log(expected / hits) + ofMisses);
    }
}
