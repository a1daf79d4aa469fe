package dev.tidewater.engine.keyspace;

import dev.tidewater.api.Partitioner;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Tells the keys of a producer that uses another client's partitioner from strays, which no hash explains. */
public final class MisplacedKeys {
    private static final List<Partitioner> CANDIDATES = Partitioner.known();
    private static final int MAX_KEYS = 1024;

    /** How seldom strays may fit a hash by luck. It takes 30 keys with two partitions, 9 with twelve and 4 with 960. */
    private static final double MAX_CHANCE = 1e-9;

    private final int partitions;
    private final Set<Integer> seen = new HashSet<>();
    private final int[] fits = new int[CANDIDATES.size()];

    public MisplacedKeys(int partitions) {
        this.partitions = partitions;
    }

    /** Notes a key that was found in a partition where it does not belong. Each key counts once. */
    public void add(byte[] bytes, int offset, int length, int partition) {
        if (seen.size() < MAX_KEYS && seen.add(Keys.hash(bytes, offset, length))) {
            for (int i = 0; i < fits.length; i++) {
                fits[i] += Keys.partition(CANDIDATES.get(i), bytes, offset, length, partitions) == partition ? 1 : 0;
            }
        }
    }

    public int count() {
        return seen.size();
    }

    /** The known hash that puts most of the keys where they were found, if that cannot be luck. */
    public Optional<Partitioner> explanation() {
        int best = 0;
        for (int i = 1; i < fits.length; i++) {
            best = fits[i] > fits[best] ? i : best;
        }
        return 2 * fits[best] > count() && chanceOf(fits[best]) < MAX_CHANCE
                ? Optional.of(CANDIDATES.get(best))
                : Optional.empty();
    }

    /** Chernoff's bound on the chance that an unrelated hash fits at least so many. */
    private double chanceOf(int hits) {
        double expected = (double) count() / partitions;
        int misses = count() - hits;
        double ofMisses = misses == 0 ? 0 : misses * StrictMath.log((count() - expected) / misses);
        return StrictMath.exp(hits * StrictMath.log(expected / hits) + ofMisses);
    }
}
