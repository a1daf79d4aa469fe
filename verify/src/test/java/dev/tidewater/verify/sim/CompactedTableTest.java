package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.journal.JournalRecord;
import dev.tidewater.engine.port.Gaps;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** A table's topic is compacted while its worker is down. Each reading gives its meter's tariff, or 0 if there is none. */
class CompactedTableTest {
    private static final String TARIFFS = "tariffs";
    private static final Remedy PASS_THE_GAPS = new Remedy.ResetInput(TARIFFS, false, List.of(), true);

    @Test
    void onlyATableOfWhichNothingNeedsEveryVersionAcceptsCompaction() {
        assertThat(acceptsCompaction(topic(TARIFFS), CompactedTableTest::join)).isTrue();
        assertThat(acceptsCompaction(topic(TARIFFS), CompactedTableTest::joinAsOf))
                .isFalse();
        assertThat(acceptsCompaction(topic(TARIFFS), (readings, table) -> join(readings.inTimeOrder(), table)))
                .isFalse();
        assertThat(acceptsCompaction(topic(TARIFFS), (readings, table) -> {
                    join(readings, table);
                    table.changes().process("audit", (_, _, _, _) -> {});
                }))
                .isFalse();
        assertThat(acceptsCompaction(topic(TARIFFS).acceptingCompaction(), CompactedTableTest::joinAsOf))
                .isTrue();
    }

    @Nested
    class AJoinAsOfEventTime extends Tariffs {
        AJoinAsOfEventTime() {
            super(CompactedTableTest::joinAsOf);
        }

        /** Code that accepts compaction, which is the way out of a block, goes by that. */
        @Test
        void keepsTheAgeOfWhatItHasYetToRead() {
            List<Long> times = new ArrayList<>();
            for (SimPartition journal : cluster.kafka().partitions(Cluster.TOPICS.journal())) {
                journal.showRecords((_, record) -> {
                    if (JournalRecord.FORMAT
                                    .decodeIfOurs(record.value(), 0, record.value().length)
                                    .orElse(null)
                            instanceof JournalRecord.Commit commit) {
                        commit.restatement().stream()
                                .flatMap(restated -> restated.checkpoints().stream())
                                .forEach(checkpoint ->
                                        times.add(checkpoint.source().unreadSinceMillis()));
                    }
                });
            }

            assertThat(times).anyMatch(millis -> millis > world.timeline().wallMillis() - 30_000);
        }

        @Test
        void blocksWhereAVersionOfARowIsGone() {
            whileTheWorkerIsDown(0, () -> {
                setTariff("20");
                read();
                setTariff("30");
                read();
            });
            tick();

            assertThat(counts()).containsExactly(10L);
            assertThat(problems()).anyMatch(problem -> problem.contains("compaction has removed offsets"));
        }
    }

    @Nested
    class APlainJoin extends Tariffs {
        APlainJoin() {
            super(CompactedTableTest::join);
        }

        @Test
        void goesOnAfterAShortOutageHoweverLongItsTableHadBeenQuiet() {
            pass(600);
            whileTheWorkerIsDown(60, () -> {
                setTariff("20");
                setTariff("30");
            });
            read();

            assertThat(counts()).containsExactly(10L, 30L);
            assertThat(problems()).isEmpty();
        }

        /** A reader cannot tell whether the offset that is gone held a tombstone. */
        @Test
        void blocksAtAGapThatIsOlderThanTombstonesAreKeptUntilAnOperatorAcceptsIt() {
            whileTheWorkerIsDown(400, () -> {
                setTariff("20");
                setTariff("30");
            });
            restart(cluster.machines());
            pass(30);
            assertThat(problems()).anyMatch(problem -> problem.contains("may have missed a deletion"));
            read();
            pass(10);
            assertThat(counts()).as("results while the table is blocked").containsExactly(10L);

            cluster.kafka().setTombstoneRetentionMillis(86_400_000);
            pass(30);
            assertThat(counts()).as("results once the setting is raised").containsExactly(10L);
            assertThat(problems())
                    .anyMatch(problem -> problem.contains("'tidewater reset-input --stage tariffs --to past-gaps'"));

            order(PASS_THE_GAPS);

            assertThat(counts()).containsExactly(10L, 30L);
            assertThat(problems()).isEmpty();
        }

