package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.spi.StoredExpiry;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Scan;
import dev.tidewater.engine.protocol.Selection;
import dev.tidewater.engine.storage.cell.CellNames;
import dev.tidewater.engine.storage.cell.CellReader;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a read or a call is told about offsets and time must fit the state that it sees. A value is its event time. */
class TruthfulAnswersTest {
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final MapSpec<Long, Boolean> SEEN = new MapSpec<>("seen", Codecs.LONG, Codecs.BOOLEAN);
    private static final long STEP_MILLIS = 50;
    private static final long TTL_MILLIS = 2_000;

    @Test
    void aReadThatNamesAnOffsetHasTheRecordsBeforeIt() {
        assertThat(offsetAfterTenRecords(TEXT)).isEqualTo(10);
    }

    @Test
    void alsoInARekeyedStage() {
        assertThat(offsetAfterTenRecords(Spellings.ANY_CASE)).isEqualTo(10);
    }

    @Test
    void aCallIsToldThatItsTimeIsLateThoughAnotherPartitionIsQuiet() {
        assertThat(latenessOfThreeEvents(askingLateness(TEXT))).containsExactly("false", "false", "true");
    }

    @Test
    void soItIsInARekeyedStage() {
        assertThat(latenessOfThreeEvents(askingLateness(Spellings.ANY_CASE))).containsExactly("false", "false", "true");
    }

    @Test
    void andInAPipelinesFunctionThere() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(allowingLateness(Spellings.ANY_CASE))
                .byKey()
                .<String>process(
                        "ask",
                        (_, _, context, out) -> out.accept("" + context.timers().isLate(context.timestampMillis())))
                .to(RESULTS);

        assertThat(latenessOfThreeEvents(pipeline.job())).containsExactly("false", "false", "true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItsWatermarkNeverGoesBack(boolean hasLateTopic) {
        StagedResults job = new StagedResults(Job.reading(INPUT, Spellings.ANY_CASE, TEXT)
                .eventTime(
                        hasLateTopic
                                ? byValue().allowingLateness(Duration.ofSeconds(30))
                                : EventTime.of(Long::parseLong, Duration.ZERO))
                .writing(RESULTS)
                .process((key, _, context) ->
                        context.emit(RESULTS, key, "" + context.timers().watermarkMillis()))) {};
        job.cluster.kafka().grow(INPUT, 2);
        job.startOneWorker();

        LongStream.of(20_000, 6_000, 21_000).forEach(millis -> job.write(INPUT, "key", "" + millis));
        job.pass(10);

        assertThat(job.healthyResults(3).stream().map(Long::parseLong).toList()).isSorted();
    }

    @Test
    void aReadOfAJobAtRestHasNoEntryThatHadExpiredAtItsOffset() {
        assertThat(answersWithAnExpiredEntry(1_000, TruthfulAnswersTest::read)).isZero();
    }

    @Test
    void norHasOneUnderLoad() {
        assertThat(answersWithAnExpiredEntry(5, TruthfulAnswersTest::read)).isZero();
    }

    @Test
    void norHasAScan() {
        assertThat(answersWithAnExpiredEntry(15, TruthfulAnswersTest::scan)).isZero();
    }

