package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Numbers each key's events. Some events and timers throw every time, after writing and emitting, so only a skip gets past them. */
public final class Poisoned {
    public static final Output<String, String> RESULTS = Output.appends("results", Codecs.STRING, Codecs.STRING);

    /** The event time of every event of the {@link #hanging} job. */
    public static final long EVENT_MILLIS = 1_000_000;

    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);

    /** An event's value is its kind and a number of its own, as in "POISON 7". */
    public enum Kind {
        PLAIN,
        POISON,
        /** Sets two timers for the same moment, tagged "bad N", which throws, and "good N". */
        BOMB,
        /** Stands for one that would hang or kill its worker. */
        LETHAL
    }

    private Poisoned() {}

    /** @param onLethal is told of every call for a lethal event, even one ahead of its turn */
    public static Job job(Partitioner partitioner, Runnable onLethal) {
        return job(
                Job.reading(Ledger.INPUT, Codecs.STRING, Codecs.STRING).partitionedBy(partitioner), onLethal, _ -> {});
    }

    /**
     * The same with event time, and with a way to keep any call from returning.
     *
     * @param onCall is given the event, the timer's tag, or {@link #timestampOf} the event
     */
    public static Job hanging(Partitioner partitioner, Consumer<String> onCall) {
        EventTime<String> time = EventTime.of(
                event -> {
                    onCall.accept(timestampOf(event));
                    return EVENT_MILLIS;
                },
                Duration.ofSeconds(1));
        return job(
                Job.reading(Ledger.INPUT, Codecs.STRING, Codecs.STRING)
                        .partitionedBy(partitioner)
                        .eventTime(time),
                () -> {},
                onCall);
    }

    public static String timestampOf(String event) {
        return "the timestamp of " + event;
    }

    private static Job job(Stage.Builder<String, String> input, Runnable onLethal, Consumer<String> onCall) {
        return input.keeping(COUNT)
                .writing(RESULTS)
                .deadLetters(Ledger.DEAD_LETTERS)
                .onTimer((key, timer, context) -> {
                    context.emit(RESULTS, key, timer.tag());
                    onCall.accept(timer.tag());
                    if (timer.tag().startsWith("bad")) {
                        throw new IllegalStateException(timer.tag() + " went off");
                    }
                })
                .process((key, event, context) -> {
                    String[] words = event.split(" ", 2);
                    Kind kind = Kind.valueOf(words[0]);
                    if (kind == Kind.LETHAL) {
                        onLethal.run();
                    }
                    long count = context.state(COUNT).orElse(0L) + 1;
                    context.state(COUNT).set(count);
                    context.emit(RESULTS, key, event + " is number " + count);
                    onCall.accept(event);
                    if (kind == Kind.POISON) {
                        throw new IllegalStateException(event + " is poison");
                    }
                    if (kind == Kind.BOMB) {
                        for (String tag : List.of("bad " + words[1], "good " + words[1])) {
                            context.timers()
                                    .set(new Timer(Timer.Domain.PROCESSING_TIME, context.timestampMillis(), tag));
                        }
                    }
                });
    }
}
