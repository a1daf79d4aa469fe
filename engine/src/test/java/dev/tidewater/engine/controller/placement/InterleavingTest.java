package dev.tidewater.engine.controller.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.PartitionIds;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Term;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InterleavingTest {
    private static final int PARTITIONS = 4;
    private static final List<Term> WORKERS =
            LongStream.rangeClosed(1, 4).mapToObj(Term::new).toList();
    private static final Interleaving EIGHT_STAGES =
            new Interleaving(PartitionIds.consecutive(Collections.nCopies(8, PARTITIONS)));

    @Test
    void aFailoverSpreadsEveryStageOverAllWorkers() {
        assertSpread(EIGHT_STAGES.plan(holdings(Optional.empty()), each -> Planner.rehome(each, WORKERS)));
    }

    @Test
    void growingSpreadsEveryStageOverAllWorkers() {
        assertSpread(EIGHT_STAGES.plan(holdings(Optional.of(new Term(1))), each -> Planner.balance(each, WORKERS)));
    }

    @Test
    void aJobOfOneStageIsPlannedAsWithoutIt() {
        List<Holding> holdings = holdings(Optional.of(new Term(1)));

        assertThat(new Interleaving(PartitionIds.consecutive(List.of(holdings.size())))
                        .plan(holdings, each -> Planner.balance(each, WORKERS)))
                .isEqualTo(Planner.balance(holdings, WORKERS));
    }

    private static List<Holding> holdings(Optional<Term> owner) {
        return IntStream.range(0, 8 * PARTITIONS)
                .mapToObj(partition -> new Holding(Range.whole(partition), owner, List.of(), 0))
                .toList();
    }

    private static void assertSpread(List<Placement> layout) {
        assertThat(layout.stream()
                        .collect(groupingBy(
                                each -> each.range().partition() / PARTITIONS, mapping(Placement::owner, toSet()))))
                .hasSize(8)
                .allSatisfy((_, owners) -> assertThat(owners).containsExactlyInAnyOrderElementsOf(WORKERS));
    }
}
