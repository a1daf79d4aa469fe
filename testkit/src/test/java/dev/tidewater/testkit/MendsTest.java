package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.ListSpec;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.MendFunction;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.api.spi.MendRule;
import dev.tidewater.api.spi.StoredState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MendsTest {
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);
    private static final ValueSpec<Long> LAST = new ValueSpec<>("last", Codecs.LONG);
    private static final MapSpec<Long, Long> SEEN = new MapSpec<>("seen", Codecs.LONG, Codecs.LONG);
    private static final ListSpec<Long> ALL = new ListSpec<>("all", Codecs.LONG);
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final Output<String, Long> NEXT = Output.internal("next", Codecs.STRING, Codecs.LONG);
    private static final Duration LIFETIME = Duration.ofSeconds(10);

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void whatIsMendedExpiresWhenItWouldHaveAndLeavesNothingBehind(Disruption disruption) {
        JobHarness job = JobHarness.start(() -> job((_, _) -> {}), disruption);
        job.input("in", Codecs.STRING, Codecs.LONG).send("a", 1L).send("a", 2L).send("b", 3L);
        job.advance(LIFETIME.minusSeconds(1));

        job.mend("in", "a", LAST, 7L);
        job.mend("in", "a", SEEN, 1L, 8L);
        job.mend("in", "a", SEEN, 2L, null);
        job.mend("in", "b", LAST, null);

        assertThat(job.state("in", "a", LAST)).isEqualTo(7);
        assertThat(job.state("in", "a", SEEN)).containsExactly(Map.entry(1L, 8L));
        assertThat(job.state("in", "b", LAST)).isNull();
        assertThatThrownBy(() -> job.mend("in", "b", LAST, 1L)).hasMessageContaining("a mend cannot add to it");
        job.advance(Duration.ofSeconds(1));
        assertThat(job.state("in", "a", LAST)).isNull();
        assertThat(job.state("in", "a", SEEN)).isEmpty();
        job.advance(LIFETIME.multipliedBy(2));
        MapSpec<Long, byte[]> stored = new MapSpec<>("seen.ttl", Codecs.LONG, Codecs.BYTES);
        assertThat(job.state("in", "a", stored)).isEmpty();
    }

    @Test
    void aFunctionThatThrowsWritesOrFeedsALaterStageRefusesTheWholeChange() {
        Map<String, MendFunction<String>> functions = Map.of(
                "threw java.lang.ArithmeticException",
                (key, mend) -> {
                    mend.emit(OUT, key, "too soon");
                    throw new ArithmeticException();
                },
                "changes state",
                (_, mend) -> mend.state(ALL).add(1L),
                "the internal topic next",
                (key, mend) -> mend.emit(NEXT, key, 1L));
        functions.forEach((why, function) -> {
            JobHarness job = JobHarness.start(() -> job(function));
            job.input("in", Codecs.STRING, Codecs.LONG).send("a", 1L);

            assertThatThrownBy(() -> job.mend("in", "a", TOTAL, 5L)).hasMessageContaining(why);

            assertThat(job.state("in", "a", TOTAL)).isEqualTo(1);
            assertThat(job.state("in", "a", ALL)).containsExactly(1L);
            assertThat(job.state("in", "a", MendRule.RECORDS)).isEmpty();
            assertThat(job.take(OUT)).isEmpty();
        });
    }

    @Test
    void onlyADeclaredValueOrEntryCanBeMended() {
        JobHarness job = JobHarness.start(() -> job((_, _) -> {}));

        assertThatThrownBy(() -> job.mend("in", "a", new ValueSpec<>("totl", Codecs.LONG), 1L))
                .hasMessageContaining("declares no state 'totl'");
        assertThatThrownBy(() -> job.mend("in", "a", new ValueSpec<>("all", Codecs.LONG), 1L))
                .hasMessageContaining("is a list");
        assertThatThrownBy(() -> job.mend("in", "a", new ValueSpec<>("seen", Codecs.LONG), 1L))
                .hasMessageContaining("say at which entry");
        assertThatThrownBy(() -> job.mend("in", "a", new ValueSpec<>("total", Codecs.STRING), "x"))
                .hasMessageContaining("cannot mend");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aWindowClosesWithItsMendedValue(Disruption disruption) {
        Supplier<Job> jobs = pipeline((flow, _) -> flow.window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate("sum", Aggregate.sum(_ -> 1))
                .map(window -> String.valueOf(window.value()))
                .to(OUT));
        JobHarness job = JobHarness.start(jobs, disruption);
        MapSpec<Long, Long> windows = new MapSpec<>(stateOf(jobs, "in", "sum.windows"), Codecs.LONG, Codecs.LONG);
        Input<String, Long> in = job.input("in", Codecs.STRING, Codecs.LONG).send("a", 100L);

        job.mend("in", "a", windows, 0L, 40L);
        assertThatThrownBy(() -> job.mend("in", "a", windows, 1000L, 1L)).hasMessageContaining("not added to");
        assertThatThrownBy(() -> job.mend("in", "a", windows, 0L, null)).hasMessageContaining("or deleted");
        in.send("a", 200L).send("b", 5000L);

        assertThat(job.take(OUT)).containsExactly(Map.entry("a", "41"));
    }

    @Test
    void theNextUpdateOfAWindowFollowsTheLastThatWasPublished() {
        Supplier<Job> jobs = pipeline((flow, _) -> flow.window(Windows.tumbling(Duration.ofSeconds(1)))
                .withUpdates()
                .earlyOnEachRecord()
                .aggregate("sum", Aggregate.sum(millis -> millis))
                .map(update -> update.revision() + ": " + update.previous() + " " + update.value())
                .to(OUT));
        JobHarness job = JobHarness.start(jobs);
        MapSpec<Long, byte[]> cells = new MapSpec<>(stateOf(jobs, "in", "sum.updates"), Codecs.LONG, Codecs.BYTES);
        Input<String, Long> in = job.input("in", Codecs.STRING, Codecs.LONG);
        in.send("a", 10L).send("b", 20L).send("b", 30L);

        job.mend("in", "a", cells, 0L, job.state("in", "b", cells).getFirst().getValue());
        in.send("a", 40L);

        assertThat(job.take(OUT).getLast()).isEqualTo(Map.entry("a", "2: Optional[10] 90"));
    }

    @Test
    void anErasureTakesTheAuditRecordsAndAStepsBooksCannotBeMended() {
        Supplier<Job> jobs = pipeline((flow, pipeline) -> flow.erasedBy(pipeline.table(reading("accounts")))
                .reduce("total", Long::sum)
                .map(String::valueOf)
                .to(OUT));
        JobHarness job = JobHarness.start(jobs);
        Input<String, Long> in = job.input("in", Codecs.STRING, Codecs.LONG);
        Input<String, Long> accounts = job.input("accounts", Codecs.STRING, Codecs.LONG);
        in.send("a", 100L).send("b", 200L).send("a", 300L);
        accounts.send("b", 200L);
        job.mend("total", "a", TOTAL, 5L);
        assertThat(job.state("total", "a", MendRule.RECORDS)).hasSize(1);
        MapSpec<Long, Long> counts =
                new MapSpec<>(stateOf(jobs, "total", "total.waiting-counts"), Codecs.LONG, Codecs.LONG);
        assertThatThrownBy(() -> job.mend("total", "a", counts, 300L, 2L)).hasMessageContaining("keeps its books");

        job.advanceTo(400);
        accounts.send("a", null);
        in.send("b", 900L);
        accounts.send("b", 900L);

        assertThat(job.state("total", "a", TOTAL)).isNull();
        assertThat(job.state("total", "a", MendRule.RECORDS)).isEmpty();
    }

    private static Job job(MendFunction<String> afterMend) {
        return Job.reading("in", Codecs.STRING, Codecs.LONG)
                .keeping(TOTAL, ALL)
                .expiring(LAST, Ttl.inProcessingTime(LIFETIME))
                .expiring(SEEN, Ttl.inProcessingTime(LIFETIME))
                .writing(OUT, NEXT)
                .afterMend(afterMend)
                .process((_, value, context) -> {
                    context.state(TOTAL).set(context.state(TOTAL).orElse(0L) + value);
                    context.state(ALL).add(value);
                    context.state(LAST).set(value);
                    context.state(SEEN).put(value, value);
                })
                .then(Job.reading(NEXT).process((_, _, _) -> {}));
    }

    private static Supplier<Job> pipeline(BiConsumer<KeyedFlow<String, Long>, Pipeline> steps) {
        return () -> {
            Pipeline pipeline = new Pipeline();
            steps.accept(pipeline.from(reading("in")).byKey(Codecs.LONG), pipeline);
            return pipeline.job();
        };
    }

    /** A value is its record's time. */
    private static Stage.Builder<String, Long> reading(String topic) {
        return Job.reading(topic, Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>of(millis -> millis, Duration.ZERO).lateTo("late"));
    }

    private static String stateOf(Supplier<Job> jobs, String stage, String start) {
        List<String> names = jobs.get().stages().stream()
                .filter(each -> each.name().equals(stage))
                .flatMap(each -> StoredState.of(each).keySet().stream())
                .toList();
        return names.stream().filter(name -> name.startsWith(start)).findFirst().orElseThrow();
    }
}
