package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedResults.RESULTS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.controller.graph.Orders;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.storage.schema.KeyLayouts;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.jobs.Spellings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A source whose keys have several spellings gains its first state, which drops repeats. Each reading is sent in two spellings, so it has
 * two results before the change and one after it.
 */
class FirstStateTest {
    private static final ValueSpec<String> LAST = new ValueSpec<>("last", TEXT);
    private static final BroadcastTable<String, String> RATES = new BroadcastTable<>(StagedResults.ROWS, TEXT, TEXT);

    enum Shape {
        PLAIN,
        WITH_EVENT_TIME,
        ON_A_GROWN_TOPIC,
        BEFORE_A_JOIN,
        BEFORE_A_LOOKUP
    }

    private final List<String> refusals = new ArrayList<>();
    private int sent;

    @ParameterizedTest
    @EnumSource
    void theChangeRekeysItAndLosesAndRepeatsNothing(Shape shape) {
        StagedResults job = new StagedResults(readings(shape, false)) {};
        job.cluster.kafka().grow(INPUT, 2);
        job.startOneWorker();
        job.cluster.ensureWorkers(5);
        job.pass(15);
        job.operator.client().command(new Command.Rescale(5), _ -> {});
        job.pass(30);
        sendInBothSpellings(job, 20);
        if (shape == Shape.ON_A_GROWN_TOPIC) {
            job.cluster.kafka().grow(INPUT, 4);
            job.pass(60);
            sendInBothSpellings(job, 20);
        }

        assertThat(job.problems()).isEmpty();
        offer(job, readings(shape, true), 5);
        int before = sent;
        for (int second = 0; second < 60; second++) {
            job.write(INPUT, "key", "" + sent++);
            job.pass(1);
        }
        sendInBothSpellings(job, 20);
        job.whileAway(job.cluster.machines(), () -> sendInBothSpellings(job, 20));

        assertThat(refusals).isEmpty();
        assertThat(job.healthyResults(before + sent))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.concat(IntStream.range(0, before), IntStream.range(0, sent))
                                .mapToObj(Integer::toString)
                                .toList());
        assertThat(job.status().stages()).map(stage -> stage.name()).contains("in.as-sent");
    }

    @Test
    void oneThatHasKeptStateWithoutDeclaringItIsNotRekeyed() {
        StagedResults job = new StagedResults(byHand(Job.reading(INPUT, Spellings.ANY_CASE, TEXT)
                .eventTime(EventTime.ofRecords(Duration.ZERO))
                .onTimer((_, _, _) -> {}))) {};
        job.startOneWorker();
        job.write(INPUT, "key", "first");
        job.pass(10);
        Stage.Builder<String, String> withoutTimers =
                Job.reading(INPUT, Spellings.ANY_CASE, TEXT).eventTime(EventTime.ofRecords(Duration.ZERO));
        offer(job, byHand(withoutTimers), 1, new Orders("", 2, List.of("in:timers"), InputStarts.NONE));
        job.pass(60);
        job.whileAway(job.cluster.machines(), () -> {});
        assertThat(refusals).isEmpty();

        offer(job, byHand(withoutTimers.keeping(LAST)), 1, new Orders("next", 3, List.of(), InputStarts.NONE));
        job.pass(60);
        job.write(INPUT, "key", "second");
        job.pass(10);

        assertThat(job.results()).containsExactly("none", "first");
        assertThat(refusals.toString()).contains("--same-key-bytes in");
    }

    private void sendInBothSpellings(StagedResults job, int readings) {
        for (String key : StagedResults.keys(readings)) {
            job.write(INPUT, key, "" + sent);
            job.write(INPUT, key.toUpperCase(Locale.ROOT), "" + sent++);
        }
        job.pass(10);
    }

    private void offer(StagedResults job, Job next, int workers) {
        offer(job, next, workers, new Orders("next", 2, List.of(), InputStarts.NONE));
    }

    private void offer(StagedResults job, Job next, int workers, Orders orders) {
        Cluster.TOPICS.outputsOf(KeyLayouts.OF_NEW_JOB.applyTo(next, List.of())).stream()
                .filter(topic -> job.cluster.kafka().partitions(topic).isEmpty())
                .forEach(topic -> job.cluster.kafka().grow(topic, 3));
        job.cluster.deployEach(
                _ -> new Cluster.Build(next, orders.build(), refusals::add, orders), (_, why) -> refusals.add(why));
        job.restart(List.of(job.cluster.controllers().getLast()));
        IntStream.range(0, workers).forEach(number -> job.cluster.addWorker(orders.graphVersion() + "-" + number));
    }

    private static Job byHand(Stage.Builder<String, String> stage) {
        return stage.writing(RESULTS).process((key, value, context) -> {
            context.emit(RESULTS, key, context.state(LAST).orElse("none"));
            context.state(LAST).set(value);
        });
    }

    private static Job readings(Shape shape, boolean dropsRepeats) {
        Pipeline pipeline = new Pipeline();
        Stage.Builder<String, String> source = Job.reading(INPUT, Spellings.ANY_CASE, TEXT);
        if (shape == Shape.WITH_EVENT_TIME) {
            source.eventTime(EventTime.<String>ofRecords(Duration.ofMinutes(5)).lateTo("late"));
        }
        Flow<String, String> readings = pipeline.from(source);
        if (dropsRepeats) {
            readings = readings.byKey()
                    .<String>process("once", (_, reading, context, out) -> {
                        if (!reading.equals(context.state(LAST).get())) {
                            out.accept(reading);
                        }
                        context.state(LAST).set(reading);
                    })
                    .inStage(stage -> stage.keeping(LAST));
        }
        var byAccount = readings.keyBy(_ -> "account", TEXT, TEXT);
        if (shape == Shape.BEFORE_A_JOIN) {
            Table<String, String> plans = pipeline.table(Job.reading("plans", TEXT, TEXT));
            byAccount.join("planned", plans, (reading, _) -> reading).to(RESULTS);
        } else {
            Flow<String, String> last = byAccount.reduce("latest", (_, reading) -> reading);
            (shape == Shape.BEFORE_A_LOOKUP ? last.inStage(stage -> stage.readingBroadcast(RATES)) : last).to(RESULTS);
        }
        return pipeline.job();
    }
}