        @Test
        void blocksAtEachOldGapEvenIfTheSettingWasRaisedWhileNoNodeRan() {
            assertThat(order(PASS_THE_GAPS).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
            for (long keptSeconds : List.of(300L, 400L)) {
                cluster.machines().forEach(Machine::kill);
                setTariff("20");
                setTariff("30");
                only(TARIFFS).compactByKey();
                pass(keptSeconds);
                cluster.kafka().setTombstoneRetentionMillis(1000 * (keptSeconds + 100));
                cluster.machines().forEach(cluster::boot);
                pass(40);

                assertThat(problems()).anyMatch(problem -> problem.contains("may have missed a deletion"));
                order(PASS_THE_GAPS);
                assertThat(problems()).isEmpty();
            }
        }

        @Test
        void goesOnAfterALongOutageIfTheSettingWasRaisedInTime() {
            whileTheWorkerIsDown(400, () -> {
                setTariff("20");
                cluster.kafka().setTombstoneRetentionMillis(86_400_000);
                setTariff("30");
            });
            read();

            assertThat(problems()).isEmpty();
            assertThat(counts()).containsExactly(10L, 30L);
        }
    }

    @Nested
    class ANewPlainJoin extends Backlog {
        ANewPlainJoin() {
            super(CompactedTableTest::join);
        }

        @Test
        void startsOnATopicThatHasLongBeenCompacted() {
            compact();
            pass(400);
            startOneWorker();
            restart(cluster.workers());
            read();
            pass(30);

            assertThat(counts()).containsExactly(30L);
            assertThat(problems()).isEmpty();
        }

        @Test
        void blocksIfItsFirstLoadIsInterruptedForLongerThanTombstonesAreKept() {
            interruptTheLoad();

            assertThat(problems()).anyMatch(problem -> problem.contains("may have missed a deletion"));
        }
    }

    @Nested
    class ANewJoinAsOfEventTime extends Backlog {
        ANewJoinAsOfEventTime() {
            super(CompactedTableTest::joinAsOf);
        }

        @Test
        void blocksWhereAVersionIsGoneFromItsBacklog() {
            interruptTheLoad();

            assertThat(problems()).anyMatch(problem -> problem.contains("compaction has removed offsets"));
        }
    }

    @Nested
    class ANewJoinAsOfEventTimeWithAFlowAsItsTable extends Backlog {
        ANewJoinAsOfEventTimeWithAFlowAsItsTable() {
            super(joiningAFlow());
        }

        @Test
        void blocksWhereAVersionIsGoneFromItsBacklog() {
            interruptTheLoad();

            assertThat(problems()).anyMatch(problem -> problem.contains("compaction has removed offsets"));
        }
    }

    private static Job joiningAFlow() {
        Pipeline pipeline = new Pipeline();
        joinAsOf(
                pipeline.from(topic(StagedCounts.INPUT)).byKey(),
                pipeline.from(topic(TARIFFS)).byKey().asTable());
        return pipeline.job();
    }

    /** The table's topic has three versions of a row before the job is created. */
    abstract static class Backlog extends Tariffs {
        private boolean readsOnlyTheFirst;

        Backlog(BiConsumer<KeyedFlow<String, String>, Table<String, String>> use) {
            super(use);
        }

        Backlog(Job job) {
            super(job);
        }

        @BeforeEach
        @Override
        void begin() {
            cluster.kafka().setTombstoneRetentionMillis(300_000);
            cluster.tap((_, ports) -> readingOnlyTheFirst(ports, TARIFFS, () -> readsOnlyTheFirst));
            List.of("10", "20", "30").forEach(this::setTariff);
        }

