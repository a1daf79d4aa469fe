package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which of a range's layers to merge next.
 *
 * <p>A merge is judged by its <em>fan-in</em>: the factor by which it grows the layer of the average byte that it
 * rewrites. Four equal layers have a fan-in of 4. A small layer with a huge one has little more than 1, as have layers
 * whose slices do not overlap. A byte that only takes part in merges of fan-in f is written log_f(growth) times, so the
 * best merge is taken once it is good, or at once if reads have too many layers to visit.
 */
public final class CompactionPolicy {
    /** The layers from one index up to but not including another. */
    public record Choice(int from, int until) {}

    private static final int MOST_LAYERS_PER_HASH = 8;

    /** Also bounds wasted space: local layers never rest at more than this many times the biggest of them. */
    private static final double GOOD_FAN_IN = 4.9;

    /** When a merge is forced, one that is a thousand times as big needs twice the fan-in to be preferred. */
    private static final double SIZE_PENALTY = 0.1;

    /** Each input takes a read buffer. */
    private static final int MOST_INPUTS = 32;

    private static final int LEAST_BYTES_TO_RECLAIM = 1 << 20;
    private static final int GUESSED_CELL_BYTES = 32;

    private CompactionPolicy() {}

    /** Which neighbouring local layers to merge next, if any. */
    public static Optional<Choice> choose(List<SstView> newestFirst, Predicate<SstView> isLocal) {
        return choose(newestFirst, isLocal, _ -> true);
    }

    /** @param mayJoinNewer whether a layer may be in one merge with the layer before it */
    public static Optional<Choice> choose(
            List<SstView> newestFirst, Predicate<SstView> isLocal, Predicate<SstView> mayJoinNewer) {
        Optional<Choice> best = Optional.empty();
        List<Boolean> joins = newestFirst.stream().map(mayJoinNewer::test).toList();
        boolean forced = depthOf(newestFirst) > MOST_LAYERS_PER_HASH;
        double bestScore = forced ? 0 : GOOD_FAN_IN;
        for (int from = 0; from < newestFirst.size(); from++) {
            Candidate candidate = new Candidate();
            int end = Math.min(newestFirst.size(), from + MOST_INPUTS);
            for (int last = from;
                    last < end && (last == from || joins.get(last)) && isLocal.test(newestFirst.get(last));
                    last++) {
                double fanIn = candidate.add(newestFirst.get(last));
                double score = forced ? fanIn / StrictMath.pow(candidate.totalBytes, SIZE_PENALTY) : fanIn;
                if (last > from && score > bestScore) {
                    bestScore = score;
                    best = Optional.of(new Choice(from, last + 1));
                }
            }
        }
        return best;
    }

    /**
     * The oldest layers, if their deletions make it worth merging them all. Deletions are small, so {@link #choose} would leave what
     * they hide for as long as nothing else is written. Each deletion pays for the rewriting of about two other cells.
     *
     * @param overdue whether any deletion is enough, since one may hide a whole collection or a large value
     */
    public static Optional<Choice> chooseForDeletions(
            List<SstView> newestFirst, Predicate<SstView> isLocal, Predicate<SstView> mayJoinNewer, boolean overdue) {
        int until = newestFirst.size();
        int from = until;
        double cells = 0;
        double deletions = 0;
        long bytes = 0;
        while (from > Math.max(0, until - MOST_INPUTS)
                && isLocal.test(newestFirst.get(from - 1))
                && (from == until || mayJoinNewer.test(newestFirst.get(from)))) {
            SstView layer = newestFirst.get(--from);
            SstFile run = layer.run();
            double share = (double) layer.bytes() / run.size();
            cells += share * (run.cells() > 0 ? run.cells() : (double) run.size() / GUESSED_CELL_BYTES);
            deletions += share * run.deletions();
            bytes += layer.bytes();
        }
        boolean pays = bytes >= LEAST_BYTES_TO_RECLAIM && 2 * deletions >= cells - deletions;
        return deletions > 0 && (overdue || pays) ? Optional.of(new Choice(from, until)) : Optional.empty();
    }

    /** The most layers that any hash has. Such a hash starts a slice. */
    private static int depthOf(List<SstView> layers) {
        int deepest = 0;
        for (SstView layer : layers) {
            int depth = 0;
            for (SstView other : layers) {
                depth += other.slice().contains(layer.slice().from()) ? 1 : 0;
            }
            deepest = Math.max(deepest, depth);
        }
        return deepest;
    }

    /** A merge that takes in one layer after another. */
    private static final class Candidate {
        private final Slice[] slices = new Slice[MOST_INPUTS];
        private final double[] bytes = new double[MOST_INPUTS];

        /** For each input, the bytes that all inputs have within its slice. */
        private final double[] mergedBytes = new double[MOST_INPUTS];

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
