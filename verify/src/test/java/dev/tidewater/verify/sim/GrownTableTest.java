package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.client.Client;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new job loads a table with a past. A row is a number, and each use gives its key's row, or 0 if there is none. */
class GrownTableTest {
    private static final String ROWS = "rows";
    private static final int KEYS = 120;
    private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    @Nested
    class APlainJoin extends Past {
        APlainJoin() {
            super(joining(pipeline -> pipeline.table(topic(ROWS))));
        }

        @Test
        void takesEachKeysRowFromItsPresentPartitionIfItHasOneThere() {
            writeTwoEras();
            startOneWorker();

            assertRowsAreRight();
            assertThat(rejects()).isEmpty();
        }

        @Test
        void letsThePresentPartitionWinOverALaterRecordInAnOldOne() {
            grow(6);
            write(key -> key % 2 == 0 && hasMoved(key), 2L);
            Map<Integer, Long> present = new HashMap<>(rows);
            count = 4;
            write(_ -> true, 1L);
            rows.putAll(present);
            startOneWorker();

            assertRowsAreRight();
        }

        @Test
        void loadsATopicThatBeganWithOnePartition() {
            grow(1);
            write(_ -> true, 1L);
            grow(5);
            startOneWorker();

            assertRowsAreRight();
        }

        @Test
        void findsTheNewestRowOfKeysThatHaveMovedTwiceOrComeBack() {
            writeTwoEras();
            grow(8);
            write(key -> key % 7 == 0, 3L);
            startOneWorker();

            assertRowsAreRight();
        }

        @Test
        void loadsACompactedTopicWhoseRowsAreYoungerThanTombstonesAreKept() {
            cluster.kafka().setTombstoneRetentionMillis(30 * DAY_MILLIS);
            writeTwoEras();
            cluster.kafka().partitions(ROWS).forEach(SimPartition::compactByKey);
            startOneWorker();

            assertRowsAreRight();
        }

        @Test
        void refusesWhereATombstoneMayHaveExpiredUntilTheRowsAreSentAgain() {
            startAndBeRefused();

            new TreeMap<>(rows).forEach((key, row) -> write(key::equals, row == 0 ? null : row));
            restart(cluster.controllers());
            rescaleToOne();

            assertRowsAreRight();
        }

        @Test
        void loadsThoseRowsAsTheyAreIfTheOperatorSaysSo() {
            startAndBeRefused();

            cluster.acceptOldRows(ROWS);
            restart(cluster.controllers());
            rescaleToOne();

            rows.replaceAll((key, row) -> row == 0 && hasMoved(key) ? 1 : row);
            assertRowsAreRight();
        }

        private void startAndBeRefused() {
            writeTwoEras();
            cluster.kafka().partitions(ROWS).forEach(this::electCleanedReplica);
            List<String> refusals = new ArrayList<>();
            cluster.overhearControllers((_, message) -> refusals.add(message.toString()));
            startOneWorker();

            assertThat(operator.status()).isEmpty();
            assertThat(refusals)
                    .anyMatch(text -> text.contains(Client.REFUSES) && text.contains("--accept-old-rows rows"));
            assertThat(cluster.store().runs()).isEmpty();
        }

        @Test
        void doesNotTakeAnotherPartitionerForGrowth() {
            grow(6);
            for (int key = 0; key < KEYS; key++) {
                byte[] bytes = Codecs.STRING.encode("k" + key);
                cluster.kafka()
                        .partitions(ROWS)
                        .get(Keys.partition(Partitioner.CRC32, bytes, 0, bytes.length, 6))
                        .produce(List.of(new Entry(bytes, Codecs.STRING.encode("1"), List.of())), millis, 0);
            }
            cluster.controllers().forEach(cluster::boot);
            pass(30);

            assertThat(preloadFiles()).isEmpty();
        }

