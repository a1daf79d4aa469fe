package dev.tidewater.engine.storage.sst;

import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Divides the compaction of a range into small pieces that share no hash, so that they can run side by side and each counts by itself.
 * Pieces are {@linkplain Slice#cutOnGrid cut on a fixed grid}. So small layers stay one file, and larger ones become more and narrower files.
 */
public final class CompactionPlanner {
    /** The policy looks at so many files' worth at a time, which keeps its work linear in the size of the range. */
    private static final int FILES_PER_COLUMN = 4;

    private static final int MAX_FILES_IF_SMALL = 8;

    private final List<SstView> layers;
    private final Predicate<SstView> mayRewrite;
    private final long fileBytes;
    private final long allBytes;

    /** @param newestFirst one family's layers, and any others that a merge must not cross */
    public CompactionPlanner(List<SstView> newestFirst, Predicate<SstView> mayRewrite, long fileBytes) {
        this.layers = newestFirst;
        this.mayRewrite = mayRewrite;
        this.fileBytes = fileBytes;
        this.allBytes = SstViews.bytes(newestFirst);
    }

    /** The inputs of each merge that is due. A file that is chosen anywhere is merged everywhere, or it could not be deleted. */
    public List<List<SstView>> merges() {
        Set<SstFile> chosen = new HashSet<>();
        for (List<SstView> column : cut(layers, SstViews::bytes, FILES_PER_COLUMN * fileBytes)) {
            policyFor(column)
                    .choose(column, mayRewrite)
                    .map(choice -> column.subList(choice.from(), choice.until()))
                    // Two choices that are apart would take all that lies between them along.
                    .filter(inputs -> !spanOf(chosen, inputs).isEmpty()
                            || spanOf(chosen, column).isEmpty())
                    .ifPresent(inputs -> inputs.forEach(layer -> chosen.add(layer.run())));
        }
        return chosen.isEmpty() && isSmall() ? mergeOfFragments().stream().toList() : mergesOf(chosen, layers);
    }

    /** The merges that only write one layer anew. */
    public List<List<SstView>> rewritesOf(SstView layer) {
        return cut(List.of(layer), SstViews::bytes, mostOutputBytes());
    }

    /** They cover the whole range, and each finds out for itself whether it has anything to do. */
    public List<Purge> purges(boolean ofEveryDeletion) {
        List<Purge> purges = new ArrayList<>();
        for (List<SstView> piece : cut(layers, CompactionPlanner::bytesOfDensest, mostOutputBytes())) {
            int fixed = piece.size();
            while (fixed > 0 && mayRewrite.test(piece.get(fixed - 1))) {
                fixed--;
            }
            List<SstView> above = piece.subList(0, fixed).stream()
                    .filter(layer -> layer.run().family() != ColumnFamily.WORKING_SET)
                    .toList();
            if (fixed < piece.size()) {
                purges.add(new Purge(above, piece.subList(fixed, piece.size()), ofEveryDeletion));
            }
        }
        return purges;
    }

    private boolean isSmall() {
        return allBytes <= FILES_PER_COLUMN * fileBytes;
    }

    /** Splits and joins leave small files side by side, where they add no depth. This is the cheapest merge into one file that removes the excess. */
    private Optional<List<SstView>> mergeOfFragments() {
        for (int count = Math.min(layers.size() - MAX_FILES_IF_SMALL + 1, MAX_FILES_IF_SMALL); count > 1; count--) {
            int inputs = count;
            Optional<List<SstView>> cheapest = IntStream.rangeClosed(0, layers.size() - inputs)
                    .mapToObj(from -> layers.subList(from, from + inputs))
                    .filter(some -> some.stream().allMatch(mayRewrite) && SstViews.bytes(some) <= mostOutputBytes())
                    .min(Comparator.comparingLong(SstViews::bytes));
            if (cheapest.isPresent()) {
                return cheapest;
            }
        }
        return Optional.empty();
    }

    private CompactionPolicy policyFor(List<SstView> column) {
        return column.getFirst().run().family() == ColumnFamily.VALUES || isSmall()
                ? CompactionPolicy.SHALLOW
                : CompactionPolicy.DEEP;
    }

    private List<List<SstView>> mergesOf(Set<SstFile> chosen, List<SstView> stack) {
        List<SstView> inputs = spanOf(chosen, stack);
        if (inputs.isEmpty()) {
            return List.of();
        }
        int barrier = (int) inputs.stream().takeWhile(mayRewrite).count();
        List<List<SstView>> parts;
        if (barrier < inputs.size()) {
            parts = around(barrier, inputs);
        } else if (SstViews.bytes(inputs) > mostOutputBytes() && isDivisible(inputs)) {
            parts = halvesOf(inputs);
        } else {
            return List.of(inputs);
        }
        return parts.stream().flatMap(part -> mergesOf(chosen, part).stream()).toList();
    }

    /** Separates what lies above a barrier from what lies beneath it, but not the layers that pass beside it. */
    private static List<List<SstView>> around(int barrier, List<SstView> stack) {
        Slice hull = SstViews.hull(stack);
        Slice barred = stack.get(barrier).slice();
        if (barred.equals(hull)) {
            return List.of(stack.subList(0, barrier), stack.subList(barrier + 1, stack.size()));
        }
        int edge = barred.from() > hull.from() ? barred.from() : barred.until();
        return List.of(
                SstViews.within(new Slice(hull.from(), edge), stack),
                SstViews.within(new Slice(edge, hull.until()), stack));
    }

    /** From the first layer of a chosen file through the last. */
    private static List<SstView> spanOf(Set<SstFile> chosen, List<SstView> stack) {
        int from = 0;
        int until = stack.size();
        while (from < until && !chosen.contains(stack.get(from).run())) {
            from++;
        }
        while (from < until && !chosen.contains(stack.get(until - 1).run())) {
            until--;
        }
        return stack.subList(from, until);
    }

    private long mostOutputBytes() {
        return fileBytes + fileBytes / 2;
    }

    private static List<List<SstView>> cut(List<SstView> stack, ToLongFunction<List<SstView>> size, long most) {
        if (stack.isEmpty()) {
            return List.of();
        }
        if (size.applyAsLong(stack) <= most || !isDivisible(stack)) {
            return List.of(stack);
        }
        return halvesOf(stack).stream()
                .flatMap(half -> cut(half, size, most).stream())
                .toList();
    }

    /** A layer's size is rounded up, so halving one of a byte makes it no smaller, however often that is done. */
    private static boolean isDivisible(List<SstView> stack) {
        return SstViews.hull(stack).width() > 1 && SstViews.bytes(stack) >= 2L * stack.size();
    }

    private static List<List<SstView>> halvesOf(List<SstView> stack) {
        return SstViews.hull(stack).cutOnGrid().stream()
                .map(half -> SstViews.within(half, stack))
                .toList();
    }

    /** About the largest file that a purge of these layers would write. */
    private static long bytesOfDensest(List<SstView> stack) {
        double density = stack.stream()
                .mapToDouble(layer -> (double) layer.bytes() / layer.slice().width())
                .max()
                .orElseThrow();
        return (long) (density * SstViews.hull(stack).width());
    }
}
