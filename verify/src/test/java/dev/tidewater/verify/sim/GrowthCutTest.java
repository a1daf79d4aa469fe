package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Address;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An event is its own time, and is a result unless it is late. One that ends in "!" blocks its range until the job is mended. */
class GrowthCutTest {
    private static final EventTime<String> TIME =
            EventTime.<String>of(GrowthCutTest::timeOf, Duration.ZERO).lateTo("late");

    private static long timeOf(String event) {
        return Long.parseLong(event.replace("!", ""));
    }

    @Nested
    class OneGrowth extends Staged {
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aNewPartitionBeginsAtTheWatermarkThatItsHomeHadAtTheGrowth(boolean isDown) {
            startOneWorker();
            if (isDown) {
                stopWorkers();
            }
            sendTo(0, "500");
            growTo(2);
            sendAroundTheCut();
            startWorkers();

            assertCounted(500L, 600L, 900L);
        }

        @Test
        void theCutOutlastsTheLeaderThatSawIt() {
            startOneWorker();
            stopWorkers();
            sendTo(0, "500");
            growTo(2);
            restart(cluster.controllers());
            sendAroundTheCut();
            startWorkers();

            assertCounted(500L, 600L, 900L);
        }

        @Test
        void aStandbyKnowsItIfTheLeaderDiesJustBefore() {
            startOneWorker();
            stopWorkers();
            sendTo(0, "500");
            Address leader = operator.status().orElseThrow().controller();
            cluster.machineAt(leader).orElseThrow().losePower();
            growTo(2);
            cluster.controllers().forEach(cluster::boot);
            sendAroundTheCut();
            startWorkers();

            assertCounted(500L, 600L, 900L);
        }

        @Test
        void aStandbyOffersItToALeaderThatWasPaused() {
            startOneWorker();
            stopWorkers();
            Address leader = operator.status().orElseThrow().controller();
            Runnable wake = cluster.machineAt(leader).orElseThrow().loop().pause();
            send(keyIn(0, 1), "500");
            pass(1);
            cluster.kafka().grow(INPUT, 2);
            wake.run();
            pass(30);
            assertThat(operator.status().orElseThrow().controller()).isEqualTo(leader);
            sendAroundTheCut();
            startWorkers();

            assertCounted(500L, 600L, 900L);
        }

        @Test
        void theCutGoesThroughASplitAndAMerge() {
            blockBeforeTheCut();
            for (Command move : List.of(new Command.Split(Optional.empty()), new Command.Merge(Optional.empty()))) {
                operator.client().command(move, _ -> {});
                pass(20);
            }
            mend();

            assertCounted(50L, 500L, 600L, 900L);
        }

        @Test
        void theCutGoesThroughASavepoint() {
            blockBeforeTheCut();
            SavepointId saved = saveAndLoseTheJob();
            mend();
            restore(saved, false);

            assertCounted(50L, 500L, 600L, 900L);
        }

        @Test
        void soDoesThatOfAGrowthWhichTheJobHasYetToFollow() {
            startOneWorker();
            stopWorkers();
            sendTo(1, 4, "500");
            growTo(4);
            sendTo(1, "100");
            sendTo(1, "600");
            startWorkers();
            assertThat(problems()).anyMatch(problem -> problem.contains("has 4 partitions but had 1"));
            restore(saveAndLoseTheJob(), false);
            order(new Remedy.FollowInput("", List.of(4)));

            assertCounted(500L, 600L);
        }

        @Test
        void aCutEndsWhereItsPartitionDoesIfKafkaHasLostUnreadRecords() {
            startOneWorker();
            stopWorkers();
            sendTo(0, "50");
            sendTo(0, "500");
            growTo(2);
            only(INPUT).truncate(1);
            sendTo(1, "10");
            sendTo(1, "100");
            startWorkers();

            assertCounted(50L, 100L);
        }

        @Test
        void withNoControllerAtTheGrowthTheRangesOwnWatermarkCounts() {
            startOneWorker();
            sendTo(0, "50");
            cluster.machines().forEach(Machine::kill);
            sendTo(0, "500");
            growTo(2);
            sendTo(1, "10");
            sendTo(1, "100");
            cluster.controllers().forEach(cluster::boot);
            startWorkers();

            assertCounted(50L, 100L, 500L);
        }

        @Test
        void aGrowthThatWasFollowedAtLevelTwoHasNoCut() {
            cluster.pinFeatureLevel(2);
            blockBeforeTheCut();
            cluster.unpinFeatureLevel();
            order(new Remedy.RaiseFeatureLevel(Optional.empty()));
            mend();

            assertCounted(50L, 100L, 500L, 600L, 900L);
        }

        private void blockBeforeTheCut() {
            startOneWorker();
            sendTo(0, "50!");
            sendTo(0, "500");
            growTo(2);
            sendAroundTheCut();
            pass(30);
            assertThat(counts()).isEmpty();
        }

