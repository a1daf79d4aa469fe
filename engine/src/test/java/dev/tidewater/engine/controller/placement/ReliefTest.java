package dev.tidewater.engine.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.keyspace.Term;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReliefTest {
    private static final Term GIVER = new Term(1);
    private static final Term TAKER = new Term(2);

    /** No more events arrive for the key, so its worker looks idle while it works off a backlog that the planner does not see. */
    @Test
    void aKeyThatWasHotKeepsItsOwnRangeWhenItsWorkerIsGivenItsNeighbours() {
        Range first = new Range(0, new Slice(0, 1));
        Range between = new Range(0, new Slice(1, Keys.HASH_LIMIT - 1));
        Range last = new Range(0, new Slice(Keys.HASH_LIMIT - 1, Keys.HASH_LIMIT));
        List<Holding> holdings =
                List.of(holding(first, TAKER, 0), holding(between, GIVER, 1_000), holding(last, TAKER, 0));

        List<Placement> layout = Relief.plan(holdings, List.of(GIVER, TAKER), Map.of(GIVER, Long.MAX_VALUE), Set.of());

        assertThat(layout)
                .filteredOn(placement -> placement.range().overlaps(between))
                .extracting(Placement::owner)
                .containsExactlyInAnyOrder(GIVER, TAKER);
        assertThat(layout).contains(new Placement(first, TAKER), new Placement(last, TAKER));
    }

    private static Holding holding(Range range, Term owner, long loadPerBucket) {
        return new Holding(range, Optional.of(owner), Collections.nCopies(LoadBuckets.COUNT, loadPerBucket), 1_000);
    }
}
