package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Resource;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Pipeline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetricsAndResourcesTest {
    private static final Counter UNITS = Counter.of("units", "Units that were used.");
    private static final Counter REMINDERS = Counter.of("reminders", "Timers that fired.");
    private static final Gauge LAST_SUM = Gauge.of("last_sum", "The latest key's sum.");
    private static final ValueSpec<Long> SUM = new ValueSpec<>("sum", Codecs.LONG);
    private static final Service<Long, Long> ECHO =
            Service.<Long, Long>of("echo", number -> number).readOnly();

    private final List<String> happenings = new ArrayList<>();
    private int calls;

    @ParameterizedTest
    @EnumSource
    void aCallCountsOnceIfItIsCommittedHoweverOftenItIsRun(Disruption disruption) {
        JobHarness job = JobHarness.start(this::summing, disruption);
        Input<String, Long> input = job.input("usage", Codecs.STRING, Codecs.LONG);
        assertThat(job.gauge(LAST_SUM)).isEmpty();

        input.send("a", 1L);
        job.atOnce(() -> List.of(2L, 13L, 4L, 6L).forEach(units -> input.send("a", units)));
        job.advance(Duration.ofSeconds(2));

        assertThat(job.count(UNITS.labelled("parity", "odd"))).isEqualTo(1);
        assertThat(job.count(UNITS.labelled("parity", "even"))).isEqualTo(12);
        assertThat(job.count(REMINDERS)).isEqualTo(1);
        assertThat(job.gauge(LAST_SUM)).hasValue(13);
        assertThat(calls).isGreaterThanOrEqualTo(disruption == Disruption.CRASH ? 6 : 5);
    }

    @Test
    void aPipelinesFunctionsCountToo() {
        JobHarness job = JobHarness.start(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(Job.reading("usage", Codecs.STRING, Codecs.LONG))
                    .byKey()
                    .<Long>process("measure", (_, units, context, _) -> {
                        context.count(UNITS, units);
                        context.set(LAST_SUM, 0.5);
                    });
            return pipeline.job().using(named("pool"));
        });

        job.input("usage", Codecs.STRING, Codecs.LONG).send("a", 3L);

        assertThat(job.count(UNITS)).isEqualTo(3);
        assertThat(job.gauge(LAST_SUM)).hasValue(0.5);
        assertThat(happenings).containsExactly("open pool");
    }

    @Test
    void aCounterCannotFall() {
        JobHarness job = JobHarness.start(() -> jobOf((_, units, context) -> context.count(UNITS, units)));

        assertThatThrownBy(() -> job.input("usage", Codecs.STRING, Codecs.LONG).send("a", -1L))
                .hasMessageContaining("use a Gauge");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Units", "units used", "9units", "units_total", "info"})
    void aNameThatPrometheusWouldRefuseIsRefusedWhereItIsDeclared(String name) {
        assertThatThrownBy(() -> Counter.of(name, "")).hasMessageContaining("cannot be called '" + name + "'");
    }

    @Test
    void eachWorkerOpensItsResourcesBeforeItsFirstCallAndClosesThemWhenItLeaves() {
        JobHarness job = JobHarness.start(withResources(), Disruption.MOVE);
        happenings.replaceAll(happening -> "first " + happening);

        job.input("usage", Codecs.STRING, Codecs.LONG).send("a", 1L);
        job.stop();

        assertThat(happenings)
                .containsExactly(
                        "first open pool",
                        "first open cache",
                        "open pool",
                        "open cache",
                        "close cache",
                        "close pool",
                        "call",
                        "close cache",
                        "close pool");
        assertThatThrownBy(() -> job.advance(Duration.ofSeconds(1))).hasMessageContaining("has been stopped");
    }

    @Test
    void aWorkerThatCrashesClosesNothing() {
        JobHarness job = JobHarness.start(withResources(), Disruption.CRASH);

        job.input("usage", Codecs.STRING, Codecs.LONG).send("a", 1L);

        assertThat(happenings).containsExactly("open pool", "open cache", "call", "open pool", "open cache", "call");
    }

    @Test
    void aResourceThatCannotBeOpenedHasTheEarlierOnesClosed() {
        IOException refusal = new IOException("no database");
        Resource broken = () -> {
            throw refusal;
        };

        assertThatThrownBy(() -> JobHarness.start(() -> jobOf((_, _, _) -> {}).using(named("pool"), broken)))
                .isSameAs(refusal);
        assertThat(happenings).containsExactly("open pool", "close pool");
    }

    private Job summing() {
        return Job.reading("usage", Codecs.STRING, Codecs.LONG)
                .expiring(SUM, Ttl.inProcessingTime(Duration.ofDays(1)))
                .deadLetters("rejects")
                .onTimer((_, _, context) -> context.count(REMINDERS))
                .process((_, units, context) -> {
                    calls++;
                    context.count(UNITS.labelled("parity", units % 2 == 0 ? "even" : "odd"), units);
                    long sum = context.state(SUM).orElse(0L) + context.call(ECHO, units);
                    context.set(LAST_SUM, (double) sum);
                    if (units == 13) {
                        throw new BadRecordException("unlucky");
                    }
                    context.state(SUM).set(sum);
                    context.timers().set(Timer.inProcessingTime(1_000));
                });
    }

    private Supplier<Job> withResources() {
        return () ->
                jobOf((_, _, _) -> happenings.add("call")).using(named("pool")).using(named("cache"));
    }

    private static Job jobOf(KeyedFunction<String, Long> function) {
        return Job.reading("usage", Codecs.STRING, Codecs.LONG).process(function);
    }

    private Resource named(String name) {
        return new Resource() {
            @Override
            public void open() {
                happenings.add("open " + name);
            }

            @Override
            public void close() {
                happenings.add("close " + name);
            }
        };
    }
}
