package dev.tidewater.testkit.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Usage is priced by a table of tariffs, as of its time. A value is its time and a text. */
class TariffsTest {
    private static final long NOW = 1_799_000_000_000L;
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", Codecs.STRING);
    private static final Output<String, String> COPIES = Output.appends("copies", Codecs.STRING, Codecs.STRING);

    @ParameterizedTest
    @EnumSource
    void aBackfillFindsEveryVersionOfASnapshotInKeyOrder(Disruption disruption) {
        JobHarness job = start(disruption, pipeline -> priced(pipeline).to(Rig.OUT));

        send(job, "tariffs", "a", -300, "a-old");
        send(job, "tariffs", "a", -1, "a-new");
        send(job, "tariffs", "b", -10, "b-new");
        send(job, "tariffs", "b", -300, "b-old");
        send(job, "usage", "b", -301, "use");
        send(job, "usage", "a", -20, "use");
        send(job, "usage", "b", -20, "use");
        send(job, "usage", "b", -10, "use");
        job.advanceTo(NOW);

        assertThat(results(job)).containsExactlyInAnyOrder("none", "a-old", "b-old", "b-new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPriceForTomorrowCountsThoughAnotherStageExpiresItsState(boolean beforeTheJoin) {
        JobHarness job = start(Disruption.NONE, pipeline -> {
            Flow<String, String> flow = beforeTheJoin
                    ? priced(expiring(pipeline.from(topic("usage"))), pipeline.table(topic("tariffs")))
                    : expiring(priced(pipeline));
            flow.to(Rig.OUT);
        });
        job.advanceTo(NOW);

        send(job, "tariffs", "a", 0, "old");
        send(job, "tariffs", "a", 1, "new");
        send(job, "usage", "a", 1_000, "by-a-wrong-clock");
        job.advanceTo(NOW + 2 * DAY);
        send(job, "usage", "a", 2, "use");

        assertThat(results(job)).containsExactly("new");
        assertThat(job.takeRejects("bad"))
                .singleElement()
                .matches(bad -> bad.reason().contains("would expire state"));
    }

    @Test
    void aLateRowMeetsTheChecksOfEveryBranchAndTakesEffectInNoOther() {
        JobHarness job = start(Disruption.NONE, pipeline -> {
            Flow<String, String> rows = pipeline.from(topic("tariffs"));
            priced(pipeline.from(topic("usage")), rows.byKey().asTable()).to(Rig.OUT);
            rows.byKey()
                    .<String>process("audit", (_, row, context, out) -> {
                        out.accept(unless("free", row));
                        out.accept(context.state(LAST).orElse("first"));
                        context.state(LAST).set(row);
                    })
                    .to(COPIES);
            rows.map(row -> unless("negative", row)).to(COPIES);
        });
        job.advanceTo(NOW);

        send(job, "tariffs", "b", 0, "timely");
        send(job, "tariffs", "a", -3, "sound");
        send(job, "tariffs", "a", -2, "free");
        send(job, "tariffs", "a", -1, "negative");
        send(job, "usage", "a", 0, "use");

        assertThat(results(job)).containsExactly("sound");
        assertThat(job.takeRejects("bad")).hasSize(2);
        assertThat(job.take(COPIES)).extracting(Map.Entry::getKey).containsExactly("b", "b", "b");
    }

    @Test
    void aLateRowPassesBranchesThatReadAndWriteWholeRecords() {
        JobHarness job = start(Disruption.NONE, pipeline -> {
            Flow<String, String> rows = pipeline.from(topic("tariffs"));
            priced(pipeline.from(topic("usage")), rows.byKey().asTable()).to(Rig.OUT);
            rows.mapWithRecord((record, _) -> record.topic()).toRecords(COPIES, OutputRecord::of);
        });
        job.advanceTo(NOW);

        send(job, "tariffs", "b", 0, "timely");
        send(job, "tariffs", "a", -1, "late");
        send(job, "usage", "a", 0, "use");

        assertThat(results(job)).containsExactly("late");
        assertThat(job.take(COPIES)).containsExactly(Map.entry("b", "tariffs"));
    }

    private static String unless(String refused, String row) {
        if (row.endsWith(refused)) {
            throw new BadRecordException("the price is " + refused);
        }
        return row;
    }

    private static Flow<String, String> priced(Pipeline pipeline) {
        return priced(pipeline.from(topic("usage")), pipeline.table(topic("tariffs")));
    }

    private static Flow<String, String> priced(Flow<String, String> usage, Table<String, String> tariffs) {
        return usage.byKey(Codecs.STRING)
                .joinAsOf(
                        "price",
                        tariffs,
                        (_, tariff) -> tariff.map(row -> row.split(" ", -1)[1]).orElse("none"));
    }

    private static Flow<String, String> expiring(Flow<String, String> flow) {
        return flow.byKey(Codecs.STRING)
                .<String>process("remember", (_, value, context, out) -> {
                    context.state(LAST).set(value);
                    out.accept(value);
                })
                .inStage(stage -> stage.expiring(LAST, Ttl.inEventTime(Duration.ofDays(30))));
    }

    private static Stage.Builder<String, String> topic(String name) {
        EventTime<String> time = EventTime.of(value -> Long.parseLong(value.split(" ", -1)[0]), Duration.ofMinutes(5));
        return Job.reading(name, Codecs.STRING, Codecs.STRING)
                .deadLetters("bad")
                .eventTime(time.idleAfter(Duration.ofSeconds(30)).lateTo("late"));
    }

    private static JobHarness start(Disruption disruption, Consumer<Pipeline> describe) {
        return JobHarness.start(
                () -> {
                    Pipeline pipeline = new Pipeline();
                    describe.accept(pipeline);
                    return pipeline.job();
                },
                disruption);
    }

    private static void send(JobHarness job, String topic, String key, long days, String text) {
        job.input(topic, Codecs.STRING, Codecs.STRING).send(key, (NOW + days * DAY) + " " + text);
    }

    private static List<String> results(JobHarness job) {
        job.advance(Duration.ofHours(1));
        job.advance(Duration.ofHours(1));
        return job.take(Rig.OUT).stream().map(Map.Entry::getValue).toList();
    }
}
