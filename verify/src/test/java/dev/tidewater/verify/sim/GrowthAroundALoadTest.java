package dev.tidewater.verify.sim;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table's topic has gained a partition before the job is created. */
class GrowthAroundALoadTest extends StagedRows {
    private final String staying = keyIn(0, 2);
    private final String moved = keyIn(1, 2);

    GrowthAroundALoadTest() {
        super(JoinWaitsTest.joining());
    }

    @Test
    void thatIsFoundBehindALongHistoryOfOneKey() {
        growBehindALongHistory(staying, moved);

        assertHealthyWith(1L);
    }

    @Test
    void soIsAGrowthThatMovedNoKeyOfTheFirstPartition() {
        cluster.kafka().grow(ROWS, 2);
        setRow(keyIn(0, 6), 9);
        growBehindALongHistory(keyIn(1, 6), keyIn(5, 6));

        assertHealthyWith(1L);
    }

    @Test
    void aSecondGrowthIsFollowedOnceTheOlderRowsAreLoaded() {
        setRow(moved, 1);
        setRow(staying, 9);
        cluster.kafka().grow(ROWS, 2);
        cluster.controllers().forEach(cluster::boot);
        pass(15);
        cluster.kafka().grow(ROWS, 3);
        setRow(staying, 2);
        startOneWorker();
        lookUp(moved);
        pass(200);

        lookUp(staying);

        assertHealthyWith(1L, 2L);
    }

    private void growBehindALongHistory(String busy, String quiet) {
        IntStream.range(0, 120_000).forEach(version -> write(ROWS, busy, version, nowMillis()));
        setRow(quiet, 1);
        cluster.kafka().grow(ROWS, cluster.kafka().partitions(ROWS).size() + 1);
        startOneWorker();
        rescaleToOne();
        lookUp(quiet);
        pass(30);
    }
}
