package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure's inputs grow or are compacted. An event is its own time, and is a result unless it is dropped. */
class ErasureInputsTest {
    private static final String CUSTOMERS = "customers";

    @Nested
    class ByDefault extends Erasing {
        ByDefault() {
            super(customers());
        }

        @Test
        void afterAGrowthALateRecordIsJudgedByItsOwnPartitionHoweverFarBehindTheOthersAre() {
            startOneWorker();
            grow();
            String moved = keyIn(1, 0);

            sendAll(keyIn(1, 1), 500);
            sendAll(moved, 100, 300);
            delete(moved, 200);
            closeAll();

            assertThat(counts()).containsExactlyInAnyOrder(300L, 500L);
        }

        @Test
        void aKeysRecordsInItsNewPartitionDoNotOvertakeALateOneInItsOld() {
            sendALateRecordAndMoveItsKeyInAnOutage(200, 150, 300);

            assertThat(problems()).isEmpty();
            assertThat(counts()).containsExactly(100L, 150L, 200L, 300L, 500L);
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void withACutTheyAreLateTooAndKeepTheOrderOfSending(boolean isDown) {
            sendALateRecordAndMoveItsKeyWithout(isDown ? cluster::workers : List::of, 200, 150, 300);

            assertThat(problems()).isEmpty();
            assertThat(counts()).containsExactly(100L, 200L, 150L, 300L, 500L);
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aLateRecordWhoseTurnHasComeDoesNotOvertakeItsKeysEarlierOne(boolean isTableAhead) {
            sendLateRecordsByTheOldNumberAndThenTheNew(isTableAhead);

            assertThat(counts()).containsSubsequence(100L, 150L).hasSize(4);
        }

        @Test
        void theFirstRecordOfANewPartitionHasTheSameFateWheneverTheGrowthIsNoticed() {
            List<Long> calm = resultsOfAnOldFirstRecord(false);
            List<Long> behind = new ByDefault().resultsOfAnOldFirstRecord(true);

            assertThat(calm).containsExactly(500L);
            assertThat(behind).isEqualTo(calm);
        }

        private List<Long> resultsOfAnOldFirstRecord(boolean isDown) {
            startOneWorker();
            if (isDown) {
                cluster.workers().forEach(worker -> worker.kill());
            }
            sendAll(keyIn(0, 0), 500);
            grow();
            sendAll(keyIn(1, 0), 100);
            delete(keyIn(1, 0), 200);
            restart(cluster.workers());
            closeAll();
            return counts();
        }

        @Test
        void aCompactedTableIsBlockedAndTheStatusNamesTheErasure() {
            startOnACompactedTable();

            assertThat(counts()).isEmpty();
            assertThat(problems().toString()).contains("erasedBy", "say acceptingCompaction()");
        }
    }

    @Nested
    class AsAdvised extends Erasing {
        AsAdvised() {
            super(customers().acceptingCompaction());
        }

        @Test
        void aCompactedTableErasesByTheTombstonesThatAreLeft() {
            startOnACompactedTable();

            assertThat(counts()).containsExactly(500L);
            assertThat(problems()).isEmpty();
        }
    }

    @Nested
    class BesideAJoinAsOf extends Erasing {
        BesideAJoinAsOf() {
            super(joiningAsOf());
        }

        @Test
        void recordsOfOneInstantKeepTheirOrderAfterAGrowth() {
            startOneWorker();
            grow();

            send(keyIn(1, 0), "0100");
            pass(1);
            send(keyIn(0, 0), "100");
            closeAll();

            assertThat(counts()).containsExactly(4L, 3L);
        }

        @Test
        void soDoLateOnesFromTwoPartitions() {
            startOneWorker();
            grow();
            sendAll(keyIn(0, 0), 500);
            sendAll(keyIn(1, 0), 500);
            send(keyIn(1, 0), "00100");
            pass(1);
            send(keyIn(0, 0), "0100");
            closeAll();

            assertThat(counts()).containsExactly(5L, 4L, 3L, 3L);
        }

        private static Job joiningAsOf() {
            Pipeline pipeline = new Pipeline();
            Table<String, String> customers = pipeline.table(customers());
            Flow<String, String> events = events(pipeline);
            events.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                    .reduce("sequenced", (_, text) -> text)
                    .byKey()
                    .joinAsOf("length", customers, (text, _) -> (long) text.length())
                    .to(COUNTS);
            events.byKey()
                    .erasedBy(customers)
                    .<Long>process("nothing", (_, _, _, _) -> {})
                    .to(COUNTS);
            return pipeline.job();
        }
    }

    @Nested
    class BehindAJoinAsOf extends Erasing {
        BehindAJoinAsOf() {
            super(joiningFirst());
        }

        @Test
        void aKeysRecordInItsNewPartitionDoesNotOvertakeALateOneInItsOld() {
            sendALateRecordAndMoveItsKeyInAnOutage(200, 300);

            assertThat(counts()).containsExactly(100L, 200L, 300L, 500L);
        }

        private static Job joiningFirst() {
            Pipeline pipeline = new Pipeline();
            Table<String, String> customers = pipeline.table(customers());
            echo(events(pipeline).byKey().joinAsOf("joined", customers, (text, _) -> text), customers);
            return pipeline.job();
        }
    }

    @Test
    void afterAGrowthAJoinAsOfDoesNotReadAllItsLateRecordsForEachThatArrives() {
        assertFewReadsAfter(job -> {
            job.grow();
            job.sendAll(job.keyIn(0, 0), 900);
            IntStream.range(500, 700).forEach(millis -> job.send(job.keyIn(0, 0), "" + millis));
            job.pass(2);
        });
    }

    @Test
    void norIfTheGrowthHasMovedTheKeyThatSentThem() {
        assertFewReadsAfter(job -> {
            job.cluster.workers().forEach(worker -> worker.kill());
            job.sendAll(job.keyIn(0, 0), 900);
            IntStream.range(500, 700).forEach(millis -> job.send(job.keyIn(1, 0), "" + millis));
            job.grow();
            job.cluster.workers().forEach(job.cluster::boot);
        });
    }

    private static void assertFewReadsAfter(Consumer<Erasing> growAndSendLateRecords) {
        AtomicInteger reads = new AtomicInteger();
        Codec<String> counted = new Codec<>() {
            @Override
            public byte[] encode(String text) {
                return Codecs.STRING.encode(text);
            }

            @Override
            public String decode(byte[] bytes, int offset, int length) {
                reads.incrementAndGet();
                return Codecs.STRING.decode(bytes, offset, length);
            }
        };
        Pipeline pipeline = new Pipeline();
        events(pipeline)
                .keyBy(_ -> "all", Codecs.STRING, counted)
                .joinAsOf("joined", pipeline.table(customers()), (text, _) -> Long.parseLong(text))
                .to(StagedCounts.COUNTS);
        Erasing job = new Erasing(pipeline.job()) {};
        job.startOneWorker();
        growAndSendLateRecords.accept(job);
        IntStream.range(100, 300).forEach(millis -> job.send(job.keyIn(1, 0), "" + millis));
        job.closeAll();

        assertThat(job.counts()).hasSize(401);
        assertThat(reads).hasValueLessThan(401 * 20);
    }

    @Nested
    class AtAJoinAsOf extends Erasing {
        AtAJoinAsOf() {
            super(joining());
        }

        @ParameterizedTest
        @ValueSource(booleans = {false, true})
        void aLateRecordWhoseTurnHasComeDoesNotOvertakeItsKeysEarlierOne(boolean isTableAhead) {
            sendLateRecordsByTheOldNumberAndThenTheNew(isTableAhead);

            assertThat(counts()).containsSubsequence(100L, 150L).hasSize(4);
        }

        private static Job joining() {
            Pipeline pipeline = new Pipeline();
            events(pipeline)
                    .byKey(Codecs.STRING)
                    .joinAsOf("joined", pipeline.table(customers()), (millis, _) -> Long.parseLong(millis))
                    .to(StagedCounts.COUNTS);
            return pipeline.job();
        }
    }

    private static void echo(Flow<String, String> events, Table<String, String> customers) {
        events.byKey(Codecs.STRING)
                .erasedBy(customers)
                .<Long>process("echo", (_, millis, _, out) -> out.accept(Long.parseLong(millis)))
                .to(StagedCounts.COUNTS);
    }

    private static Flow<String, String> events(Pipeline pipeline) {
        EventTime<String> time = EventTime.<String>of(Long::parseLong, Duration.ZERO)
                .allowingLateness(Duration.ofDays(1))
                .lateTo("late");
        return pipeline.from(
                Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING).eventTime(time));
    }

