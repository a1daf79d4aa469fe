package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.sst.CompactionPolicy.Choice;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactionPolicyTest {
    private static final long MB = 1 << 20;

    private final List<SstView> layers = new ArrayList<>();
    private final List<Long> mergedSizes = new ArrayList<>();
    private final Random random = new Random(1);

    @Test
    void aBulkLoadOfTenGigabytesWritesEachByteAboutFourTimes() {
        long loaded = 0;
        for (int fold = 0; fold < 330; fold++) {
            long size = random.nextLong(24 * MB, 36 * MB);
            loaded += size;
            addAndSettle(size, CompactionPolicyTest::sum);
            assertThat(layers).hasSizeLessThanOrEqualTo(8);
        }
        long merged = mergedSizes.stream().mapToLong(Long::longValue).sum();
        assertThat((double) (loaded + merged) / loaded).isLessThan(4.6);
    }

    @Test
    void overwrittenRunsAreMergedOftenAndHistoryIsLeftAlone() {
        List.of(7000, 2000, 700).forEach(size -> layers.addFirst(layer(size * MB, Slice.ALL)));
        for (int fold = 0; fold < 1000; fold++) {
            addAndSettle(random.nextLong(4 * MB, 8 * MB), inputs -> Math.min(sum(inputs), 20 * MB));
            assertThat(layers).hasSizeLessThanOrEqualTo(8);
        }
        assertThat(mergedSizes).hasSizeGreaterThan(100).allMatch(size -> size <= 20 * MB);
        assertThat(sum(layers)).isLessThan(9800 * MB);
    }

    @Test
    void rewritingAllStateKeepsFewerThanFiveCopiesOfIt() {
        for (int fold = 0; fold < 100; fold++) {
            addAndSettle(100 * MB, _ -> 100 * MB);
            assertThat(sum(layers)).isLessThan(500 * MB);
        }
    }

    @Test
    void aRemoteLayerIsNeverMergedNorMergedAcross() {
        IntStream.range(0, 9).forEach(i -> layers.add(layer(MB + i, Slice.ALL)));
        assertThat(CompactionPolicy.choose(layers, layer -> !layer.equals(layers.get(2))))
                .contains(new Choice(3, 9));
        assertThat(CompactionPolicy.choose(layers, layer -> layers.indexOf(layer) % 2 == 0))
                .isEmpty();
    }

    @Test
    void layersOfDisjointSlicesDoNotCountAgainstEachOther() {
        IntStream.range(0, 16).forEach(i -> layers.add(layer(MB, new Slice(i % 4, i % 4 + 1))));
        assertThat(CompactionPolicy.choose(layers, _ -> true)).isEmpty();
        IntStream.range(0, 4).forEach(i -> layers.add(layer(MB, new Slice(i, i + 1))));
        assertThat(CompactionPolicy.choose(layers, _ -> true)).contains(new Choice(0, 20));
    }

    private void addAndSettle(long size, ToLongFunction<List<SstView>> mergedSize) {
        layers.addFirst(layer(size, Slice.ALL));
        Optional<Choice> choice;
        while ((choice = CompactionPolicy.choose(layers, _ -> true)).isPresent()) {
            List<SstView> inputs =
                    layers.subList(choice.get().from(), choice.get().until());
            mergedSizes.add(mergedSize.applyAsLong(inputs));
            inputs.clear();
            inputs.add(layer(mergedSizes.getLast(), Slice.ALL));
        }
    }

    private static long sum(List<SstView> layers) {
        return layers.stream().mapToLong(SstView::bytes).sum();
    }

    private static SstView layer(long size, Slice slice) {
        return new SstView(new SstFile("run", size, 1, slice, ColumnFamily.ENTRIES), slice);
    }

    @Test
    void aFewDeletionsAreMergedToTheBottomOnlyOnceTheyAreOverdue() {
        SstView bottom =
                new SstView(new SstFile("bottom", 10_000_000, 1, Slice.ALL, ColumnFamily.ENTRIES, 1000, 0), Slice.ALL);
        SstView few = new SstView(new SstFile("few", 100, 1, Slice.ALL, ColumnFamily.ENTRIES, 5, 5), Slice.ALL);
        SstView many =
                new SstView(new SstFile("many", 10_000, 1, Slice.ALL, ColumnFamily.ENTRIES, 500, 500), Slice.ALL);

        assertThat(CompactionPolicy.chooseForDeletions(List.of(few, bottom), _ -> true, _ -> true, false))
                .isEmpty();
        assertThat(CompactionPolicy.chooseForDeletions(List.of(few, bottom), _ -> true, _ -> true, true))
                .hasValue(new CompactionPolicy.Choice(0, 2));
        assertThat(CompactionPolicy.chooseForDeletions(List.of(many, bottom), _ -> true, _ -> true, false))
                .hasValue(new CompactionPolicy.Choice(0, 2));
        assertThat(CompactionPolicy.chooseForDeletions(List.of(many, bottom), _ -> true, _ -> false, true))
                .isEmpty();
    }
}
