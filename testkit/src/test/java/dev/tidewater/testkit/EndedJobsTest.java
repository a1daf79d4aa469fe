package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each event's value is its time, and its Kafka timestamp too. */
class EndedJobsTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final Output<String, Long> ROWS = Output.upserts("rows", Codecs.STRING, Codecs.LONG);
    private static final Duration TEN_SECONDS = Duration.ofSeconds(10);

    @Test
    void aWindowClosesIfItEndsByThen() {
        Supplier<Job> jobs = () -> counting(Windows.tumbling(TEN_SECONDS));

        assertThat(results(jobs, 20_000, 1_000, 19_999)).containsExactly("0: 1", "10000: 1");
        assertThat(results(jobs, 19_999, 1_000, 19_998)).containsExactly("0: 1");
        assertThat(results(jobs, 20_000)).isEmpty();
    }

    @Test
    void anEarlierEventCountsEvenBehindLaterOnesWhichDoNot() {
        assertThat(results(() -> counting(Windows.tumbling(TEN_SECONDS)), 10_000, 1_000, 10_000, 10_500, 9_999))
                .containsExactly("0: 2");
    }

    @Test
    void aRecordThatCannotBeReadIsPassedOverIfItsKafkaTimestampIsItsTimeAndIsLater() {
        EventTime<Long> ofRecords = EventTime.ofRecords(Duration.ofSeconds(1));

        assertThat(aroundABadRecord(ofRecords, 10_000)).containsExactly("1000", "9999");
        assertThatThrownBy(() -> aroundABadRecord(ofRecords, 9_999)).hasMessageContaining("offset 1");
    }

    @Test
    void aRecordWhoseTimeCannotBeReadBlocksSinceItMayBeFromBeforeTheEnd() {
        EventTime<Long> ofAField = EventTime.of(millis -> millis, Duration.ofSeconds(1));

        assertThatThrownBy(() -> aroundABadRecord(ofAField, 10_000)).hasMessageContaining("offset 1");
    }

    @Test
    void aSessionStaysOpenIfALaterEventCouldExtendIt() {
        assertThat(results(() -> counting(Windows.session(TEN_SECONDS)), 35_000, 1_000, 2_000, 30_000))
                .containsExactly("1000: 2");
    }

    @Test
    void aStageWithoutEventTimeStopsAtTheFirstRecordOfThatTime() {
        Supplier<Job> jobs = () -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .writing(OUT)
                .process((key, millis, context) -> context.emit(OUT, key, "" + millis));

        assertThat(results(jobs, 10_000, 9_999, 10_000, 5_000)).containsExactly("9999");
    }

    @Test
    void workThatIsPutOffToThePresentIsFinishedButNoLaterTimerIsAwaited() {
        Supplier<Job> jobs = () -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(Job.reading("in", Codecs.STRING, Codecs.LONG).keeping(Pager.PAGE))
                    .byKey()
                    .process("pages", new Pager())
                    .to(OUT);
            return pipeline.job();
        };

        assertThat(results(jobs, 10_000, 1_000)).hasSize(Pager.PAGES);
    }

    @Test
    void aTableHasItsLatestRowsAndNoMixOfTwoTimes() {
        Supplier<Job> jobs = () -> {
            Pipeline pipeline = new Pipeline();
            pipeline.table(timedRows()).to(ROWS);
            return pipeline.job();
        };

        JobHarness job = JobHarness.runUntil(jobs, 10_000, before -> {
            Input<String, Long> input = before.input("in", Codecs.STRING, Codecs.LONG);
            List.of("deleted", "rewritten", "changed").forEach(key -> input.send(key, 1_000L, 1_000));
            input.send("deleted", null, 20_000);
            input.send("rewritten", null, 20_000);
            input.send("rewritten", 21_000L, 21_000);
            input.send("changed", 22_000L, 22_000);
        });

        Map<String, Long> rows = new HashMap<>();
        job.takeRecords(ROWS).forEach(row -> rows.compute(row.key(), (_, _) -> row.value()));
        assertThat(rows).isEqualTo(Map.of("rewritten", 21_000L, "changed", 22_000L));
    }

    @Test
    void changesWhoseTombstonesHaveNoTimeCannotEndAtOne() {
        Supplier<Job> jobs = () -> {
            Pipeline pipeline = new Pipeline();
            pipeline.table(timedRows())
                    .changes()
                    .<String>process("show", (_, row, _, out) -> out.accept("" + row))
                    .to(OUT);
            return pipeline.job();
        };

        assertThatThrownBy(() -> results(jobs, 10_000, 1_000)).hasMessageContaining("Give that topic offsets as well");
    }

    /** What else uses a table whose changes are counted. */
    enum Reader {
        JOIN,
        JOIN_AS_OF,
        JOIN_BY_KEY,
        JOIN_BY_FOREIGN_KEY,
        ERASURE;

        void attach(Pipeline pipeline, Stage.Builder<String, Long> uses, Table<String, Long> rows) {
            switch (this) {
                case JOIN ->
                    pipeline.from(uses)
                            .byKey()
                            .join("j", rows, (_, row) -> row.orElse(0L))
                            .to(ROWS);
                case JOIN_AS_OF ->
                    pipeline.from(uses)
                            .byKey()
                            .joinAsOf("j", rows, (_, row) -> row.orElse(0L))
                            .to(ROWS);
                case JOIN_BY_KEY ->
                    pipeline.table(uses)
                            .join("j", rows, (_, row) -> row, Codecs.LONG)
                            .to(ROWS);
                case JOIN_BY_FOREIGN_KEY ->
                    pipeline.table(uses)
                            .join("j", rows, _ -> "a", (_, row) -> row, Codecs.LONG)
                            .to(ROWS);
                case ERASURE ->
                    pipeline.from(uses)
                            .byKey()
                            .erasedBy(rows, ROWS)
                            .aggregate("j", Aggregate.count())
                            .to(ROWS);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "JOIN,                true,  2000",
        "JOIN,                false, 2000",
        "JOIN_AS_OF,          true,  2000",
        "JOIN_BY_KEY,         true,  2000",
        "JOIN_BY_KEY,         false, 2000",
        "JOIN_BY_FOREIGN_KEY, true,  2000",
        "JOIN_BY_FOREIGN_KEY, false, 2000",
        "ERASURE,             true,  1"
    })
    void aTableWhoseChangesAreReadEndsAtTheTimeWhateverElseUsesIt(Reader reader, boolean hasEventTime, long result) {
        JobHarness job = withChangesAroundTheEnd(pipeline -> {
            Table<String, Long> rows = pipeline.table(stamped("in", hasEventTime));
            showChanges(rows);
            reader.attach(pipeline, stamped("uses", hasEventTime), rows);
        });

        assertThat(job.take(OUT)).extracting(Map.Entry::getValue).containsExactly("1000", "2000");
        assertThat(job.take(ROWS)).last().isEqualTo(Map.entry("a", result));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theChangesOfAJoinOfTablesEndAtTheTime(boolean hasEventTime) {
        JobHarness job = withChangesAroundTheEnd(pipeline -> showChanges(pipeline.table(stamped("uses", hasEventTime))
                .join("j", pipeline.table(stamped("in", hasEventTime)), _ -> "a", (_, row) -> row, Codecs.LONG)));

        assertThat(job.take(OUT))
                .extracting(Map.Entry::getValue)
                .isSubsetOf("1000", "2000")
                .endsWith("2000");
    }

    @Test
    void aFlowEndsAtTheTimeThoughItsTopicIsSaidToBeATableAndIsJoined() {
        JobHarness job = withChangesAroundTheEnd(pipeline -> {
            var rows = pipeline.from(stamped("in", true).readingTable().deadLetters("dead"));
            rows.map(String::valueOf).to(OUT);
            Reader.JOIN.attach(pipeline, stamped("uses", true), rows.byKey().asTable());
        });

        assertThat(job.take(OUT)).extracting(Map.Entry::getValue).containsExactly("1000", "2000");
    }

    @Test
    void aJoinAloneStillGetsTheLatestRows() {
        JobHarness job = withChangesAroundTheEnd(
                pipeline -> Reader.JOIN.attach(pipeline, stamped("uses", true), pipeline.table(stamped("in", true))));

        assertThat(job.take(ROWS)).containsExactly(Map.entry("a", 12_000L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableThatIsMadeOfAFlowGetsAllItsRowsIfItIsRankedOrJoinedWithATable(boolean isRanked) {
        JobHarness job = withRowsAroundTheEnd(pipeline -> {
            Table<String, Long> rows =
                    pipeline.from(stamped("in", false)).byKey().asTable();
            Table<String, Long> uses = pipeline.table(stamped("uses", false));
            if (isRanked) {
                rows.topN("top", 1, _ -> "a", Codecs.STRING, row -> row)
                        .map(best -> best.getFirst().getValue())
                        .to(ROWS);
            } else {
                uses.join("j", rows, (_, row) -> row, Codecs.LONG).to(ROWS);
            }
        });

        assertThat(job.take(ROWS)).last().isEqualTo(Map.entry("a", 12_000L));
    }

    @Test
    void aTableThatIsMadeOfAFlowEndsAtTheTimeIfTheChangesOfItsJoinAreRead() {
        JobHarness job = withRowsAroundTheEnd(pipeline -> showChanges(pipeline.from(stamped("in", false))
                .byKey()
                .asTable()
                .leftJoin("j", pipeline.table(stamped("uses", false)), (row, _) -> row, Codecs.LONG)));

        assertThat(job.take(OUT)).extracting(Map.Entry::getValue).last().isEqualTo("1000");
    }

    @Test
    void tombstonesWithoutATimeAreRefusedInAJoinedTableToo() {
        assertThatThrownBy(() -> withChangesAroundTheEnd(pipeline -> {
                    Table<String, Long> rows = pipeline.table(timedRows());
                    showChanges(rows);
                    Reader.JOIN_AS_OF.attach(pipeline, stamped("uses", true), rows);
                }))
                .hasMessageContaining("Give that topic offsets as well");
    }

    private static void showChanges(Table<String, Long> table) {
        table.changes()
                .<String>process(
                        "show",
                        (_, row, _, out) -> out.accept(row.map(String::valueOf).orElse("deleted")))
                .to(OUT);
    }

    private static JobHarness untilTenSeconds(Consumer<Pipeline> describe, Consumer<JobHarness> sends) {
        Supplier<Job> jobs = () -> {
            Pipeline pipeline = new Pipeline();
            describe.accept(pipeline);
            return pipeline.job();
        };
        return JobHarness.runUntil(jobs, 10_000, sends);
    }

    private static JobHarness withRowsAroundTheEnd(Consumer<Pipeline> describe) {
        return untilTenSeconds(describe, before -> {
            before.input("in", Codecs.STRING, Codecs.LONG)
                    .send("a", 1_000L, 1_000)
                    .send("a", 12_000L, 12_000);
            before.input("uses", Codecs.STRING, Codecs.LONG).send("a", 5_000L, 5_000);
        });
    }

    private static JobHarness withChangesAroundTheEnd(Consumer<Pipeline> describe) {
        return untilTenSeconds(describe, before -> {
            Input<String, Long> rows = before.input("in", Codecs.STRING, Codecs.LONG);
            rows.send("a", 1_000L, 1_000).send("a", 2_000L, 2_000);
            before.input("uses", Codecs.STRING, Codecs.LONG).send("a", 5_000L, 5_000);
            rows.send("a", 10_000L, 10_000).send("a", null, 11_000).send("a", 12_000L, 12_000);
        });
    }

    private static Stage.Builder<String, Long> stamped(String topic, boolean hasEventTime) {
        Stage.Builder<String, Long> source = Job.reading(topic, Codecs.STRING, Codecs.LONG);
        return hasEventTime
                ? source.eventTime(
                        EventTime.<Long>ofRecords(Duration.ofSeconds(1)).lateTo("late"))
                : source;
    }

    private static Stage.Builder<String, Long> timedRows() {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ofSeconds(1))
                        .lateTo("late"));
    }

    private static final class Pager implements ProcessFunction<String, Long, String> {
        static final ValueSpec<Long> PAGE = new ValueSpec<>("page", Codecs.LONG);
        static final int PAGES = 200;

        @Override
        public void process(String key, Long millis, Context context, Consumer<String> out) {
            context.timers().set(Timer.inProcessingTime(context.timers().nowMillis()));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            long page = context.state(PAGE).orElse(0L) + 1;
            context.state(PAGE).set(page);
            out.accept("page " + page);
            long delayMillis = page < PAGES ? 0 : Duration.ofDays(1).toMillis();
            context.timers().set(Timer.inProcessingTime(context.timers().nowMillis() + delayMillis));
        }
    }

    private static Job counting(Windows windows) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("in", Codecs.STRING, Codecs.LONG)
                        .eventTime(EventTime.<Long>of(millis -> millis, Duration.ofSeconds(1))
                                .idleAfter(Duration.ofSeconds(1))
                                .lateTo("late")))
                .keyBy(_ -> "all", Codecs.STRING, Codecs.LONG)
                .window(windows)
                .aggregate("count", Aggregate.count())
                .map(window -> window.startMillis() + ": " + window.value())
                .to(OUT);
        return pipeline.job();
    }

    /** The job ends at 10 s. */
    private static List<String> aroundABadRecord(EventTime<Long> time, long stampMillis) {
        Supplier<Job> jobs = () -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .eventTime(time)
                .writing(OUT)
                .process((key, millis, context) -> context.emit(OUT, key, "" + millis));
        JobHarness job = JobHarness.runUntil(jobs, 10_000, before -> {
            Input<String, Long> input = before.input("in", Codecs.STRING, Codecs.LONG);
            input.send("a", 1_000L, 1_000);
            before.input("in", Codecs.STRING, Codecs.STRING).send("a", "bad", stampMillis);
            input.send("a", 9_999L, 9_999);
        });
        return job.take(OUT).stream().map(Map.Entry::getValue).toList();
    }

    private static List<String> results(Supplier<Job> jobs, long untilMillis, long... events) {
        JobHarness job = JobHarness.runUntil(jobs, untilMillis, before -> {
            Input<String, Long> input = before.input("in", Codecs.STRING, Codecs.LONG);
            LongStream.of(events).forEach(millis -> input.send("a", millis, millis));
        });
        return job.take(OUT).stream().map(Map.Entry::getValue).toList();
    }
}
