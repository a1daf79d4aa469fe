package dev.tidewater.engine.controller.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EqualSharesTest {
    private static final Term SURVIVOR = new Term(1);

    @ParameterizedTest
    @CsvSource({"1,1", "1,5", "2,7", "3,2", "7,6", "8,5", "40,5"})
    void everyHeirGetsAboutAsMuchWhateverItHas(int lost, int heirs) {
        List<Placement> layout = plan(lost, heirs);

        assertThat(layout.getLast()).isEqualTo(new Placement(Range.whole(lost), SURVIVOR));
        assertThat(Ranges.joinNeighbours(layout.stream()
                        .map(placement -> new Placement(placement.range(), SURVIVOR))
                        .toList()))
                .map(Placement::range)
                .isEqualTo(IntStream.rangeClosed(0, lost).mapToObj(Range::whole).toList());
        Map<Term, Double> partitions = layout.subList(0, layout.size() - 1).stream()
                .collect(groupingBy(
                        Placement::owner,
                        summingDouble(it -> (double) it.range().slice().width() / Keys.HASH_LIMIT)));
        double share = (double) lost / heirs;
        assertThat(partitions.values())
                .hasSize(heirs)
                .allSatisfy(taken -> assertThat(taken).isBetween(share / 2, share * 3 / 2));
    }

    @Test
    void rangesAreNotCutIfThereAreEnoughOfThem() {
        assertThat(plan(13, 5)).hasSize(14);
    }

    /** The survivor is one of the heirs, and has more than all that was lost. */
    private static List<Placement> plan(int lost, int heirs) {
        List<Holding> holdings = new ArrayList<>();
        for (int partition = 0; partition < lost; partition++) {
            holdings.add(new Holding(Range.whole(partition), Optional.empty(), List.of(), 1 << 30));
        }
        holdings.add(new Holding(Range.whole(lost), Optional.of(SURVIVOR), List.of(), 1L << 40));
        return EqualShares.plan(
                holdings,
                List.of(SURVIVOR),
                LongStream.rangeClosed(1, heirs).mapToObj(Term::new).toList());
    }
}