        void compact() {
            cluster.kafka().partitions(TARIFFS).forEach(SimPartition::compactByKey);
        }

        void interruptTheLoad() {
            readsOnlyTheFirst = true;
            startOneWorker();
            whileTheWorkerIsDown(400, () -> readsOnlyTheFirst = false);
        }
    }

    @SuppressWarnings("unchecked")
    static Ports readingOnlyTheFirst(Ports ports, String topic, BooleanSupplier isCut) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().equals("readOn")
                    && ((Partition) arguments[0]).topic().equals(topic)
                    && isCut.getAsBoolean()) {
                long offset = (long) arguments[1];
                Consumer<Result<Records>> then = (Consumer<Result<Records>>) arguments[4];
                Records.Flaw rest = new Records.Flaw(Records.Flaw.Kind.REMOVED, 1, 2);
                arguments[4] = (Consumer<Result<Records>>) read -> then.accept(Gaps.stopAtObjection(
                        offset,
                        read.map(records -> records.endOffset() > 1 ? records.withFlaws(List.of(rest)) : records),
                        _ -> Optional.of(Result.failed(Result.Fault.UNAVAILABLE, "timed out"))));
            }
            return method.invoke(ports.log(), arguments);
        });
    }

    abstract static class Tariffs extends StagedCounts {
        Tariffs(BiConsumer<KeyedFlow<String, String>, Table<String, String>> use) {
            this(job(topic(TARIFFS), use));
        }

        Tariffs(Job job) {
            super(job);
        }

        @BeforeEach
        void begin() {
            cluster.kafka().setTombstoneRetentionMillis(300_000);
            startOneWorker();
            setTariff("10");
            read();
            tick();
            assertThat(counts()).containsExactly(10L);
        }

        void whileTheWorkerIsDown(int seconds, Runnable changes) {
            cluster.workers().forEach(Machine::kill);
            changes.run();
            cluster.kafka().partitions(TARIFFS).forEach(SimPartition::compactByKey);
            pass(seconds);
            cluster.workers().forEach(cluster::boot);
            pass(30);
        }

        void setTariff(String cents) {
            produce(TARIFFS, "meter", cents);
        }

        void read() {
            produce(INPUT, "meter", "reading");
        }

        /** Lets the quiet partitions go idle. */
        void tick() {
            pass(30);
        }

        private void produce(String topic, String key, String value) {
            var partitions = cluster.kafka().partitions(topic);
            Entry record = new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
            partitions
                    .get(scenario.partitionOf(key, partitions.size()))
                    .produce(List.of(record), world.timeline().wallMillis(), 0);
            pass(2);
        }
    }

    private static void join(KeyedFlow<String, String> readings, Table<String, String> tariffs) {
        readings.join("price", tariffs, (_, tariff) -> price(tariff)).to(StagedCounts.COUNTS);
    }

    static void joinAsOf(KeyedFlow<String, String> readings, Table<String, String> tariffs) {
        readings.joinAsOf("price", tariffs, (_, tariff) -> price(tariff)).to(StagedCounts.COUNTS);
    }

    private static Long price(Optional<String> tariff) {
        return tariff.map(Long::parseLong).orElse(0L);
    }

    private static boolean acceptsCompaction(
            Stage.Builder<String, String> source, BiConsumer<KeyedFlow<String, String>, Table<String, String>> use) {
        return job(source, use).stages().stream()
                .anyMatch(stage -> stage.input().equals(TARIFFS) && stage.acceptsCompaction());
    }

    private static Job job(
            Stage.Builder<String, String> source, BiConsumer<KeyedFlow<String, String>, Table<String, String>> use) {
        Pipeline pipeline = new Pipeline();
        use.accept(pipeline.from(topic(StagedCounts.INPUT)).byKey(), pipeline.table(source));
        return pipeline.job();
    }

    static Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1))
                        .idleAfter(Duration.ofSeconds(10))
                        .lateTo("late"));
    }
}
