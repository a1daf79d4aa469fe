package dev.tidewater.engine.storage.sst;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class CompactionPlannerTest {
    private static final long FILE_BYTES = 128 << 20;
    private static final Slice LOW = Slice.ALL.cutOnGrid().getFirst();
    private static final Slice HIGH = Slice.ALL.cutOnGrid().getLast();

    private final List<SstView> layers = new ArrayList<>();

    @Test
    void smallLayersAreMergedIntoOneFileHoweverLargeTheRangeIs() {
        add(8, FILE_BYTES / 100, Slice.ALL);
        add(1, 500 * FILE_BYTES, Slice.ALL);

        assertThat(merges(_ -> true)).containsExactly(layers.subList(0, 8));
    }

    @Test
    void aLargeMergeIsCutAtTheSameHashesWhereverTheRangeBegins() {
        int eighth = Keys.HASH_LIMIT / 8;
        add(8, FILE_BYTES / 2, new Slice(eighth + 12_345, 5 * eighth));

        assertThat(merges(_ -> true))
                .allMatch(inputs -> inputs.size() == 8)
                .map(inputs -> SstViews.hull(inputs).until())
                .containsExactly(2 * eighth, 3 * eighth, 4 * eighth, 5 * eighth);
    }

    @Test
    void aBarrierPartsOnlyTheHashesThatItCovers() {
        add(4, FILE_BYTES / 100, Slice.ALL);
        add(1, 1, LOW);
        add(4, FILE_BYTES / 100, Slice.ALL);
        add(1, 6 * FILE_BYTES, Slice.ALL);

        assertThat(merges(layer -> layer.run().size() > 1))
                .map(inputs -> Map.entry(SstViews.hull(inputs), inputs.size()))
                .containsExactly(Map.entry(LOW, 4), Map.entry(LOW, 4), Map.entry(HIGH, 8));
    }

    @Test
    void smallFilesThatLieSideBySideAreMergedWhenThereAreMany() {
        for (int part = 0; part < 12; part++) {
            add(1, 1000 + part, new Slice(part, part + 1));
        }

        assertThat(merges(_ -> true)).containsExactly(layers.subList(0, 5));
    }

    @Test
    void oneHugeKeyIsNeverCut() {
        add(8, 10 * FILE_BYTES, new Slice(7, 8));

        assertThat(merges(_ -> true)).containsExactly(layers);
    }

    @Test
    void moreLayersThanAFileHasBytesAreNotCutDownToSingleHashes() {
        Slice slice = new Slice(0, 1 << 14);
        add(40, 100, slice);

        List<List<SstView>> merges = new CompactionPlanner(layers, _ -> true, 8).merges();

        assertThat(merges.size()).isBetween(1, 128);
        assertThat(merges.stream()
                        .mapToLong(inputs -> SstViews.hull(inputs).width())
                        .sum())
                .isEqualTo(slice.width());
    }

    private List<List<SstView>> merges(Predicate<SstView> mayRewrite) {
        return new CompactionPlanner(layers, mayRewrite, FILE_BYTES).merges();
    }

    private void add(int count, long size, Slice slice) {
        for (int i = 0; i < count; i++) {
            layers.add(SstView.of(new SstFile("run-" + layers.size(), size, 1, slice, ColumnFamily.ENTRIES, 1, 0)));
        }
    }
}