        @Test
        void deletesItsPreloadFilesOnceNoRangeCanNeedThem() {
            writeTwoEras();
            cluster.controllers().forEach(cluster::boot);
            pass(120);
            assertThat(preloadFiles()).hasSize(6);

            startOneWorker();
            pass(600);

            assertThat(preloadFiles()).isEmpty();
            restart(cluster.machines());
            pass(30);
            assertRowsAreRight();
        }

        @Test
        void followsAFurtherGrowthOnceItsOlderRowsAreLoaded() {
            writeTwoEras();
            startOneWorker();
            grow(7);
            write(key -> key % 5 == 0, 3L);
            write(key -> key % 5 == 1, null);
            pass(240);

            assertRowsAreRight();
        }

        @Test
        void cannotFollowAGrowthBeforeThen() {
            writeTwoEras();
            cluster.controllers().forEach(cluster::boot);
            pass(20);
            cluster.store().lose(preloadFiles().subList(0, 1));
            grow(7);
            startOneWorker();

            assertThat(problems()).anyMatch(problem -> problem.contains("It finishes those first"));
            assertThat(order(new Remedy.FollowInput(ROWS, List.of())).text()).contains("cannot follow");
        }

        @Test
        void reportsAPreloadFileThatTheStoreHasLostAndGoesOnOnceItIsBack() {
            writeTwoEras();
            cluster.controllers().forEach(cluster::boot);
            pass(20);
            Runnable restore = cluster.store().lose(preloadFiles().subList(0, 1));
            startOneWorker();
            pass(60);
            assertThat(problems()).anyMatch(problem -> problem.contains("cannot read the older rows"));

            restore.run();
            pass(60);

            assertRowsAreRight();
        }

        @Test
        void loadsAGrownTopicAsTheFreshInputOfASavepoint() {
            startOneWorker();
            operator.client().save("", _ -> {});
            pass(30);
            List<Result<Response.Saves>> saves = new ArrayList<>();
            operator.client().saves(new Request.DescribeSaves(), saves::add);
            pass(1);
            SavepointId saved = ((Result.Ok<Response.Saves>) saves.getFirst())
                    .value()
                    .latest()
                    .getFirst()
                    .id();
            cluster.machines().forEach(Machine::losePower);
            pass(60);
            cluster.kafka().empty(Cluster.TOPICS.control());
            cluster.kafka().empty(Cluster.TOPICS.journal());
            cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
            cluster.kafka().recreate(ROWS, 1);
            writeTwoEras();

            cluster.startFrom(new Origin(saved, JobSchema.of(cluster.job(), List.of()), true, Assertions::fail)
                    .allowingRepeats());
            rescaleToOne();

            assertRowsAreRight();
        }

        @ParameterizedTest
        @ValueSource(booleans = {true, false})
        void keepsNoDeletedRowIfABetterCleanedReplicaTakesOverDuringItsLoad(boolean isPlannedAtLevelZero) {
            grow(1);
            write(_ -> true, 1L);
            Entry filler =
                    new Entry(Codecs.STRING.encode("filler"), Codecs.STRING.encode("1".repeat(100_000)), List.of());
            IntStream.range(0, 200).forEach(_ -> only(ROWS).produce(List.of(filler), millis, 0));
            write(key -> key % 2 == 0, null);
            if (isPlannedAtLevelZero) {
                createAtLevelZero(() -> {});
            }
            cluster.pinFeatureLevel(1);
            beforeEachReadOfRows(offset -> {
                if (offset > 0 && only(joinsTopic()).extent().end() >= KEYS / 2 && !hasElected) {
                    electCleanedReplica(only(ROWS));
                }
            });
            startOneWorker();

            assertThat(hasElected).isTrue();
            assertRowsAreRight();
        }

        private String joinsTopic() {
            return Cluster.TOPICS.inputOf(cluster.job().stages().getLast());
        }