        private void sendAroundTheCut() {
            sendTo(0, "900");
            sendTo(1, "100");
            sendTo(1, "600");
        }
    }

    @Nested
    class TwoGrowths extends Staged {
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void theLowestOfTheEarlierPartitionsCounts(boolean isDown) {
            startOneWorker();
            if (isDown) {
                stopWorkers();
            }
            sendTo(0, "300");
            growTo(2);
            sendTo(0, "900");
            sendTo(1, "200");
            sendTo(1, "500");
            growTo(4);
            sendTo(1, "800");
            sendTo(2, "600");
            sendTo(3, "400");
            startWorkers();
            if (isDown) {
                order(new Remedy.FollowInput("", List.of(2, 4)));
            }

            assertCounted(300L, 500L, 600L, 800L, 900L);
        }

        @Test
        void aNewOwnerKnowsTheWatermarkThatAPartitionHadAtTheCut() {
            startOneWorker();
            growTo(2);
            sendTo(1, "10!");
            sendTo(0, "500");
            sendTo(1, "700");
            growTo(4);
            sendTo(0, "900");
            sendTo(2, "600");
            sendTo(3, "400");
            pass(30);
            restart(cluster.workers());
            pass(30);
            assertThat(counts()).containsExactly(500L, 900L);
            mend();

            assertCounted(10L, 500L, 600L, 700L, 900L);
        }

        /** Home 0 is the only reader of partition 2, and began there at 499. The second growth brings it keys of home 1. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aPartitionThatIsBehindItsReadersFloorStillHasItsOwnWatermark(boolean restarts) {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            sendTo(0, "500");
            sendTo(1, "100");
            growTo(4);
            sendTo(2, "300");
            if (restarts) {
                restart(cluster.workers());
                pass(30);
            }
            growTo(5);
            order(new Remedy.FollowInput("", List.of()));
            String ofHomeOne = firstKey(key -> scenario.partitionOf(key, 2) == 1 && scenario.partitionOf(key, 5) == 2);
            send(ofHomeOne, "200");
            send(ofHomeOne, "400");

            assertCounted(100L, 400L, 500L);
        }

        /** The key is in partition 0 by two partitions and by four, but not by three. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aKeyThatComesBackIsNotJudgedByTheCutForWhatItSentBefore(boolean blocks) {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            stopWorkers();
            String returned = firstKey(key -> scenario.partitionOf(key, 4) == 0 && scenario.partitionOf(key, 3) != 0);
            send(returned, "100");
            send(returned, blocks ? "200!" : "200");
            send(returned, "150");
            sendTo(0, "500");
            sendTo(1, "500");
            growTo(3);
            sendTo(2, "500");
            growTo(4);
            send(returned, "400");
            send(returned, "600");
            startWorkers();
            order(new Remedy.FollowInput("", List.of(3, 4)));
            pass(30);
            restart(cluster.workers());
            mend();

            assertCounted(100L, 200L, 500L, 500L, 500L, 600L);
        }

        @Test
        void itsRecordsKeepTheirOrderThroughBothGrowths() {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            stopWorkers();
            String returned = firstKey(key -> scenario.partitionOf(key, 4) == 0 && scenario.partitionOf(key, 3) != 0);
            for (int partitions = 2; partitions < 4; partitions++) {
                send(returned, partitions + "00");
                pass(2);
                growTo(partitions + 1);
            }
            send(returned, "400");
            startWorkers();
            order(new Remedy.FollowInput("", List.of(3, 4)));
            pass(60);

            assertThat(counts()).containsExactly(200L, 300L, 400L);
        }

        @Test
        void aRecordOfTheNewNumberCountsWhereALostTailHasPutItBeforeTheCut() {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            stopWorkers();
            sendTo(1, "50");
            sendTo(1, "60");
            growTo(3);
            cluster.kafka().partitions(INPUT).get(1).truncate(1);
            send(firstKey(key -> scenario.partitionOf(key, 2) == 0 && scenario.partitionOf(key, 3) == 1), "100");
            startWorkers();

            assertCounted(50L, 100L);
        }

        @Test
        void aRangeThatIsStillBeforeOneCutFollowsAGrowthThatNobodySaw() {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            sendTo(0, "50!");
            sendTo(1, "60!");
            sendTo(0, "500");
            sendTo(1, "500");
            growTo(3);
            cluster.machines().forEach(Machine::kill);
            growTo(6);
            sendTo(5, "600");
            cluster.controllers().forEach(cluster::boot);
            startWorkers();
            order(new Remedy.FollowInput("", List.of(6)));
            mend();

            assertCounted(50L, 60L, 500L, 500L, 600L);
        }

        /** The second cut is empty. A source that paused there would never come to the first, which lies further on. */
        @Test
        void soDoesOneWhoseNewSourcesHaveYetToReadUpToThatCut() {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            stopWorkers();
            sendTo(0, "500");
            sendTo(1, "500");
            growTo(5);
            startWorkers();
            assertThat(problems()).anyMatch(problem -> problem.contains("has 5 partitions but had 2"));
            cluster.workers().forEach(worker -> worker.loop().pause());
            order(new Remedy.FollowInput("", List.of(5)));
            cluster.machines().forEach(Machine::kill);
            growTo(10);
            sendTo(9, "600");
            cluster.controllers().forEach(cluster::boot);
            startWorkers();
            order(new Remedy.FollowInput("", List.of(10)));

            assertCounted(500L, 500L, 600L);
        }

