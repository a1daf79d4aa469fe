package dev.tidewater.engine.storage.sst;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Frees the dead bytes of one slice, and rewrites no more than that takes. It writes up to two files, which count only together:
 *
 * <ul>
 *   <li>The <b>head</b> is the newest layers, through the oldest that has deletions. They are merged, and the deletions dropped.
 *   <li>The <b>tail</b> spans the older layers that those deletions may touch, or that have many dead bytes. They are merged without
 *       the cells that any newer layer hides.
 * </ul>
 *
 * <p>The layers between and beneath the two stay. A history that slides deletes only its oldest names, so its tail is its oldest file.
 *
 * @param above newer layers that may be read but not rewritten
 * @param inputs all the layers beneath those, newest first
 * @param ofEveryDeletion whether to go ahead however little it frees
 */
public record Purge(List<SstView> above, List<SstView> inputs, boolean ofEveryDeletion) {
    /** A range is purged when this share of its bytes is dead, so its files take about 1.3 times its live state at most. */
    public static final double MAX_DEAD_SHARE = 0.22;

    /** A layer that has less than this part of the dead bytes would only lengthen the tail. */
    private static final int NEGLIGIBLE_PART = 16;

    /** Some neighbouring layers, and the file that takes their place if any of their cells is left. */
    public record Replacement(List<SstView> inputs, Optional<SstFile> output) {}

    /** All that it reads. */
    public List<SstView> layers() {
        return Stream.concat(above.stream(), inputs.stream()).toList();
    }

    /** It blocks. It replaces nothing if the slice has few dead bytes. */
    public List<Replacement> write(SstFiles files, String headName, String tailName, BooleanSupplier cancelled)
            throws IOException {
        List<SstView> layers = layers();
        List<SstReader> readers = files.readersOf(layers, false);
        DeadBytes dead = DeadBytes.sample(readers);
        if (!ofEveryDeletion && dead.share() < MAX_DEAD_SHARE / 2) {
            return List.of();
        }
        int headEnd = layers.size();
        BitSet inTail = new BitSet();
        NameBounds[] names = new NameBounds[layers.size()];
        while (headEnd > above.size() && !layers.get(headEnd - 1).run().mayHaveDeletions()) {
            int age = --headEnd;
            names[age] = readers.get(age).root().names();
            inTail.set(
                    age,
                    dead.inLayer(age) > MAX_DEAD_SHARE / 2 * layers.get(age).bytes()
                            && dead.inLayer(age) > dead.total() / NEGLIGIBLE_PART);
        }
        List<Replacement> replacements = new ArrayList<>();
        List<SstView> head = layers.subList(above.size(), headEnd);
        if (!head.isEmpty()) {
            SstWriter.Filter filter = SstWriter.Filter.droppingDeletions(markTouched(headEnd, names, inTail));
            replacements.add(new Replacement(head, files.merge(headName, head, filter, cancelled)));
        }
        if (!inTail.isEmpty()) {
            List<SstView> tail = layers.subList(inTail.nextSetBit(0), inTail.length());
            List<SstView> newer = SstViews.within(SstViews.hull(tail), layers.subList(0, inTail.nextSetBit(0)));
            List<SstView> read = Stream.concat(newer.stream(), tail.stream()).toList();
            SstWriter.Filter filter = SstWriter.Filter.hiddenBy(newer.size());
            replacements.add(new Replacement(tail, files.merge(tailName, read, filter, cancelled)));
        }
        return replacements;
    }

    /** A deletion may go only if every layer in which it could hide a cell is rewritten too. */
    private static BiConsumer<byte[], byte[]> markTouched(int firstAge, NameBounds[] names, BitSet inTail) {
        return (from, until) -> {
            for (int age = inTail.nextClearBit(firstAge); age < names.length; age = inTail.nextClearBit(age + 1)) {
                inTail.set(age, names[age].mayHold(from, until));
            }
        };
    }
}