        private void beforeEachReadOfRows(Consumer<Long> action) {
            cluster.tap((_, ports) -> {
                return LogTap.through(ports, (_, method, arguments) -> {
                    if (method.getName().equals("readOn")
                            && ((Partition) arguments[0]).topic().equals(ROWS)) {
                        action.accept((long) arguments[1]);
                    }
                    return method.invoke(ports.log(), arguments);
                });
            });
        }
    }

    @Nested
    class AFlowAsATable extends Past {
        AFlowAsATable() {
            super(joining(pipeline -> pipeline.from(topic(ROWS))
                    .filter(GrownTableTest::isSound)
                    .byKey()
                    .asTable()));
        }

        @Test
        void namesABadOldRowByItsPlaceInKafka() {
            String place = writeOneOddRow(-1);
            startOneWorker();

            assertRowsAreRight();
            assertThat(rejects()).singleElement().asString().contains(place);
        }

        @Test
        void skipsAnOldRowByItsPlaceInKafkaAndTakesNoSavepointUntilThen() {
            String place = writeOneOddRow(-2);
            startOneWorker();
            CallSite site = operator.status().orElseThrow().ranges().stream()
                    .flatMap(range -> range.blockedOn().stream())
                    .findAny()
                    .orElseThrow();
            assertThat("partition=" + site.partition().index() + " offset=" + site.offset())
                    .isEqualTo(place);
            assertThat(problems()).noneMatch(problem -> problem.contains("offset -"));
            List<Object> answers = new ArrayList<>();
            operator.client().save("", answers::add);
            pass(5);
            assertThat(answers.toString()).contains("still loading the older rows");

            assertThat(order(new Remedy.SkipRecord(site, true, false, false)).kind())
                    .isEqualTo(RemedyAnswer.Kind.APPLIED);

            assertRowsAreRight();
            assertThat(rejects()).singleElement().asString().contains(place);
        }

        /** Returns where it lies, as a dead letter's headers say that. */
        private String writeOneOddRow(long row) {
            grow(4);
            write(_ -> true, 1L);
            int key =
                    IntStream.range(0, KEYS).filter(this::hasMoved).findFirst().orElseThrow();
            write(each -> each == key, row);
            rows.put(key, 1L);
            grow(6);
            int partition = scenario.partitionOf("k" + key, 4);
            return "partition=" + partition + " offset="
                    + (cluster.kafka().partitions(ROWS).get(partition).extent().end() - 1);
        }
    }

    @Nested
    class AJoinAsOfEventTime extends Past {
        AJoinAsOfEventTime() {
            super(joiningAsOf());
        }

        @Test
        void seesTheVersionsFromBeforeAndAfterTheGrowth() {
            long betweenEras = millis + KEYS - 1;
            writeTwoEras();
            for (int key = 0; key < KEYS; key++) {
                only(INPUT)
                        .produce(
                                List.of(new Entry(Codecs.STRING.encode("k" + key), new byte[1], List.of())),
                                betweenEras,
                                0);
            }
            startOneWorker();
            pass(60);

            assertThat(counts()).hasSize(KEYS).containsOnly(1L);
            assertRowsAreRight();
            assertThat(only("late").extent().end()).isZero();
        }
    }

    @Nested
    class AStageThatCallsAService extends Past {
        private static final Service<String, String> ECHO = Service.of("echo", request -> request);

        AStageThatCallsAService() {
            super(topic(ROWS)
                    .readingTable()
                    .writing(COUNTS)
                    .process(
                            (key, row, context) -> context.emit(COUNTS, context.call(ECHO, key), Long.parseLong(row))));
        }

        @Test
        void waitsForTheAnswersOfOlderRowsTogether() {
            new SteadyServices(cluster).answerAfter(Duration.ofSeconds(2));
            grow(4);
            write(_ -> true, 1L);
            grow(6);
            startOneWorker();

            assertThat(counts()).hasSize(KEYS);
        }
    }

