package dev.tidewater.verify.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.spi.KeyLayout;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.checkpoint.SentOffsets;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read names an offset of the topic that its senders write, even in a re-keyed stage. The job counts, and half the keys are sent in capitals. */
class SentOffsetsTest {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final int PARTITIONS = 3;
    private static final List<String> KEYS = StagedResults.keys(12).stream()
            .map(key -> key.hashCode() % 2 == 0 ? key : key.toUpperCase(Locale.ROOT))
            .toList();

    private record Seen(String key, long count, int partition, long offset) {}

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void everyAnswerIsExactlyAsOfItsOffsetThroughMovesAndAFailover(int level) {
        Counts job = new Counts(level, stage -> stage);

        job.sendAndRead(100);
        job.rescale(5);
        job.sendAndRead(400);
        job.worker(job.busyWorkers().getFirst()).kill();
        job.sendAndRead(1_000);
        job.rescale(1);
        job.sendAndRead(400);
        job.pass(10);

        job.assertExact(1_000);
        job.assertEveryKeyHasPassedItsLastRecord();
    }

    @Test
    void aNewOwnerKnowsItWithoutAnotherRecord() {
        Counts job = new Counts(4, stage -> stage);
        job.sendAndRead(100);

        job.rescale(5);
        job.pass(30);
        job.assertEveryKeyHasPassedItsLastRecord();
        job.sendAndRead(100);
        job.pass(1);
        job.whileTheWorkersAreAway(() -> {});

        job.assertEveryKeyHasPassedItsLastRecord();
    }

    @Test
    void whatWasSeenBelowLevelFourIsStoredAfterTheRaise() {
        Counts job = new Counts(3, stage -> stage);
        job.sendAndRead(100);
        job.cluster.unpinFeatureLevel();
        assertThat(job.order(new Remedy.RaiseFeatureLevel(Optional.of(4))).kind())
                .isEqualTo(RemedyAnswer.Kind.APPLIED);
        KEYS.stream().filter(key -> key.startsWith("key")).forEach(job::sendOne);
        job.pass(1);

        job.whileTheWorkersAreAway(() -> {});

        job.assertEveryKeyHasPassedItsLastRecord();
    }

    /** Each partition is cut, and one key stops twice, so that its range is behind when it is joined, and then comes only part of the way. */
    @Test
    void belowLevelFourKeysThatAreAheadAfterAMergeNameNoOffsetOfTheOthers() {
        Set<String> stops = new HashSet<>(Set.of("first stop", "second stop"));
        Counts job = new Counts(Spellings.ANY_CASE, 3, stage -> stage, stops);
        job.cluster.ensureWorkers(12);
        job.pass(15);
        job.sendAndRead(100);
        job.rescale(12);
        job.pass(30);
        for (String stop : List.of("first stop", "second stop")) {
            KEYS.stream().limit(PARTITIONS).forEach(key -> job.send(key, stop));
            job.sendAndRead(100);
        }
        job.rescale(1);
        job.pass(30);

        stops.remove("first stop");
        job.pass(120);

        assertThat(job.readAll())
                .filteredOn(seen -> seen.offset() != SentOffsets.UNKNOWN)
                .allSatisfy(job::assertExact);
        stops.clear();
        job.pass(120);
        job.sendAndRead(100);
        job.pass(1);
        job.assertEveryKeyHasPassedItsLastRecord();
    }

    @Test
    void aRecordThatWaitsForItsTurnHasNotBeenPassed() {
        BroadcastTable<String, String> rows = new BroadcastTable<>(StagedResults.ROWS, Codecs.STRING, Codecs.STRING);
        Counts job = new Counts(4, stage -> stage.readingBroadcast(rows));

        for (int change = 0; change < 30; change++) {
            job.write(StagedResults.ROWS, "row", "" + change);
            job.sendAndRead(20);
        }
        job.pass(10);

        job.assertExact(200);
        job.assertEveryKeyHasPassedItsLastRecord();
    }

