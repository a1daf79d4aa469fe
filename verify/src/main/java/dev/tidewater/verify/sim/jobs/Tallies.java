package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.Objects;

/**
 * Numbers each key's events, and with event time also counts them in windows. An event is {@code ID MILLIS}. A result is
 * {@code event ID COUNT} or {@code window END COUNT}, and a second stage, if there is one, numbers the results once more.
 */
public final class Tallies {
    public static final String INPUT = "tallied";
    public static final String RESULTS = "tallies";
    public static final String REJECTS = "not-tallied";

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final MapSpec<Long, Long> WINDOWS = new MapSpec<>("windows", Codecs.LONG, Codecs.LONG);
    private static final Output<String, String> OUT = Output.appends(RESULTS, Codecs.STRING, Codecs.STRING);
    private static final Output<String, String> BETWEEN = Output.internal("numbering", Codecs.STRING, Codecs.STRING);

    /** @param windowMillis 0 for a job without event time */
    public record Shape(long windowMillis, boolean twoStages) {
        public boolean isTimed() {
            return windowMillis > 0;
        }

        public long windowEnd(long millis) {
            return millis - Math.floorMod(millis, windowMillis) + windowMillis - 1;
        }
    }

    private Tallies() {}

    public static Job job(Shape shape, Partitioner partitioner) {
        Output<String, String> next = shape.twoStages() ? BETWEEN : OUT;
        Stage.Builder<String, String> first = Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .partitionedBy(partitioner)
                .keeping(COUNT, WINDOWS)
                .deadLetters(REJECTS)
                .writing(next);
        if (shape.isTimed()) {
            first = first.eventTime(EventTime.<String>of(Tallies::millisOf, Duration.ZERO)
                            .lateTo(REJECTS))
                    .onTimer((key, timer, context) -> {
                        context.emit(
                                next,
                                key,
                                "window " + timer.atMillis() + " "
                                        + context.state(WINDOWS).get(timer.atMillis()));
                        context.state(WINDOWS).remove(timer.atMillis());
                    });
        }
        Job job = first.process((key, event, context) -> {
            context.emit(next, key, "event " + idOf(event) + " " + count(context));
            if (shape.isTimed()) {
                long end = shape.windowEnd(millisOf(event));
                context.state(WINDOWS)
                        .put(
                                end,
                                Objects.requireNonNullElse(
                                                context.state(WINDOWS).get(end), 0L)
                                        + 1);
                context.timers().set(Timer.inEventTime(end));
            }
        });
        return shape.twoStages()
                ? job.then(Job.reading(BETWEEN)
                        .keeping(COUNT)
                        .writing(OUT)
                        .process((key, result, context) -> context.emit(OUT, key, result + " " + count(context))))
                : job;
    }

    public static int idOf(String event) {
        return Integer.parseInt(event.substring(0, event.indexOf(' ')));
    }

    private static long millisOf(String event) {
        return Long.parseLong(event.substring(event.indexOf(' ') + 1));
    }

    private static long count(Context context) {
        long count = context.state(COUNT).orElse(0L) + 1;
        context.state(COUNT).set(count);
        return count;
    }
}