    private static Stage.Builder<String, String> customers() {
        return Job.reading(CUSTOMERS, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"));
    }

    private abstract static class Erasing extends StagedCounts {
        Erasing(Stage.Builder<String, String> customers) {
            super(erasingBy(customers));
        }

        Erasing(Job job) {
            super(job);
        }

        private static Job erasingBy(Stage.Builder<String, String> customers) {
            Pipeline pipeline = new Pipeline();
            echo(events(pipeline), pipeline.table(customers));
            return pipeline.job();
        }

        /** With no controller the growth has no cut, so the new partition begins below the watermark that the late record met. */
        void sendALateRecordAndMoveItsKeyInAnOutage(long... laterTimes) {
            sendALateRecordAndMoveItsKeyWithout(cluster::machines, laterTimes);
        }

        void sendALateRecordAndMoveItsKeyWithout(Supplier<List<Machine>> stopped, long... laterTimes) {
            startOneWorker();
            String moved = keyIn(1, 0);
            stopped.get().forEach(Machine::kill);
            sendAll(keyIn(0, 0), 500);
            sendAll(moved, 100);
            grow();
            sendAll(moved, laterTimes);
            stopped.get().forEach(cluster::boot);
            closeAll();
        }

        /** The first meets the watermark 499 and the second 199, which the operator's stage has reached if the table is ahead. */
        void sendLateRecordsByTheOldNumberAndThenTheNew(boolean isTableAhead) {
            startOneWorker();
            grow();
            String moved = keyIn(1, 0);
            sendAll(keyIn(0, 0), 500);
            sendAll(keyIn(1, 1), 200);
            delete("nobody", isTableAhead ? 8_000 : 50);
            Entry first = new Entry(Codecs.STRING.encode(moved), Codecs.STRING.encode("100"), List.of());
            cluster.kafka()
                    .partitions(INPUT)
                    .getFirst()
                    .produce(List.of(first), world.timeline().wallMillis(), 0);
            pass(5);
            sendAll(moved, 150);
            closeAll();
            assertThat(problems()).isEmpty();
        }

        void startOnACompactedTable() {
            delete("ann", 50);
            delete("ann", 200);
            pass(1);
            only(CUSTOMERS).electCleanedReplica(0);
            startOneWorker();
            sendAll("ann", 500, 100);
            closeAll();
        }

        void grow() {
            cluster.kafka().grow(INPUT, 2);
            pass(30);
        }

        String keyIn(int partition, int skipped) {
            return IntStream.range(0, 99)
                    .mapToObj(number -> "k" + number)
                    .filter(key -> scenario.partitionOf(key, 2) == partition)
                    .toList()
                    .get(skipped);
        }

        void sendAll(String key, long... times) {
            for (long millis : times) {
                send(key, "" + millis);
                pass(1);
            }
        }

        void delete(String key, long millis) {
            only(CUSTOMERS).produce(List.of(new Entry(Codecs.STRING.encode(key), null, List.of())), millis, 0);
        }

        void closeAll() {
            sendAll(keyIn(0, 2), 9_000);
            sendAll(keyIn(1, 2), 9_000);
            delete("nobody", 9_000);
            pass(40);
        }
    }
}
