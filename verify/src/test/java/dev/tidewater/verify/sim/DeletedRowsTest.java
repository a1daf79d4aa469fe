package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new job's topic holds rows together with the tombstones that delete them. */
class DeletedRowsTest {
    @Nested
    class AFunctionThatTakesTombstones extends HeldLoad {
        AFunctionThatTakesTombstones() {
            super(Job.reading(ROWS, Codecs.STRING, Codecs.STRING)
                    .takingTombstones()
                    .acceptingCompaction()
                    .writing(COUNTS)
                    .process((key, row, context) -> context.emit(COUNTS, key, row == null ? 0 : Long.parseLong(row))));
        }

        @Test
        void isGivenEveryRecord() {
            writeOldRows();
            startOneWorker();

            assertHealthyWith(1L, 2L, 3L, 0L, 4L);
        }

        @Test
        void isGivenThoseFromBeforeItsTopicGrew() {
            String key = keyIn(1, 2);
            setRow(key, 1);
            cluster.kafka().grow(ROWS, 2);
            setRow(key, null);
            startOneWorker();

            assertHealthyWith(1L, 0L);
        }

        @Test
        void blocksIfATombstoneExpiresBetweenTheSortOfAGrownTopicAndItsLoad() {
            String key = keyIn(1, 2);
            setRow(key, 1);
            cluster.kafka().grow(ROWS, 2);
            setRow(key, null);
            cluster.controllers().forEach(cluster::boot);
            pass(30);
            cluster.kafka().partitions(ROWS).get(1).clean(Long.MAX_VALUE);
            startOneWorker();

            assertBlockedAtAGap();
        }

        @Test
        void blocksEvenAfterAFailoverIfAnotherReplicaHasLostTheTombstoneOfARowThatItTook() {
            writeOldRows();
            startAndTakeOneRow();
            only(ROWS).electCleanedReplica(nowMillis() - DAY_MILLIS);
            failOverAndReadOn();

            assertBlockedAtAGap();
            order(PASS_THE_GAPS);
            assertHealthyWith(1L, 3L, 4L);
        }

        @Test
        void goesOnIfTheGapsOfAnotherReplicaAreElsewhere() {
            writeOldRows();
            startAndTakeOneRow();
            only(ROWS).electCleanedReplica(0);
            failOverAndReadOn();

            assertHealthyWith(1L, 3L, 0L, 4L);
        }

        @Test
        void blocksAfterARestoreOntoMorePartitionsIfTheTombstoneOfARowThatItTookIsLost() {
            String key = keyIn(0, 2);
            long millis = nowMillis() - 10 * DAY_MILLIS;
            write(ROWS, key, 1, millis);
            write(ROWS, key, null, millis);
            write(ROWS, otherKeyBeside(key), 4, millis);
            startAndTakeOneRow();
            SavepointId saved = saveAndLoseTheJob();
            only(ROWS).electCleanedReplica(nowMillis() - DAY_MILLIS);
            cluster.kafka().grow(ROWS, 2);

            readOn();
            restore(saved, false);

            assertBlockedAtAGap();
            order(PASS_THE_GAPS);
            assertHealthyWith(1L, 4L);
        }

        @ParameterizedTest
        @ValueSource(ints = {2, 4})
        void aSortedLoadThatIsBlockedStaysSoAfterARestore(int partitions) {
            blocksIfATombstoneExpiresBetweenTheSortOfAGrownTopicAndItsLoad();
            SavepointId saved = saveAndLoseTheJob();
            cluster.kafka().grow(ROWS, partitions);

            restore(saved, false);

            assertBlockedAtAGap();
        }

        private String otherKeyBeside(String key) {
            return IntStream.range(0, 100)
                    .mapToObj(number -> key + number)
                    .filter(other -> scenario.partitionOf(other, 2) == scenario.partitionOf(key, 2))
                    .findFirst()
                    .orElseThrow();
        }

        private void startAndTakeOneRow() {
            holdTheLoadAfterOneRow();
            startOneWorker();
            assertThat(counts()).containsExactly(1L);
        }