    private static long offsetAfterTenRecords(Codec<String> keys) {
        StagedResults job = new StagedResults(Job.reading(INPUT, keys, TEXT)
                .eventTime(byValue())
                .keeping(COUNT)
                .answering((_, state) -> TEXT.encode("" + state.state(COUNT).orElse(0L)))
                .process((_, _, context) ->
                        context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1))) {};
        job.startOneWorker();
        for (int record = 0; record < 10; record++) {
            job.write(INPUT, "key", "" + job.nowMillis());
            job.pass(1);
        }
        List<ReadAnswer> answers = new ArrayList<>();
        read(job, answers);
        job.pass(1);
        assertThat(viewOf(answers.getFirst())).isEqualTo("10");
        return answers.getFirst().offset();
    }

    private static Stage.Builder<String, String> allowingLateness(Codec<String> keys) {
        return Job.reading(INPUT, keys, TEXT).eventTime(byValue().allowingLateness(Duration.ofSeconds(30)));
    }

    private static Job askingLateness(Codec<String> keys) {
        return allowingLateness(keys)
                .keeping(COUNT)
                .writing(RESULTS)
                .process((key, _, context) ->
                        context.emit(RESULTS, key, "" + context.timers().isLate(context.timestampMillis())));
    }

    /** The third is 14 s behind its partition's watermark, which is within the allowed lateness. */
    private static List<String> latenessOfThreeEvents(Job asking) {
        StagedResults job = new StagedResults(asking) {};
        job.cluster.kafka().grow(INPUT, 2);
        job.startOneWorker();
        long startMillis = job.nowMillis() - 60_000;
        LongStream.of(0, 20_000, 6_000).forEach(millis -> job.write(INPUT, "key", "" + (startMillis + millis)));
        job.pass(10);
        return job.healthyResults(3);
    }

    /** The record at offset n has the time 50 n ms, so an answer's offset gives its watermark. The view is the time of the oldest entry. */
    private static long answersWithAnExpiredEntry(
            long pauseMillis, BiConsumer<StagedResults, List<ReadAnswer>> reader) {
        StagedResults job = new StagedResults(Job.reading(INPUT, TEXT, TEXT)
                .eventTime(byValue())
                .expiring(SEEN, Ttl.inEventTime(Duration.ofMillis(TTL_MILLIS)))
                .answering((_, state) -> TEXT.encode(
                        "" + state.state(SEEN).scan().first().orElseThrow().getKey()))
                .process((_, _, context) -> context.state(SEEN).put(context.timestampMillis(), true))) {};
        job.startOneWorker();
        List<ReadAnswer> answers = new ArrayList<>();
        for (int offset = 0; offset < 200; offset++) {
            job.write(INPUT, "key", "" + offset * STEP_MILLIS);
            job.passMillis(pauseMillis);
            if (offset >= 100) {
                reader.accept(job, answers);
            }
            job.passMillis(pauseMillis);
        }
        job.pass(5);
        assertThat(answers).hasSize(100);
        return answers.stream()
                .filter(answer -> Long.parseLong(viewOf(answer)) + TTL_MILLIS < (answer.offset() - 1) * STEP_MILLIS)
                .count();
    }

    private static EventTime<String> byValue() {
        return EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late");
    }

    private static void read(StagedResults job, List<ReadAnswer> answers) {
        job.operator
                .client()
                .read(
                        new Request.Read(INPUT, TEXT.encode("key"), Optional.empty(), false),
                        result -> answers.add(((Result.Ok<ReadAnswer>) result).value()));
    }

    /** Gives each row the view that a read would have had. */
    private static void scan(StagedResults job, List<ReadAnswer> answers) {
        byte[] from = CellNames.startOf(SEEN.name() + ".ttl");
        Selection first = new Selection(from, CellNames.endOfState(from), 1, new JobSchema.Formats("", List.of()));
        job.operator.client().scan(new Scan(INPUT, first, new byte[0]), Scan.Cursor.START, result -> {
            ReadAnswer row =
                    ((Result.Ok<Scan.Page>) result).value().rows().getFirst().answer();
            CellReader cell = new CellReader().reset(row.view().orElseThrow());
            assertThat(cell.next()).isTrue();
            long endMillis = StoredExpiry.unstamp(cell.array(), cell.valueStart(), cell.valueLength())
                    .endMillis();
            answers.add(
                    new ReadAnswer(Optional.of(TEXT.encode("" + (endMillis - TTL_MILLIS))), row.epoch(), row.offset()));
        });
    }

    private static String viewOf(ReadAnswer answer) {
        return new String(answer.view().orElseThrow(), UTF_8);
    }
}
