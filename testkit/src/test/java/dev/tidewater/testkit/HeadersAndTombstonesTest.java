package dev.tidewater.testkit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Header;
import dev.tidewater.api.InputRecord;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class HeadersAndTombstonesTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> BETWEEN = Output.internal("between", Codecs.STRING, Codecs.STRING);
    private static final List<Header> TRACE = List.of(new Header("trace", "t1"));

    @ParameterizedTest
    @EnumSource
    void aJobSeesWhereEachEventCameFrom(Disruption disruption) {
        JobHarness harness = JobHarness.start(
                () -> reading().partitionedBy(Partitioner.NONE).process((key, _, context) -> {
                    InputRecord in = context.inputRecord().orElseThrow();
                    context.emit(
                            OUT,
                            key,
                            in.topic() + "-" + in.partition() + "@" + in.offset() + " " + in.timestampMillis());
                }),
                disruption,
                2);

        input(harness).send("a", "", 7).send("b", "", 8).send("c", "", 9);

        assertThat(harness.take(OUT))
                .containsExactly(entry("a", "in-0@0 7"), entry("b", "in-1@0 8"), entry("c", "in-0@1 9"));
    }

    @ParameterizedTest
    @EnumSource
    void headersAndTombstonesPassThroughUnchangedButForTheEnginesOwn(Disruption disruption) {
        JobHarness harness = JobHarness.start(HeadersAndTombstonesTest::passingOn, disruption);
        List<Header> odd = List.of(
                new Header("twice", new byte[] {-1, 0}), new Header("twice", (byte[]) null), new Header("größe", ""));

        input(harness)
                .send("a", "1", odd)
                .send("a", null, TRACE)
                .send("a", "2", List.of(new Header(Output.ID_HEADER, "7-7")));

        assertThat(harness.takeRecords(OUT))
                .containsExactly(
                        OutputRecord.of("a", "1").withHeaders(odd),
                        OutputRecord.<String, String>tombstone("a").withHeaders(TRACE),
                        OutputRecord.of("a", "2"));
    }

    @ParameterizedTest
    @EnumSource
    void aFlowReadsHeadersAndWritesTombstonesWithTheirEventTimeInALaterStage(Disruption disruption) {
        Output<String, String> timed = OUT.withEventTime();
        JobHarness harness = JobHarness.start(
                () -> {
                    Pipeline pipeline = new Pipeline();
                    pipeline.from(Job.reading("in", Codecs.STRING, Codecs.STRING))
                            .mapWithRecord((record, _) ->
                                    record.header("trace").orElseThrow().text())
                            .keyBy(trace -> trace, Codecs.STRING, Codecs.STRING)
                            .reduce("all", String::concat)
                            .toRecords(
                                    timed,
                                    (key, all) -> all.equals(key)
                                            ? OutputRecord.of(key, "once")
                                            : OutputRecord.tombstone(key));
                    return pipeline.job();
                },
                disruption);

        input(harness).send("a", "", 5, TRACE).send("b", "", 6, TRACE);

        assertThat(harness.takeRecords(timed))
                .containsExactly(
                        OutputRecord.of("t1", "once").withHeader(Output.EVENT_TIME_HEADER, "5"),
                        OutputRecord.<String, String>tombstone("t1").withHeader(Output.EVENT_TIME_HEADER, "6"));
    }

    @Test
    void aProcessFunctionInAStageWithExpiringStateHasWholeRecordsToo() {
        ValueSpec<Long> seen = new ValueSpec<>("seen", Codecs.LONG);
        JobHarness harness = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(reading().expiring(seen, Ttl.inProcessingTime(Duration.ofDays(1))))
                    .byKey()
                    .process(
                            "copy",
                            (key, value, context, _) -> context.emit(
                                    OUT,
                                    new OutputRecord<>(
                                            key,
                                            value,
                                            context.inputRecord().orElseThrow().headers())));
            return pipeline.job();
        });

        input(harness).send("a", "1", TRACE);

        assertThat(harness.takeRecords(OUT)).containsExactly(new OutputRecord<>("a", "1", TRACE));
    }

    @Test
    void aTimerAndALaterStageHaveNoInputRecord() {
        JobHarness harness = JobHarness.start(() -> reading()
                .writing(BETWEEN)
                .onTimer((key, _, context) ->
                        context.emit(OUT, key, "timer " + context.inputRecord().isPresent()))
                .process((key, value, context) -> {
                    context.timers().set(Timer.inProcessingTime(10));
                    context.emit(BETWEEN, key, value);
                })
                .then(Job.reading(BETWEEN)
                        .writing(OUT)
                        .process((key, _, context) -> context.emit(
                                OUT, key, "later " + context.inputRecord().isPresent()))));

        input(harness).send("a", "", TRACE);
        harness.advanceTo(10);

        assertThat(harness.take(OUT)).containsExactly(entry("a", "later false"), entry("a", "timer false"));
    }

    @Test
    void aRecordThatIsRejectedForItsHeadersMovesNoWatermarkAndAnAcceptedOneDoes() {
        JobHarness harness = JobHarness.start(() -> reading()
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO).lateTo("late"))
                .process((key, value, context) -> {
                    if (context.inputRecord().orElseThrow().header("trace").isEmpty()) {
                        throw new BadRecordException("it has no trace");
                    }
                    context.emit(OUT, OutputRecord.of(key, value));
                }));

        input(harness)
                .send("a", "untraced", 900)
                .send("a", "on time", 100, TRACE)
                .send("a", "late", 50, TRACE);

        assertThat(harness.take(OUT)).containsExactly(entry("a", "on time"));
        assertThat(harness.takeRejects("late")).hasSize(1);
    }

    @Test
    void aRecordWithTooManyHeadersIsADeadLetter() {
        JobHarness harness = JobHarness.start(HeadersAndTombstonesTest::passingOn);

        input(harness).send("a", "1", Collections.nCopies(10_001, TRACE.getFirst()));

        assertThat(harness.takeRejects("rejects")).singleElement().asString().contains("more than 10000");
    }

    @Test
    void headersCountTowardsTheSizeOfARecord() {
        JobHarness harness = JobHarness.start(HeadersAndTombstonesTest::passingOn);

        assertThatThrownBy(() -> input(harness).send("a", "1", List.of(new Header("large", new byte[3 << 20]))))
                .hasMessageContaining("too large for out");
    }

    @Test
    void aTopicBetweenStagesTakesNoTombstone() {
        JobHarness harness = JobHarness.start(() -> reading()
                .writing(BETWEEN)
                .process((key, _, context) -> context.emit(BETWEEN, OutputRecord.tombstone(key)))
                .then(Job.reading(BETWEEN).process((_, _, _) -> {})));

        assertThatThrownBy(() -> input(harness).send("a", "")).hasMessageContaining("takes no headers or tombstones");
    }

    @Test
    void aFlowCannotAskForItsRecordBehindAnOperatorWithState() {
        Flow<String, String> reduced = new Pipeline().from(reading()).byKey().reduce("all", String::concat);

        assertThatThrownBy(() -> reduced.mapWithRecord((record, _) -> record.offset()))
                .hasMessageContaining("put it before that operator");
    }

    private static Job passingOn() {
        return reading()
                .takingTombstones()
                .process((key, value, context) -> context.emit(
                        OUT,
                        new OutputRecord<>(
                                key, value, context.inputRecord().orElseThrow().headers())));
    }

    private static Stage.Builder<String, String> reading() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING).writing(OUT).deadLetters("rejects");
    }

    private static Input<String, String> input(JobHarness harness) {
        return harness.input("in", Codecs.STRING, Codecs.STRING);
    }
}