        private void writeOldRows() {
            long millis = nowMillis() - 10 * DAY_MILLIS;
            write(ROWS, "ann", 1, millis);
            write(ROWS, "bob", 2, millis);
            write(ROWS, "bob", 3, millis);
            write(ROWS, "ann", null, millis);
            write(ROWS, "cyd", 4, millis);
        }
    }

    @Nested
    class AJoinAsOfEventTime extends StagedRows {
        AJoinAsOfEventTime() {
            super(joiningAsOf());
        }

        @Test
        void thatAcceptsCompactionGivesAnEventARowThatWasDeletedLater() {
            write(ROWS, "ann", 1, nowMillis() - 4_000);
            write(INPUT, "ann", 0, nowMillis() - 3_000);
            write(ROWS, "ann", null, nowMillis() - 2_000);
            write(INPUT, "ann", 0, nowMillis() - 1_000);
            startOneWorker();
            pass(30);

            assertHealthyWith(1L, 0L);
        }
    }

    @Nested
    class APlainJoin extends StagedRows {
        APlainJoin() {
            super(JoinWaitsTest.joining());
        }

        @Test
        void givesAnEventARowThatChangesWhileAGrownTableIsSorted() {
            String key = keyIn(1, 2);
            setRow(key, 1);
            cluster.kafka().grow(ROWS, 2);
            AtomicBoolean isSent = new AtomicBoolean();
            cluster.tap((_, ports) -> LogTap.around(ports, (method, arguments) -> {
                if (method.startsWith("read")
                        && ((Partition) arguments[0]).topic().equals(ROWS)
                        && !isSent.getAndSet(true)) {
                    write(INPUT, key, 0, nowMillis() + 10);
                    write(ROWS, key, 2, nowMillis() + 1_000);
                }
                return true;
            }));
            startOneWorker();

            assertHealthyWith(1L);
        }

        @Test
        void givesAnEventARowThatIsDeletedBeforeTheFirstReadHoweverLateThatComes() {
            cluster.kafka().setTombstoneRetentionMillis(60_000);
            setRow("bob", 2);
            cluster.controllers().forEach(cluster::boot);
            pass(15);
            setRow("cyd", 8);
            setRow("cyd", 9);
            only(ROWS).compactByKey();
            setRow("ann", 1);
            lookUp("ann");
            lookUp("bob");
            setRow("ann", null);
            setRow("bob", null);
            lookUp("ann");
            pass(120);
            startOneWorker();

            assertThat(problems()).isEmpty();
            assertThat(counts()).containsExactlyInAnyOrder(1L, 2L, 0L);
        }
    }

    /** Lets the scan for tombstones through, and then gives the range nothing but the first record. */
    abstract static class HeldLoad extends StagedRows {
        /** The range's first read only begins the scan. */
        private static final int READS_BEFORE_THE_LOAD = 1;

        private boolean isHeld = true;
        private int reads;

        HeldLoad(Job job) {
            super(job);
        }

        void holdTheLoadAfterOneRow() {
            cluster.tap((_, ports) -> CompactedTableTest.readingOnlyTheFirst(
                    ports, ROWS, () -> isHeld && !isScanning() && ++reads > READS_BEFORE_THE_LOAD));
        }

        /** How many reads the scan takes depends on where the simulated broker cuts them. */
        private static boolean isScanning() {
            return StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getClassName().endsWith(".DeletedRows")));
        }

        void readOn() {
            isHeld = false;
        }

        void failOverAndReadOn() {
            readOn();
            restart(cluster.workers());
            pass(30);
        }
    }

    private static Job joiningAsOf() {
        Pipeline pipeline = new Pipeline();
        CompactedTableTest.joinAsOf(
                pipeline.from(CompactedTableTest.topic(StagedCounts.INPUT)).byKey(),
                pipeline.table(CompactedTableTest.topic(StagedRows.ROWS).acceptingCompaction()));
        return pipeline.job();
    }
}
