package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.byLetter;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.storage.schema.Compatibility;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PipelineTest {
    @Test
    void operatorsWithoutStateAndTheFirstWithStateShareTheSourcesStage() {
        Consumer<Pipeline> words = pipeline -> pipeline.from(topic("left"))
                .flatMap(line -> List.of(line.split(" ")))
                .filter(word -> !word.equals("a"))
                .map(String::length)
                .byKey()
                .aggregate("letters", Aggregate.sum(length -> length))
                .mapWithKey((key, sum) -> key + sum)
                .to(OUT, value -> "all");

        assertThat(Rig.job(words).stages()).hasSize(1);
        assertThat(new Rig(Disruption.NONE, words)
                        .send("left", "k", "to a sea", 1)
                        .results())
                .containsExactly("all k2", "all k5");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aTopicWithoutKeysIsReducedUnderAField(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(Job.reading("left", Codecs.STRING, Codecs.STRING)
                                .partitionedBy(Partitioner.NONE)))
                        .reduce("joined", String::concat)
                        .to(OUT));

        Stream.of("a1", "b1", "a2", "a3").forEach(value -> rig.send("left", null, value, 1));

        assertThat(rig.results()).containsExactly("a a1", "b b1", "a a1a2", "a a1a2a3");
    }

    @Test
    void aRecordWithNoNewKeyIsADeadLetterOfItsSource() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left").deadLetters("bad"))
                        .keyBy(value -> value.equals("nameless") ? null : value, Codecs.STRING, Codecs.STRING)
                        .reduce("joined", String::concat)
                        .to(OUT));

        assertThat(rig.send("left", "k", "nameless", 1)
                        .send("left", "k", "x", 1)
                        .results())
                .containsExactly("x x");
        assertThat(rig.harness.takeRejects("bad")).singleElement().asString().contains("joined");
    }

    @Test
    void stagesHaveTheSameNamesAndOrderHoweverTheCodeIsArranged() {
        Consumer<Pipeline> one = pipeline -> byLetter(pipeline.from(topic("left")))
                .reduce("z", String::concat)
                .byKey()
                .reduce("b", String::concat);
        Consumer<Pipeline> other =
                pipeline -> byLetter(pipeline.from(topic("right"))).reduce("y", String::concat);

        for (Job job : List.of(Rig.job(one.andThen(other)), Rig.job(other.andThen(one)))) {
            assertThat(job.stages()).map(Stage::input).containsExactly("left", "right", "y", "z", "b");
        }
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void aFunctionAndAWindowInOneStageEachGetTheirOwnTimers(Disruption disruption) {
        Rig rig = new Rig(disruption, pipeline -> {
            KeyedFlow<String, String> keyed = pipeline.from(topic("left")).byKey();
            keyed.process("echo", new Echo(5)).to(OUT);
            keyed.window(Windows.tumbling(ofMillis(10)))
                    .reduce("all", String::concat)
                    .map(Windowed::value)
                    .to(OUT);
        });

        rig.send("left", "k", "x", 1).send("left", "k", "y", 7).watermark(100);

        assertThat(rig.results()).containsExactly("k echo of x at 6", "k xy", "k echo of y at 12");
    }

    @ParameterizedTest
    @EnumSource(Disruption.class)
    void inTimeOrderGivesOneOrderHoweverRecordsArrive(Disruption disruption) {
        List<Rig.Event> events = Rig.events(1, 40, "left");
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> byLetter(pipeline.from(topic("left")))
                        .inTimeOrder()
                        .process(
                                "sorted",
                                (String _, String value, Context context, Consumer<String> out) ->
                                        out.accept(context.timestampMillis() + value))
                        .to(OUT));

        List<String> results = rig.send(events).watermark(Rig.END_OF_TIME).results();

        assertThat(results.stream().filter(result -> result.startsWith("a")))
                .containsExactlyElementsOf(events.stream()
                        .filter(event -> event.letter().equals("a"))
                        .sorted(Comparator.comparing(Rig.Event::time).thenComparing(Rig.Event::value))
                        .map(event -> "a " + event.time() + event.value())
                        .toList());
    }

    @Test
    void inTimeOrderAnInstantsRecordsComeBeforeItsTimersAndCanCancelThem() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .inTimeOrder()
                        .process("silence", new ProcessFunction<String, String, String>() {
                            @Override
                            public void process(String key, String value, Context context, Consumer<String> out) {
                                out.accept(value);
                                if (value.equals("start")) {
                                    context.timers().set(Timer.inEventTime(5));
                                } else if (value.equals("stop")) {
                                    context.timers().cancel(Timer.inEventTime(5));
                                }
                            }

                            @Override
                            public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
                                out.accept("timer");
                            }
                        })
                        .to(OUT));

        rig.send("left", "j", "other", 5).send("left", "j", "start", 1);
        rig.send("left", "k", "stop", 5).send("left", "k", "start", 2).watermark(100);

        assertThat(rig.results().stream().sorted(Comparator.comparing(result -> result.charAt(0))))
                .containsExactly("j start", "j other", "j timer", "k start", "k stop");
    }

    @Test
    void aRecordFromATimerInThePastIsNotSilentlyLost() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .filter(value -> !value.equals("~"))
                        .byKey()
                        .process("echo", new Echo(-500))
                        .byKey(Codecs.STRING)
                        .window(Windows.tumbling(ofMillis(10)))
                        .reduce("all", String::concat)
                        .inStage(stage -> stage.deadLetters("bad")));

        rig.watermark(1000).send("left", "k", "x", 1010);

        assertThat(rig.harness.takeRejects("bad")).singleElement().asString().contains("late at operator all");
    }

    @Test
    void aWindowWhoseResultIsRefusedHoldsItsRangeInsteadOfLosingItsRecords() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left").deadLetters("bad"))
                        .byKey()
                        .window(Windows.sliding(ofMillis(10), ofMillis(5)))
                        .aggregate("all", Aggregate.count())
                        .filter(_ -> {
                            throw new BadRecordException("unwelcome");
                        }));

        assertThatThrownBy(() -> rig.send("left", "k", "x", 1).watermark(100))
                .hasMessageContainingAll("operator all", "unwelcome");
    }

    @Test
    void mistakesAreRefusedWhenTheJobIsBuilt() {
        Windows seconds = Windows.tumbling(ofMillis(1000));
        refused(
                "needs a watermark and a place for its late events",
                pipeline -> byLetter(pipeline.from(topic("left").eventTime(EventTime.ofRecords(ofMillis(1)))))
                        .window(seconds)
                        .reduce("all", String::concat));
        refused(
                "two operators are called all",
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .reduce("all", String::concat)
                        .byKey()
                        .reduce("all", String::concat));
        refused(
                "give their codec to byKey",
                pipeline ->
                        pipeline.from(topic("left")).map(String::trim).byKey().reduce("all", String::concat));
        refused(
                "needs merging",
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .window(Windows.session(ofMillis(5)))
                        .aggregate("all", Aggregate.<String, String>of(Codecs.STRING, () -> "", String::concat)));
        refused("would share state and timers", pipeline -> {
            KeyedFlow<String, String> keyed = pipeline.from(topic("left")).byKey();
            keyed.process("one", new Echo(1));
            keyed.process("two", new Echo(2));
        });
        refused(
                "would lose records",
                pipeline -> sessions(
                        pipeline.from(topic("left").deadLetters("bad").onFailure(OnFailure.DEAD_LETTER)),
                        5,
                        Aggregate.count()));
        refused("read that with table", pipeline -> pipeline.from(topic("left").takingTombstones()));
        refused("would leave records out", _ -> Windows.sliding(ofMillis(1), ofMillis(2)));
    }

    @Test
    void anUpgradeIsRefusedIfAnOperatorCouldNotReadItsState() {
        ValueSpec<Long> own = new ValueSpec<>("own", Codecs.LONG);
        Ttl day = Ttl.inEventTime(Duration.ofDays(1));
        Aggregate<Object, Integer> small =
                Aggregate.of(Codecs.INT, () -> 0, (count, _) -> count + 1).merging(Integer::sum);
        Function<Consumer<Flow<String, String>>, JobSchema> schema = code -> JobSchema.of(
                Rig.job(pipeline -> code.accept(pipeline.from(topic("left").keeping(own)))), List.of());
        JobSchema running = schema.apply(flow -> sessions(flow, 5, Aggregate.count()));
        Function<Consumer<Flow<String, String>>, String> obstacle = code ->
                Compatibility.ofState(schema.apply(code), List.of(running)).orElse("");

        assertThat(obstacle.apply(flow -> sessions(flow.map(String::trim), 5, Aggregate.count())))
                .isEmpty();
        assertThat(obstacle.apply(flow -> sessions(flow, 6, Aggregate.count()))).contains("visits.sessions-5");
        assertThat(obstacle.apply(flow -> sessions(flow, 5, small))).contains("session/1 of int");
        assertThat(obstacle.apply(
                        flow -> sessions(flow.inStage(stage -> stage.expiring(own, day)), 5, Aggregate.count())))
                .contains("'own'");
    }

    @Test
    void anUpgradeThatSwapsTheSidesOfAJoinIsRefused() {
        assertThat(Compatibility.ofState(joined(false), List.of(joined(false)))).isEmpty();
        assertThat(Compatibility.ofState(joined(true), List.of(joined(false))).orElse(""))
                .contains("joins [right] with [left]");
    }

    private static JobSchema joined(boolean swapped) {
        Job job = Rig.job(pipeline -> {
            KeyedFlow<String, String> left = pipeline.from(topic("left")).byKey();
            KeyedFlow<String, String> right = pipeline.from(topic("right")).byKey();
            (swapped ? right : left)
                    .intervalJoin("pairs", swapped ? left : right, ofMillis(-5), ofMillis(5), String::concat);
        });
        return JobSchema.of(job, List.of());
    }

    private static void sessions(Flow<String, String> flow, long gap, Aggregate<Object, ?> aggregate) {
        flow.byKey().window(Windows.session(ofMillis(gap))).aggregate("visits", aggregate);
    }

    private static void refused(String message, Consumer<Pipeline> describe) {
        assertThatThrownBy(() -> Rig.job(describe)).hasMessageContaining(message);
    }

    private record Echo(long afterMillis) implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            context.timers()
                    .set(Timer.inEventTime(context.timestampMillis() + afterMillis)
                            .tagged(value));
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("echo of " + timer.tag() + " at " + timer.atMillis());
        }
    }
}
