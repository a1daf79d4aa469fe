package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Dice;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function behind {@code inTimeOrder()} calls a slow service, in its source's stage. An event is its own time. */
class OrderedRequestsTest {
    private static final Service<String, String> ECHO =
            Service.<String, String>of("echo", request -> request).withMaxInFlight(500);
    private static final ValueSpec<Long> LAST = new ValueSpec<>("last", Codecs.LONG);
    private static final BroadcastTable<String, String> PLANS =
            new BroadcastTable<>("plans", Codecs.STRING, Codecs.STRING);
    private static final int EVENTS = 200;

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 150})
    void requestsOfDifferentKeysOverlapThoughEachEventReleasesOnlyOne(int latenessMillis) {
        Asking job = soonAfterABurst(inTimeOrder(latenessMillis));

        assertThat(job.counts()).isEqualTo(StagedCounts.upTo(EVENTS));
        assertThat(job.services.answers()).hasSize(EVENTS);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 10, 40, 150})
    void noRequestIsMadeBeforeAnEarlierRecordOfItsKeyThatIsLaterInTheLog(int keys) {
        Asking job = new Asking(inTimeOrder(20));
        Dice dice = new Dice(keys);
        Map<String, List<Long>> times = new HashMap<>();
        for (int event = 0; event < EVENTS; event++) {
            String key = "k" + dice.below(keys);
            long millis = event + dice.uniform(1, 20);
            times.computeIfAbsent(key, _ -> new ArrayList<>()).add(millis);
            job.send(key, "" + millis);
        }
        job.send("last", "9000");
        job.pass(EVENTS + 10);

        times.forEach((key, ofKey) -> {
            List<Long> sorted =
                    Stream.concat(Stream.of(0L), ofKey.stream().sorted()).toList();
            assertThat(job.services.answers())
                    .filteredOn(request -> request.startsWith(key + " "))
                    .isEqualTo(IntStream.range(1, sorted.size())
                            .mapToObj(i -> key + " " + sorted.get(i) + " after " + sorted.get(i - 1))
                            .toList());
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRequestIsRepeatedForALookupInABroadcastTable(boolean isInALaterStage) {
        Asking job = new Asking(lookingUp(isInALaterStage));
        job.cluster.workers().forEach(Machine::kill);
        for (int millis = 1; millis <= 60; millis++) {
            job.send("k" + millis, "" + millis);
            job.pass(1);
        }
        job.send("last", "9000");
        job.cluster.workers().forEach(job.cluster::boot);
        job.pass(150);

        assertThat(job.counts()).isEqualTo(StagedCounts.upTo(60));
        assertThat(job.services.answers()).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsOverlapAheadOfALookupToo(boolean isInALaterStage) {
        assertThat(soonAfterABurst(lookingUp(isInALaterStage)).counts()).hasSize(EVENTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTimerThatAsksEarlySeesTheRowOfTheEventThatMakesItDue(boolean isInALaterStage) {
        Asking job = new Asking(lookingUp(isInALaterStage, (_, row) -> Long.parseLong(row.orElseThrow())));
        job.cluster.workers().forEach(Machine::kill);
        for (int millis = 1; millis <= 60; millis++) {
            job.changePlan(millis);
            job.pass(1);
            job.send("k" + millis, "" + millis);
            job.pass(1);
        }
        job.cluster.workers().forEach(job.cluster::boot);
        job.pass(20);

        assertThat(job.counts()).isEqualTo(StagedCounts.upTo(60).subList(21, 60));
    }

    @Test
    void requestsOverlapBehindALookupToo() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(reading(20))
                .byKey()
                .inTimeOrder()
                .<Long>process("asking", (key, millis, context, out) -> {
                    var _ = context.call(ECHO, key + context.rows(PLANS).get("plan"));
                    out.accept(Long.parseLong(millis));
                })
                .join(PLANS, _ -> "plan", (millis, _) -> millis)
                .to(StagedCounts.COUNTS);
        List<Long> results = soonAfterABurst(pipeline.job()).counts();

        assertThat(results).isNotEmpty();
        KnownBug.expectFailure(
                "LD3", "Expected size: " + EVENTS, () -> assertThat(results).hasSize(EVENTS));
    }

    @Test
    void aTimerThatAsksEarlyCanDeleteWhatItsEventHasWritten() {
        MapSpec<Long, Long> open = new MapSpec<>("open", Codecs.LONG, Codecs.LONG);
        Asking job = new Asking(reading(0)
                .writing(StagedCounts.COUNTS)
                .onTimer((key, _, context) -> {
                    context.state(open).removeRange(0L, 9_999L);
                    var _ = context.call(ECHO, key);
                })
                .process((key, _, context) -> {
                    context.emit(StagedCounts.COUNTS, key, (long)
                            context.state(open).entries(0L, 9_999L).size());
                    context.state(open).put(context.timestampMillis(), 1L);
                    context.timers().set(Timer.inEventTime(context.timestampMillis()));
                }));
        IntStream.rangeClosed(1, 40).forEach(millis -> job.send("k" + millis % 20, "" + millis));
        job.pass(10);

        assertThat(job.counts()).hasSize(40).containsOnly(0L);
    }

    private static final class Asking extends StagedCounts {
        final SteadyServices services = new SteadyServices(cluster);

        Asking(Job job) {
            super(job);
            services.answerAfter(Duration.ofSeconds(1));
            startOneWorker();
        }

        void changePlan(long row) {
            Entry change = new Entry(Codecs.STRING.encode("plan"), Codecs.STRING.encode("" + row), List.of());
            only("plans").produce(List.of(change), world.timeline().wallMillis(), 0);
        }
    }

    private static Stage.Builder<String, String> reading(int latenessMillis) {
        return Job.reading(StagedCounts.INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ofMillis(latenessMillis))
                        .lateTo("late"));
    }

    private static Job inTimeOrder(int latenessMillis) {
        Pipeline pipeline = new Pipeline();
        asking(pipeline, latenessMillis).to(StagedCounts.COUNTS);
        return pipeline.job();
    }

    private static Job lookingUp(boolean isInALaterStage) {
        return lookingUp(isInALaterStage, (millis, _) -> millis);
    }

    private static Job lookingUp(boolean isInALaterStage, BiFunction<Long, Optional<String>, Long> result) {
        Pipeline pipeline = new Pipeline();
        Flow<String, Long> answered = asking(pipeline, 20);
        (isInALaterStage ? answered.byKey(Codecs.LONG).reduce("later", (_, millis) -> millis) : answered)
                .join(PLANS, _ -> "plan", result::apply)
                .to(StagedCounts.COUNTS);
        return pipeline.job();
    }

    private static Asking soonAfterABurst(Job code) {
        Asking job = new Asking(code);
        IntStream.rangeClosed(1, EVENTS).forEach(millis -> job.send("k" + millis, "" + millis));
        job.send("last", "9000");
        job.pass(6);
        return job;
    }

    private static Flow<String, Long> asking(Pipeline pipeline, int latenessMillis) {
        return pipeline.from(reading(latenessMillis))
                .byKey()
                .inTimeOrder()
                .<Long>process("asking", (key, millis, context, out) -> {
                    var _ = context.call(
                            ECHO,
                            key + " " + millis + " after " + context.state(LAST).orElse(0L));
                    context.state(LAST).set(Long.parseLong(millis));
                    out.accept(Long.parseLong(millis));
                });
    }
}
