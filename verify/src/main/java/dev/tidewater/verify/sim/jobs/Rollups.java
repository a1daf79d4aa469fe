package dev.tidewater.verify.sim.jobs;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Partitioner;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.List;

/** A job of windows that are chained, and whose records are combined on the way. An event is its own time, and every result is a count of events. */
public final class Rollups {
    public static final String INPUT = Ledger.INPUT;
    public static final Output<String, Long> COUNTS = Output.appends("counts", Codecs.STRING, Codecs.LONG);
    public static final long LATENESS_MILLIS = 50;

    /** One of the job's operators. */
    public enum Level {
        KEY(100, 100),
        /** Chained to {@link #KEY}. */
        LONGER(400, 400),
        /** By a key's group, from the events. */
        GROUP(200, 200),
        /** By a key's group, from the timers of {@link #KEY}. */
        SLIDING(600, 200);

        public final long sizeMillis;
        public final long slideMillis;

        Level(long sizeMillis, long slideMillis) {
            this.sizeMillis = sizeMillis;
            this.slideMillis = slideMillis;
        }

        public String keyOf(String eventKey) {
            return this == KEY || this == LONGER ? eventKey : "g" + Math.floorMod(eventKey.hashCode(), 2);
        }

        public String resultKey(String key, long startMillis) {
            return this + " " + key + " " + startMillis;
        }

        private Windows windows() {
            return Windows.sliding(Duration.ofMillis(sizeMillis), Duration.ofMillis(slideMillis));
        }
    }

    /** So many events of a key. */
    public record Count(String key, long events) {}

    private Rollups() {}

    public static Job job(Partitioner partitioner) {
        Pipeline pipeline = new Pipeline();
        Flow<String, Long> events = pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.LONG)
                .partitionedBy(partitioner)
                .eventTime(EventTime.of(Long::longValue, Duration.ofMillis(LATENESS_MILLIS))
                        .lateTo("late")));
        Flow<String, Windowed<String, Long>> byKey =
                events.byKey().window(Level.KEY.windows()).aggregate("key", Aggregate.count());
        publish(Level.KEY, byKey);
        publish(
                Level.LONGER,
                byKey.chained().window(Level.LONGER.windows()).aggregate("longer", Aggregate.sum(Windowed::value)));
        addUpByGroup(Level.GROUP, events.mapWithKey((key, _) -> new Count(key, 1)));
        addUpByGroup(Level.SLIDING, byKey.map(window -> new Count(window.key(), window.value())));
        return pipeline.job();
    }

    private static void addUpByGroup(Level level, Flow<String, Count> counts) {
        publish(
                level,
                counts.keyBy(count -> level.keyOf(count.key()), Codecs.STRING, Codecs.record(Count.class))
                        .window(level.windows())
                        .aggregate(level.name(), Aggregate.sum(Count::events)));
    }

    private static void publish(Level level, Flow<String, Windowed<String, Long>> windows) {
        windows.toRecords(
                COUNTS,
                (key, window) ->
                        new OutputRecord<>(level.resultKey(key, window.startMillis()), window.value(), List.of()));
    }
}
