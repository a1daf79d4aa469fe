package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A job whose graph changes. Every version counts each key's events in its first stage and again in its last, and a {@link Shape}
 * says what else it has. An event is its key and its number among that key's events, and each stage adds a word.
 */
public final class Relay {
    public static final String EVENTS = Ledger.INPUT;
    public static final String EXTRAS = "extras";
    public static final String LATE_TOPIC = "late-events";

    /** {@code KEY NUMBER FIRST-COUNT VERSION LAST-COUNT}, and {@link #LATE} if the watermark had passed it. */
    public static final Output<String, String> TOTALS = Output.appends("totals", Codecs.STRING, Codecs.STRING);

    /** {@code KEY NUMBER FIRST-COUNT VERSION SIDE-COUNT} */
    public static final Output<String, String> SIDES = Output.appends("sides", Codecs.STRING, Codecs.STRING);

    /** {@code KEY NUMBER}, from a timer. */
    public static final Output<String, String> ECHOES = Output.appends("echoes", Codecs.STRING, Codecs.STRING);

    public static final String LATE = "late";

    private static final String FIRST = "a-first";
    private static final long ECHO_MILLIS = 300;
    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);

    /**
     * @param hops whether a stage stands between the first and the last
     * @param hasSide whether a stage beside the last counts the events too
     * @param echoes whether the first stage has timers
     * @param hasExtras whether a second input leads to the last stage
     */
    public record Shape(int version, boolean hops, boolean hasSide, boolean echoes, boolean hasExtras) {
        /** All that any version can drop. */
        public static final List<String> DROPS = List.of("hop", "side", EXTRAS, FIRST + ":timers");

        public boolean hasTheGraphOf(Shape other) {
            return equals(new Shape(version, other.hops, other.hasSide, other.echoes, other.hasExtras));
        }
    }

    private Relay() {}

    public static Job job(Shape shape, Partitioner partitioner) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> events = pipeline.from(reading(EVENTS, partitioner).named(FIRST));
        Flow<String, String> counted = counting("first", events).map(text -> text + " " + shape.version());
        if (shape.echoes()) {
            events.byKey().process("echo", echo()).to(ECHOES);
        }
        if (shape.hasSide()) {
            counting("side", counted).to(SIDES);
        }
        KeyedFlow<String, String> main = (shape.hops()
                        ? counted.byKey(Codecs.STRING).reduce("hop", (_, newer) -> newer)
                        : counted)
                .byKey(Codecs.STRING);
        Flow<String, String> totals = shape.hasExtras()
                ? main.connect(pipeline.from(reading(EXTRAS, partitioner)).byKey())
                        .process(
                                "last",
                                (_, either, context, out) -> out.accept(
                                        switch (either) {
                                            case Either.Left<String, String>(String event) -> total(event, context);
                                            case Either.Right<String, String>(String extra) ->
                                                extra + lateness(context);
                                        }))
                : main.process("last", (_, event, context, out) -> out.accept(total(event, context)));
        totals.inStage(stage -> stage.keeping(TOTAL)).to(TOTALS);
        return pipeline.job();
    }

    private static Stage.Builder<String, String> reading(String topic, Partitioner partitioner) {
        return Job.reading(topic, Codecs.STRING, Codecs.STRING)
                .partitionedBy(partitioner)
                .eventTime(EventTime.<String>ofRecords(Duration.ofMillis(1))
                        .allowingFutureTimes()
                        .lateTo(LATE_TOPIC));
    }

    /** Adds to each record how many its key has had. */
    private static Flow<String, String> counting(String name, Flow<String, String> flow) {
        return flow.byKey(Codecs.STRING)
                .aggregate(
                        name,
                        Aggregate.of(
                                Codecs.STRING,
                                () -> "0",
                                (before, text) -> text + " "
                                        + (Long.parseLong(before.substring(before.lastIndexOf(' ') + 1)) + 1)));
    }

    private static ProcessFunction<String, String, String> echo() {
        return new ProcessFunction<>() {
            @Override
            public void process(String key, String event, Context context, Consumer<String> out) {
                context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis() + ECHO_MILLIS)
                                .tagged(event));
            }

            @Override
            public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
                out.accept(timer.tag());
            }
        };
    }

    private static String total(String event, Context context) {
        long total = Objects.requireNonNullElse(context.state(TOTAL).get(), 0L) + 1;
        context.state(TOTAL).set(total);
        return event + " " + total + lateness(context);
    }

    private static String lateness(Context context) {
        return context.timestampMillis() > context.timers().watermarkMillis() ? "" : " " + LATE;
    }
}
