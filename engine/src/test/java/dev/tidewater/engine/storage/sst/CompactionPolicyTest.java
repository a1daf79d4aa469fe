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
        assertThat(CompactionPolicy.SHALLOW.choose(layers, layer -> !layer.equals(layers.get(2))))
                .contains(new Choice(3, 9));
        assertThat(CompactionPolicy.SHALLOW.choose(layers, layer -> layers.indexOf(layer) % 2 == 0))
                .isEmpty();
    }

    @Test
    void layersOfDisjointSlicesDoNotCountAgainstEachOther() {
        IntStream.range(0, 16).forEach(i -> layers.add(layer(MB, new Slice(i % 4, i % 4 + 1))));
        assertThat(CompactionPolicy.SHALLOW.choose(layers, _ -> true)).isEmpty();
        IntStream.range(0, 4).forEach(i -> layers.add(layer(MB, new Slice(i, i + 1))));
        assertThat(CompactionPolicy.SHALLOW.choose(layers, _ -> true)).contains(new Choice(0, 20));
    }

    private void addAndSettle(long size, ToLongFunction<List<SstView>> mergedSize) {
        layers.addFirst(layer(size, Slice.ALL));
        Optional<Choice> choice;
        while ((choice = CompactionPolicy.SHALLOW.choose(layers, _ -> true)).isPresent()) {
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
}
