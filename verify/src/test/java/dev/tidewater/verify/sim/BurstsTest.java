package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.CoverageMark;
import dev.tidewater.engine.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys send many events at once, each for another cold page, to a range that has not landed. */
class BurstsTest extends StagedMaps {
    private static final int BURST = 30;

    BurstsTest() {
        super(Sizes.transferring(100_000));
    }

    @Test
    void theBurstsOfManyKeysTakeAFewRoundTripsInAll() {
        startWithColdMaps(60, 3_000);
        moveToAnotherWorker();

        sendBursts(60, 3_000);

        assertThat(millisUntilAnswered()).isLessThan(15 * ROUND_TRIP_MILLIS);
        assertThat(pageSenders).hasSizeBetween(1, 30);
    }

    @Test
    void keysWhoseMapsAreTooLargeToBringWaitSideBySide() {
        startWithColdMaps(10, 100_000);
        moveToAnotherWorker();

        sendBursts(10, 100_000);

        assertThat(millisUntilAnswered()).isLessThan(2 * BURST * ROUND_TRIP_MILLIS);
        assertThat(pageSenders).isNotEmpty();
    }

    @Test
    void oneKeysEventsWaitSideBySideIfEachBeginsInItsMap() {
        startWithColdMaps(1, 250_000);
        readsTheMapFirst = true;
        moveToAnotherWorker();
        send(0, 0, 1);
        millisUntilAnswered();
        long parkedBefore = world.coverage().count(CoverageMark.CALL_PARKED);

        for (long event = 1; event <= BURST; event++) {
            send(0, event * 8_000, 1);
        }

        assertThat(millisUntilAnswered()).isLessThan(6 * ROUND_TRIP_MILLIS);
        assertThat(world.coverage().count(CoverageMark.CALL_PARKED) - parkedBefore)
                .isLessThan(5);
    }

    @Test
    void aLongBurstBringsEvenALargeMap() {
        startWithColdMaps(1, 250_000);
        moveToAnotherWorker();

        for (long event = 0; event < 1_000; event++) {
            send(0, event * 77_777 % 250_000, 1);
        }

        assertThat(millisUntilAnswered()).isLessThan(30 * ROUND_TRIP_MILLIS);
        assertThat(pageSenders).isNotEmpty();
    }

    @Test
    void aBacklogOfEventsThatReadAtOnePlaceBringsNoWholeMap() {
        startWithColdMaps(60, 3_000);
        moveToAnotherWorker();

        for (int event = 0; event < BURST * 60; event++) {
            send(event % 60, 1_000, 1);
        }
        millisUntilAnswered();

        assertThat(pageBytes).isBetween(1L, 60 * 2_000L);
    }

    @Test
    void aScanOfPagesThatCameInBulkSeesTheWritesMadeSince() {
        startWithColdMaps(1, 3_000);

        for (int event = 0; event < BURST; event++) {
            send(0, event % 5 * 500 + 101, 1);
        }

        assertThat(millisUntilAnswered()).isPositive();
    }

    @Test
    void callsThatAllMissAtTheSameNamesAreSeldomParked() {
        startWithColdMaps(3_000, 10);
        long parkedBefore = world.coverage().count(CoverageMark.CALL_PARKED);

        for (int key = 0; key < 3_000; key++) {
            send(key, 4, 1);
        }

        millisUntilAnswered();
        assertThat(world.coverage().count(CoverageMark.LOADED_BEFORE_CALL)).isGreaterThan(4_000);
        assertThat(world.coverage().count(CoverageMark.CALL_PARKED) - parkedBefore)
                .isLessThan(2_000);
    }

    @Test
    void theUsualPagesOfAColdKeyShareOneRoundTrip() {
        startWithColdMaps(60, 3_000);
        moveToAnotherWorker();
        IntStream.range(0, 10).forEach(sample -> send(sample, 500, 1));
        millisUntilAnswered();
        List<Integer> loadsByAnswer = new ArrayList<>();
        delayMillis = answer -> {
            if (answer instanceof Response.Pages pages) {
                loadsByAnswer.add(pages.packedKeys().size());
            }
            return 0;
        };

        IntStream.range(10, 30).forEach(key -> send(key, 500, 1));
        millisUntilAnswered();

        // The first event comes in a read of its own.
        assertThat(loadsByAnswer).containsExactly(2, 2 * 19);
    }

    private void sendBursts(int keys, int entries) {
        for (int key = 0; key < keys; key++) {
            for (long event = 0; event < BURST; event++) {
                send(key, event * 7 % BURST * (entries / BURST) + event, 1);
            }
        }
    }
}