    @Test
    void aResetOfTheInputEndsWhatWasKnown() {
        Counts job = new Counts(4, stage -> stage);
        job.sendAndRead(100);
        job.pass(1);

        job.cluster.kafka().empty(StagedCounts.INPUT);
        job.cluster.kafka().grow(StagedCounts.INPUT, PARTITIONS);
        job.pass(30);
        RemedyAnswer answer = job.order(new Remedy.ResetInput(KeyLayout.frontOf(StagedCounts.INPUT), true, List.of()));

        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(job.readAll()).extracting(Seen::offset).containsOnly(SentOffsets.UNKNOWN);
    }

    @Test
    void alsoIfTheStageIsThenFarBehindItsFront() {
        Counts job = new Counts(4, stage -> stage);
        job.sendAndRead(100);
        job.pass(1);
        Runnable release = job.cluster.kafka().takeOffline(job.internalTopic());
        KEYS.forEach(job::sendOne);
        job.pass(3);

        job.cluster.kafka().recreate(StagedCounts.INPUT, PARTITIONS);
        job.pass(30);
        RemedyAnswer answer = job.order(new Remedy.ResetInput(KeyLayout.frontOf(StagedCounts.INPUT), true, List.of()));
        assertThat(answer.kind()).as(answer.text()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        release.run();
        job.pass(30);

        assertThat(job.readAll()).extracting(Seen::offset).containsOnly(SentOffsets.UNKNOWN);
        KEYS.forEach(job::sendOne);
        job.pass(3);
        assertThat(job.readAll()).allSatisfy(seen -> assertThat(seen.offset()).isBetween(1L, (long) KEYS.size()));
    }

    @ParameterizedTest
    @CsvSource({"true, 6", "true, 4", "false, 6", "false, 4"})
    void anAnswerNamesTheKeysNewPartitionOnceTheTopicHasGrown(boolean isRekeyed, int partitions) {
        Counts job = new Counts(isRekeyed ? Spellings.ANY_CASE : Codecs.STRING, 4, stage -> stage, Set.of());
        job.sendAndRead(100);
        job.pass(1);
        job.assertExact(50);

        job.growTo(partitions);
        job.sendAndRead(200);
        job.rescale(5);
        job.sendAndRead(400);
        job.pass(10);

        job.assertExact(400);
        job.assertEveryKeyHasPassedItsLastRecord();
    }

    private static final class Counts extends StagedResults {
        private final Map<String, List<Long>> offsets = new HashMap<>();
        private final List<Seen> seen = new ArrayList<>();
        private final Map<String, Integer> countsAtGrowth = new HashMap<>();
        private final boolean isRekeyed;
        private int partitions = PARTITIONS;
        private int sent;

        Counts(int level, UnaryOperator<Stage.Builder<String, String>> change) {
            this(Spellings.ANY_CASE, level, change, Set.of());
        }

        /** @param stops the values at which it blocks */
        Counts(Codec<String> keys, int level, UnaryOperator<Stage.Builder<String, String>> change, Set<String> stops) {
            super(change.apply(Job.reading(INPUT, keys, TEXT))
                    .keeping(COUNT)
                    .answering((_, state) -> TEXT.encode("" + state.state(COUNT).orElse(0L)))
                    .process((_, value, context) -> {
                        if (stops.contains(value)) {
                            throw new IllegalStateException(value);
                        }
                        context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1);
                    }));
            isRekeyed = keys.hasSeveralSpellings();
            cluster.kafka().grow(INPUT, PARTITIONS);
            cluster.pinFeatureLevel(level);
            startOneWorker();
            cluster.ensureWorkers(6);
            pass(15);
        }

        String internalTopic() {
            return operator.status().orElseThrow().stages().getLast().topic();
        }

        /** From here on it checks only what is sent and read afterwards. */
        void growTo(int count) {
            order(new Remedy.FollowInput(isRekeyed ? KeyLayout.frontOf(INPUT) : INPUT, List.of(count)));
            cluster.kafka().grow(INPUT, count);
            pass(30);
            KEYS.stream()
                    .filter(key -> scenario.partitionOf(key, count) != scenario.partitionOf(key, PARTITIONS))
                    .forEach(key -> countsAtGrowth.put(key, offsets.remove(key).size()));
            partitions = count;
            seen.clear();
        }

        void rescale(int workers) {
            operator.client().command(new Command.Rescale(workers), _ -> {});
        }

        void sendOne(String key) {
            send(key, "");
        }

        @Override
        void send(String key, String value) {
            offsets.computeIfAbsent(key, _ -> new ArrayList<>()).add(write(INPUT, key, value));
        }

        void sendAndRead(int records) {
            for (int end = sent + records; sent < end; sent++) {
                String key = KEYS.get(sent % KEYS.size());
                sendOne(key);
                passMillis(sent % 37);
                read(key, sent % 5 == 0, seen);
                if (sent % 7 == 0) {
                    scan();
                }
            }
        }

        List<Seen> readAll() {
            List<Seen> answers = new ArrayList<>();
            KEYS.forEach(key -> read(key, false, answers));
            pass(5);
            assertThat(answers).hasSameSizeAs(KEYS);
            return answers;
        }

        void assertExact(int leastAnswers) {
            assertThat(seen.stream().filter(answer -> answer.offset() != SentOffsets.UNKNOWN))
                    .hasSizeGreaterThan(leastAnswers)
                    .allSatisfy(this::assertExact);
        }

        void assertEveryKeyHasPassedItsLastRecord() {
            assertThat(problems()).isEmpty();
            assertThat(readAll()).allSatisfy(answer -> {
                assertExact(answer);
                assertThat(answer.offset())
                        .isGreaterThan(offsets.get(answer.key()).getLast());
            });
        }

        private void assertExact(Seen answer) {
            assertThat(answer.partition()).isEqualTo(scenario.partitionOf(answer.key(), partitions));
            assertThat(offsets.getOrDefault(answer.key(), List.of()).stream()
                            .filter(offset -> offset < answer.offset()))
                    .as("%s", answer)
                    .hasSize((int) answer.count() - countsAtGrowth.getOrDefault(answer.key(), 0));
        }

        private void read(String key, boolean allowStale, List<Seen> answers) {
            byte[] stored = TEXT.encode(isRekeyed ? key.toLowerCase(Locale.ROOT) : key);
            Request.Read read = new Request.Read(INPUT, stored, Optional.empty(), allowStale).speltAs(TEXT.encode(key));
            operator.client().read(read, result -> {
                if (result instanceof Result.Ok<ReadAnswer>(ReadAnswer answer)) {
                    long count = Long.parseLong(new String(answer.view().orElse(TEXT.encode("0")), UTF_8));
                    answers.add(new Seen(key, count, answer.partition().orElseThrow(), answer.offset()));
                }
            });
        }

        /** A scan goes by the job's own spelling. */
        private void scan() {
            byte[] from = CellNames.startOf(COUNT.name());
            Selection all = new Selection(from, CellNames.endOfState(from), 100, JobSchema.formatsOf(COUNT));
            operator.client().scan(new Scan(INPUT, all, new byte[0]), Scan.Cursor.START, result -> {
                if (result instanceof Result.Ok<Scan.Page>(Scan.Page page)) {
                    page.rows().forEach(this::note);
                }
            });
        }

        private void note(Scan.Row row) {
            String key = new String(row.key(), UTF_8);
            CellReader cell = new CellReader().reset(row.answer().view().orElseThrow());
            if (KEYS.contains(key) && cell.next()) {
                long count = Codecs.LONG.decode(cell.array(), cell.valueStart(), cell.valueLength());
                seen.add(new Seen(
                        key,
                        count,
                        row.answer().partition().orElseThrow(),
                        row.answer().offset()));
            }
        }
    }
}
