package dev.tidewater.testkit.flow;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.testkit.Disruption;
import dev.tidewater.testkit.JobHarness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A pipeline over the topics {@code left} and {@code right}, whose results are lines of text in {@code out}. */
final class Rig {
    static final long LATENESS = 20;
    static final long END_OF_TIME = 1_000_000;
    static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);

    /** Its value starts with one letter, by which tests re-key it. */
    record Event(String topic, String key, String value, long time) {
        String letter() {
            return value.substring(0, 1);
        }
    }

    final JobHarness harness;
    private final List<String> topics;

    Rig(Disruption disruption, int partitions, Consumer<Pipeline> describe) {
        harness = JobHarness.start(() -> job(describe), disruption, partitions);
        topics = job(describe).stages().stream()
                .filter(stage -> !stage.isInternal())
                .map(Stage::input)
                .toList();
    }

    Rig(Disruption disruption, Consumer<Pipeline> describe) {
        this(disruption, 1, describe);
    }

    static Job job(Consumer<Pipeline> describe) {
        Pipeline pipeline = new Pipeline();
        describe.accept(pipeline);
        return pipeline.job();
    }

    static Stage.Builder<String, String> topic(String name) {
        return topic(name, 0);
    }

    static Stage.Builder<String, String> topic(String name, long allowedLatenessMillis) {
        return Job.reading(name, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofMillis(LATENESS))
                        .allowingLateness(Duration.ofMillis(allowedLatenessMillis))
                        .lateTo("late"));
    }

    static KeyedFlow<String, String> byLetter(Flow<String, String> flow) {
        return flow.keyBy(value -> value.substring(0, 1), Codecs.STRING, Codecs.STRING);
    }

    /** Out of order but never late, with many equal timestamps and some pauses. */
    static List<Event> events(long seed, int count, String... topics) {
        Random random = new Random(seed);
        List<Event> events = new ArrayList<>();
        long now = 100;
        for (int i = 0; i < count; i++) {
            now += random.nextInt(12) == 0 ? random.nextInt(40) : random.nextInt(3);
            events.add(new Event(
                    topics[random.nextInt(topics.length)],
                    "k" + random.nextInt(6),
                    (char) ('a' + random.nextInt(2)) + "" + random.nextInt(1000),
                    now - random.nextLong(LATENESS + 1)));
        }
        return events;
    }

    Rig send(String topic, String key, String value, long time) {
        harness.input(topic, Codecs.STRING, Codecs.STRING).send(key, value, time);
        return this;
    }

    Rig send(List<Event> events) {
        events.forEach(event -> send(event.topic(), event.key(), event.value(), event.time()));
        return this;
    }

    /** Moves every partition's watermark to a time, with records under keys of their own. */
    Rig watermark(long time) {
        harness.atOnce(() -> topics.forEach(
                topic -> IntStream.range(0, 12).forEach(i -> send(topic, "~" + i, "~", time + LATENESS + 1))));
        return this;
    }

    /** New results as "key value", but for those that {@link #watermark} caused under its own keys. */
    List<String> results() {
        return harness.take(OUT).stream()
                .filter(result -> !result.getKey().startsWith("~"))
                .map(result -> result.getKey() + " " + result.getValue())
                .toList();
    }

    /** How many entries a map has, whatever its codecs. */
    int cells(String stage, String key, String state) {
        return harness.state(
                stage,
                key,
                states -> states.state(new MapSpec<>(state, Codecs.BYTES, Codecs.BYTES))
                        .entries()
                        .size());
    }

    boolean hasValue(String stage, String key, String state) {
        return harness.state(
                        stage,
                        key,
                        states -> states.state(new ValueSpec<>(state, Codecs.BYTES))
                                .get())
                != null;
    }
}