        @Test
        void aPartitionThatWasAddedAtLevelTwoHasItsOwnWatermarkAtTheNextGrowth() {
            cluster.pinFeatureLevel(2);
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            growTo(3);
            sendTo(0, "100");
            sendTo(1, "100");
            sendTo(2, "500");
            cluster.unpinFeatureLevel();
            order(new Remedy.RaiseFeatureLevel(Optional.empty()));
            pass(10);
            growTo(4);
            order(new Remedy.FollowInput("", List.of()));
            String moved = firstKey(key -> scenario.partitionOf(key, 4) == 2 && scenario.partitionOf(key, 3) != 2);
            send(moved, "200");
            send(moved, "600");

            assertCounted(100L, 100L, 500L, 600L);
        }

        @Test
        void whatOneHomeBroughtToAPartitionMakesNoEventOfAnotherLate() {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            sendTo(0, "100");
            sendTo(1, "500");
            growTo(3);
            growTo(4);
            order(new Remedy.FollowInput("", List.of()));
            String returned = firstKey(key -> scenario.partitionOf(key, 4) == 0 && scenario.partitionOf(key, 3) != 0);
            send(returned, "200");

            assertCounted(100L, 200L, 500L);
        }
    }

    @Nested
    class WithLimitedSteps extends Staged {
        WithLimitedSteps() {
            super(TIME.steppingAtMost(Duration.ofMillis(100)), new AtomicBoolean());
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aNewPartitionStepsOnFromTheCut(boolean isDown) {
            startOneWorker();
            sendTo(0, "0");
            sendTo(0, "100");
            if (isDown) {
                stopWorkers();
            }
            List.of("200", "300", "400").forEach(millis -> sendTo(0, millis));
            growTo(2);
            sendTo(1, "490");
            sendTo(1, "450");
            startWorkers();

            assertCounted(0L, 100L, 200L, 300L, 400L, 490L);
        }

        /** Partition 1 comes to 299 in two steps, and partition 0 to 399. A third step from there would be too far for 450. */
        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void recordsFromBeforeTheCutDoNotStepOnFromIt(boolean isDown) {
            cluster.kafka().grow(INPUT, 2);
            startOneWorker();
            List.of("300", "400").forEach(millis -> sendTo(0, millis));
            List.of("0", "100").forEach(millis -> sendTo(1, millis));
            if (isDown) {
                stopWorkers();
            }
            sendTo(1, "5000");
            sendTo(1, "5001");
            growTo(3);
            send(firstKey(key -> scenario.partitionOf(key, 2) == 0 && scenario.partitionOf(key, 3) == 1), "450");
            startWorkers();

            assertCounted(0L, 100L, 300L, 400L, 450L, 5000L, 5001L);
        }
    }

    private abstract static class Staged extends StagedRows {
        private final AtomicBoolean isMended;

        Staged() {
            this(TIME, new AtomicBoolean());
        }

        Staged(EventTime<String> time, AtomicBoolean isMended) {
            super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                    .eventTime(time)
                    .writing(COUNTS)
                    .process((key, event, context) -> {
                        if (event.endsWith("!") && !isMended.get()) {
                            throw new IllegalStateException("the job has not been mended");
                        }
                        context.emit(COUNTS, key, timeOf(event));
                    }));
            this.isMended = isMended;
        }

        void sendTo(int partition, String event) {
            sendTo(partition, cluster.kafka().partitions(INPUT).size(), event);
        }

        /** With a key that belongs there once the topic has so many partitions. */
        void sendTo(int partition, int partitions, String event) {
            send(keyIn(partition, partitions), event);
            pass(2);
        }

        String firstKey(Predicate<String> isWanted) {
            return IntStream.range(0, 100)
                    .mapToObj(number -> "k" + number)
                    .filter(isWanted)
                    .findFirst()
                    .orElseThrow();
        }

        void growTo(int partitions) {
            cluster.kafka().grow(INPUT, partitions);
            pass(30);
        }

        void stopWorkers() {
            cluster.workers().forEach(Machine::kill);
        }

        void startWorkers() {
            cluster.workers().forEach(cluster::boot);
            pass(30);
        }

        void mend() {
            isMended.set(true);
        }

        void assertCounted(Long... times) {
            pass(60);
            assertThat(problems()).isEmpty();
            assertThat(counts()).containsExactlyInAnyOrder(times);
        }
    }
}