    abstract static class Past extends StagedCounts {
        final Map<Integer, Long> rows = new TreeMap<>();
        long millis = world.timeline().wallMillis() - 10 * DAY_MILLIS;
        boolean hasElected;

        /** The number of partitions that the table's producer knows of. */
        int count;

        Past(Job job) {
            super(job);
            Trace.silence();
            cluster.kafka().setTombstoneRetentionMillis(DAY_MILLIS);
        }

        void writeTwoEras() {
            grow(4);
            write(_ -> true, 1L);
            grow(6);
            write(key -> key % 3 == 0, 2L);
            write(key -> key % 3 == 1, null);
        }

        boolean hasMoved(int key) {
            return scenario.partitionOf("k" + key, 4) != scenario.partitionOf("k" + key, 6);
        }

        void grow(int partitions) {
            cluster.kafka().grow(ROWS, partitions);
            count = partitions;
        }

        void write(IntPredicate which, @Nullable Long row) {
            IntStream.range(0, KEYS).filter(which).forEach(key -> {
                Entry record = new Entry(
                        Codecs.STRING.encode("k" + key),
                        row == null ? null : Codecs.STRING.encode(row.toString()),
                        List.of());
                cluster.kafka()
                        .partitions(ROWS)
                        .get(scenario.partitionOf("k" + key, count))
                        .produce(List.of(record), millis++, 0);
                rows.put(key, row == null ? 0 : row);
            });
        }

        void electCleanedReplica(SimPartition partition) {
            partition.electCleanedReplica(world.timeline().wallMillis() - DAY_MILLIS);
            hasElected = true;
        }

        void assertRowsAreRight() {
            IntStream.range(0, KEYS).forEach(key -> send("k" + key, "use"));
            pass(60);
            Map<Integer, Long> joined = new TreeMap<>();
            only(COUNTS.topic())
                    .showRecords((_, record) -> joined.put(
                            Integer.parseInt(new String(record.key(), StandardCharsets.UTF_8).substring(1)),
                            Codecs.LONG.decode(record.value(), 0, record.value().length)));
            assertThat(problems()).isEmpty();
            assertThat(joined).isEqualTo(rows);
        }

        List<String> rejects() {
            List<String> rejects = new ArrayList<>();
            only(REJECTS)
                    .showRecords((_, record) -> rejects.add(record.headers().stream()
                            .map(header -> header.name() + "=" + header.text())
                            .collect(Collectors.joining(" "))));
            return rejects;
        }

        List<String> preloadFiles() {
            return cluster.store().runs().stream()
                    .filter(name -> name.contains(".t0."))
                    .toList();
        }
    }

    private static boolean isSound(String row) {
        return switch (row) {
            case "-1" -> throw new BadRecordException("it is bad");
            case "-2" -> throw new IllegalStateException("it is poison");
            default -> true;
        };
    }

    private static Job joining(Function<Pipeline, Table<String, String>> table) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(topic(StagedCounts.INPUT))
                .byKey()
                .join("look-up", table.apply(pipeline), GrownTableTest::rowOf)
                .to(StagedCounts.COUNTS);
        return pipeline.job();
    }

    private static Job joiningAsOf() {
        EventTime<String> time = EventTime.<String>ofRecords(Duration.ZERO)
                .idleAfter(Duration.ofSeconds(10))
                .lateTo("late");
        Pipeline pipeline = new Pipeline();
        pipeline.from(topic(StagedCounts.INPUT).eventTime(time))
                .byKey()
                .joinAsOf("look-up", pipeline.table(topic(ROWS).eventTime(time)), GrownTableTest::rowOf)
                .to(StagedCounts.COUNTS);
        return pipeline.job();
    }

    private static Long rowOf(String unusedUse, Optional<String> row) {
        return row.map(Long::parseLong).orElse(0L);
    }

    private static Stage.Builder<String, String> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING).deadLetters(StagedCounts.REJECTS);
    }
}
