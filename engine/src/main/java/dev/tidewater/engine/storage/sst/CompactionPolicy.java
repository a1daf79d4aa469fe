package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which of the layers of a narrow slice to merge next.
 *
 * <p>A merge is judged by its <em>fan-in</em>: the factor by which it grows the layer of the average byte that it
 * rewrites. Four equal layers have a fan-in of 4. A small layer with a huge one has little more than 1, as have layers
 * whose slices do not overlap. A byte that only takes part in merges of fan-in f is written log_f(growth) times, so the
 * best merge is taken once it is good, or at once if reads have too many layers to visit.
 */
public enum CompactionPolicy {
    /** For values, which nearly every miss reads, and for whatever is small enough to rewrite often. */
    SHALLOW(8, 4.9, 0.1),

    /**
     * For large collections. A read of one entry passes over most layers by their names or filters, so more layers cost little, and
     * nearly halve the writing. See journal/decisions/small-files.md.
     */
    DEEP(14, 7.9, 0.3);

    /** The layers from one index up to but not including another. */
    public record Choice(int from, int until) {}

    /** Each input takes a read buffer. */
    private static final int MAX_INPUTS = 32;

    private final int mostDepth;
    private final double goodFanIn;

    /** When a merge is forced, its fan-in is divided by its size to this power. */
    private final double sizePenalty;

    CompactionPolicy(int mostDepth, double goodFanIn, double sizePenalty) {
        this.mostDepth = mostDepth;
        this.goodFanIn = goodFanIn;
        this.sizePenalty = sizePenalty;
    }

    /** Which neighbouring layers to merge next, if any. */
    public Optional<Choice> choose(List<SstView> newestFirst, Predicate<SstView> mayMerge) {
        Optional<Choice> best = Optional.empty();
        boolean forced = depthOf(newestFirst) > mostDepth;
        double bestScore = forced ? 0 : goodFanIn;
        int purged = this == DEEP ? startOfPurged(newestFirst) : 0;
        for (int from = 0; from < newestFirst.size(); from++) {
            Candidate candidate = new Candidate();
            int end = Math.min(from < purged ? purged : newestFirst.size(), from + MAX_INPUTS);
            for (int last = from; last < end && mayMerge.test(newestFirst.get(last)); last++) {
                double fanIn = candidate.add(newestFirst.get(last));
                double score = forced ? fanIn / StrictMath.pow(candidate.totalBytes, sizePenalty) : fanIn;
                if (fanIn > 1 && score > bestScore) {
                    bestScore = score;
                    best = Optional.of(new Choice(from, last + 1));
                }
            }
        }
        return best;
    }

    /** The oldest layers have no deletions. One that was merged with some would be rewritten by the next {@link Purge} too. */
    private static int startOfPurged(List<SstView> layers) {
        int start = layers.size();
        while (start > 0 && !layers.get(start - 1).run().mayHaveDeletions()) {
            start--;
        }
        return start;
    }

    private static int depthOf(List<SstView> layers) {
        return SstViews.depth(layers.stream()
                .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                .toList());
    }

    /** A merge that takes in one layer after another. */
    private static final class Candidate {
        private final Slice[] slices = new Slice[MAX_INPUTS];
        private final double[] bytes = new double[MAX_INPUTS];

        /** For each input, the bytes that all inputs have within its slice. */
        private final double[] mergedBytes = new double[MAX_INPUTS];

        private int count;
        private double totalBytes;

        /** Returns the fan-in with this layer added. */
        double add(SstView layer) {
            int added = count++;
            slices[added] = layer.slice();
            bytes[added] = (double) Math.max(layer.bytes(), 1);
            mergedBytes[added] = bytes[added];
            totalBytes += bytes[added];
            for (int i = 0; i < added; i++) {
                if (slices[i].overlaps(slices[added])) {
                    double shared = slices[i].intersect(slices[added]).width();
                    mergedBytes[i] += bytes[added] * shared / slices[added].width();
                    mergedBytes[added] += bytes[i] * shared / slices[i].width();
                }
            }
            double growth = 0;
            for (int i = 0; i < count; i++) {
                // StrictMath, so that a simulation's seed makes the same choices on every machine.
                growth += bytes[i] * StrictMath.log(mergedBytes[i] / bytes[i]);
            }
            return StrictMath.exp(growth / totalBytes);
        }
    }
}
