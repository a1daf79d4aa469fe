package dev.tidewater.engine.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Term;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/** Eight workers have 3 GB each. */
class DiskRoomTest {
    private static final long GB = 1_000_000_000;

    private final Fleet fleet = new Fleet(24, 8 * Fleet.RATE_PER_WORKER, 1).rescale(8);
    private final Term small = fleet.workers.getFirst();

    @Test
    void aSmallDiskIsGivenOnlyWhatItHolds() {
        fit(worker -> worker.equals(small) ? 2 * GB : 10 * GB);

        assertThat(gigabytesOf(small)).isBetween(1.7, 2.0);
        assertThat(fleet.busiest()).isLessThan(1.15);
    }

    @Test
    void loadComesFirst() {
        fit(worker -> worker.equals(small) ? 100 * GB : GB);

        assertThat(fleet.busiest()).isBetween(1.1, 1.15);
    }

    @Test
    void nothingMovesIfAllHaveRoomOrNoneHas() {
        assertThat(fit(_ -> 4 * GB).changed()).isEmpty();
        assertThat(fit(_ -> GB).changed()).isEmpty();
    }

    private Fleet fit(ToLongFunction<Term> capacityBytes) {
        return fleet.adopt(DiskRoom.fit(fleet.holdings(), fleet.workers, fleet.layout, capacityBytes));
    }

    private double gigabytesOf(Term worker) {
        return fleet.layout.stream()
                .filter(placement -> placement.owner().equals(worker))
                .mapToDouble(placement -> (double) placement.range().slice().width() / Keys.HASH_LIMIT)
                .sum();
    }
}
