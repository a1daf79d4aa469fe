package dev.tidewater.engine.controller.planning;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.LoadBuckets;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Demand;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallCostsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a somewhat slower machine changes nothing, 3200, 150, false, 1",
        "unless it is behind, 3200, 150, true, 1.5",
        "plainly dearer calls count for more, 320, 2000, false, 20",
        "but not on a worker that is nearly idle, 32, 2000, false, 1"
    })
    void aCallCountsAsSeveralOnlyWhereThatMatters(String name, int rate, int micros, boolean behind, double factor) {
        List<Demand> own = List.of(demand(rate, micros));
        CallCosts costs = new CallCosts(List.of(own, List.of(demand(3200, 100), demand(3200, 100))));

        RangeLoad load = costs.loadOf(Slice.ALL, own.getFirst(), CallCosts.doubtOf(own, behind));

        assertThat(load.total() / rate).isCloseTo(factor, within(0.01));
    }

    private static Demand demand(int rate, int micros) {
        List<Long> buckets = Collections.nCopies(LoadBuckets.COUNT, 60L * rate / LoadBuckets.COUNT);
        return new Demand(new Epoch(1), buckets, 1000L * micros, List.of(), 60L * rate, 0);
    }
}
