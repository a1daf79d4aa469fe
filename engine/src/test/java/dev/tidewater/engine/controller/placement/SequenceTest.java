package dev.tidewater.engine.controller.placement;

import static dev.tidewater.engine.controller.placement.Fleet.RATE_PER_WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The three limits of a plan, through what a job meets in its life, for the numbers of partitions at which they are tightest. */
class SequenceTest {
    private static final double MAX_READS = 1.5;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 8, 11, 24, 50, 200})
    void aJobStartsWithinTheLimitsWheneverPartitionsOutnumberWorkers(int workers) {
        for (int partitions = workers + 1; partitions <= 2 * workers; partitions++) {
            Fleet fleet = evenFleet(partitions, workers);
            assertThat(fleet.timesRead()).as("%d partitions", partitions).isLessThanOrEqualTo(MAX_READS);
            assertThat(fleet.busiest()).as("%d partitions", partitions).isLessThan(1.15);
        }
    }

    /** The last figure is 1.5 where the limit is kept, and otherwise pins a known miss. */
    @ParameterizedTest
    @CsvSource({"5,8,1.5", "8,11,1.5", "8,16,1.5", "30,90,1.5", "50,100,1.5", "200,320,1.5", "20,24,1.6", "100,110,1.6"
    })
    void nightsAndDaysKeepTheLimits(int few, int many, double mostReads) {
        partitionCounts(few, many).forEach(partitions -> {
            Fleet fleet = evenFleet(partitions, few);
            for (int day = 0; day < 3; day++) {
                assertWithinLimits(fleet.rescale(many), partitions, mostReads);
                assertWithinLimits(fleet.rescaleFromTheEnd(few), partitions, mostReads);
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"8,11", "25,40", "50,100"})
    void soDoTheyWhenEveryPlanFindsOtherRates(int few, int many) {
        partitionCounts(few, many).forEach(partitions -> {
            Fleet fleet = evenFleet(partitions, few);
            for (int day = 0; day < 3; day++) {
                assertWithinLimits(fleet.withRatesDifferingBy(0.1).rescale(many), partitions, MAX_READS);
                assertWithinLimits(fleet.withRatesDifferingBy(0.1).rescaleFromTheEnd(few), partitions, MAX_READS);
            }
        });
    }

    /** Those who took a lost worker's ranges are each just over the ceiling, so each gives very little. */
    @ParameterizedTest
    @CsvSource({"8,1", "12,1", "12,2", "12,3", "16,2", "16,4"})
    void theFirstWorkersToComeBackAfterManyFailuresTakeFromFewOthers(int lost, int back) {
        for (int seed = 0; seed < 10; seed++) {
            Fleet fleet =
                    new Fleet(192, 120 * RATE_PER_WORKER, seed).withNoise().rescale(120);
            fleet.lose(lost).rescale(120 - lost + back);
            assertThat(fleet.mostSources()).as("seed %d", seed).isLessThanOrEqualTo(8);
            assertThat(fleet.busiest()).as("seed %d", seed).isLessThan(1.2);
        }
    }

    /** On a cluster, such a shrink from 320 to 160 moved 52.9% of the keys. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 0.1, 0.3})
    void bytesThatRiseAndFallWithSnapshotsMoveNothing(double ratesDifferingBy) {
        Fleet fleet = new Fleet(320, 320 * RATE_PER_WORKER, 1)
                .withSettledNoise()
                .withLittleState()
                .rescale(320);
        for (int workers : new int[] {160, 40, 10}) {
            fleet.withRatesDifferingBy(ratesDifferingBy).rescaleFromTheEnd(workers);
            assertWithinLimits(fleet, 320, MAX_READS);
        }
    }

    /** The survivors' fragments cannot be joined without moving them, so no plan keeps both limits. */
    @ParameterizedTest
    @CsvSource({"5,8", "25,40", "200,320"})
    void aShrinkThatAnyWorkersLeaveMovesTheMinimumAndARebalanceMendsItsReads(int few, int many) {
        partitionCounts(few, many).forEach(partitions -> {
            Fleet fleet = evenFleet(partitions, few).rescale(many).rescale(few);
            assertWithinLimits(fleet, partitions, 2.3);
            assertThat(fleet.balance().timesRead()).isLessThanOrEqualTo(MAX_READS);
            assertThat(fleet.busiest()).isLessThan(1.15);
            assertThat(fleet.balance().changed()).isEmpty();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 24, 40})
    void failuresDoNotScatterPartitionsMoreAndMore(int workers) {
        partitionCounts(workers, workers).forEach(partitions -> {
            Fleet fleet = evenFleet(partitions, workers);
            for (int failure = 0; failure < 30; failure++) {
                assertWithinLimits(fleet.loseOne(), partitions, 1.9);
                assertWithinLimits(fleet.rescale(workers), partitions, 1.8);
            }
            assertThat(fleet.balance().timesRead()).isLessThanOrEqualTo(MAX_READS);
        });
    }

    @Test
    void aRebalanceGathersLittleWhenLittleIsEnough() {
        Fleet fleet = evenFleet(431, 200).rescale(320);
        while (fleet.timesRead() <= MAX_READS) {
            fleet.loseOne();
        }
        assertThat(fleet.balance().timesRead()).isLessThanOrEqualTo(MAX_READS);
        assertThat(fleet.moved()).isLessThan(0.1);
    }

    private static IntStream partitionCounts(int few, int many) {
        return IntStream.iterate(few + 1, count -> count <= 2 * many, count -> count + Math.max(1, many / 16));
    }

    private static Fleet evenFleet(int partitions, int workers) {
        return new Fleet(partitions, workers * RATE_PER_WORKER, partitions)
                .withSettledNoise()
                .rescale(workers);
    }

    private static void assertWithinLimits(Fleet fleet, int partitions, double mostReads) {
        String what = partitions + " partitions on " + fleet.workers.size() + " workers";
        assertThat(fleet.busiest()).as("busiest of " + what).isLessThan(1.15);
        assertThat(fleet.moved()).as("moved to " + what).isLessThanOrEqualTo(1.02 * fleet.minimum());
        assertThat(fleet.owners()).isEqualTo(fleet.workers.size());
        if (partitions > fleet.workers.size()) {
            assertThat(fleet.timesRead()).as("reads of " + what).isLessThanOrEqualTo(mostReads);
        }
    }
}
