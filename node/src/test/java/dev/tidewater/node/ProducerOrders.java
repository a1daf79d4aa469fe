package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Timer;
import java.time.Duration;
import java.util.Objects;

/**
 * Checks that each producer's events of a key are numbered in a row, and counts each key's events by the second. An event is
 * {@code PRODUCER NUMBER MILLIS}.
 */
public final class ProducerOrders implements JobProvider {
    private static final MapSpec<String, Long> LAST = new MapSpec<>("last", Codecs.STRING, Codecs.LONG);
    private static final MapSpec<Long, Long> SECONDS = new MapSpec<>("seconds", Codecs.LONG, Codecs.LONG);
    private static final Output<String, String> OUT = Output.appends("results", Codecs.STRING, Codecs.STRING);

    @Override
    public String name() {
        return "orders";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("events", Codecs.STRING, Codecs.STRING)
                .keeping(LAST, SECONDS)
                .writing(OUT)
                .deadLetters("rejects")
                .eventTime(EventTime.<String>of(ProducerOrders::millisOf, Duration.ZERO)
                        .lateTo("rejects"))
                .onTimer((key, timer, context) -> {
                    long second = timer.atMillis() / 1000;
                    context.emit(
                            OUT,
                            key,
                            "second " + second + " " + context.state(SECONDS).get(second));
                    context.state(SECONDS).remove(second);
                })
                .process((key, event, context) -> {
                    String[] words = event.split(" ", -1);
                    long last = Objects.requireNonNullElse(context.state(LAST).get(words[0]), 0L);
                    context.state(LAST).put(words[0], Long.parseLong(words[1]));
                    context.emit(OUT, key, "event " + words[0] + " " + words[1] + " after " + last);
                    long second = millisOf(event) / 1000;
                    context.state(SECONDS)
                            .put(
                                    second,
                                    Objects.requireNonNullElse(
                                                    context.state(SECONDS).get(second), 0L)
                                            + 1);
                    context.timers().set(Timer.inEventTime(1000 * second + 999));
                });
    }

    private static long millisOf(String event) {
        return Long.parseLong(event.substring(event.lastIndexOf(' ') + 1));
    }
}
