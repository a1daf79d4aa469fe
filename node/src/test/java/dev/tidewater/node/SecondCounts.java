package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;

/** Counts all records by the second that their value names. Its two stages both have state and timers. */
public final class SecondCounts implements JobProvider {
    @Override
    public String name() {
        return "seconds";
    }

    @Override
    public Job job(Parameters parameters) {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(parameters.text("input", "ticks"), Codecs.STRING, Codecs.STRING)
                        .named("ticks")
                        .deadLetters("rejects")
                        .eventTime(EventTime.<String>of(second -> 1000 * Long.parseLong(second), Duration.ZERO)
                                .lateTo("rejects")))
                .byKey()
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate("per-key", Aggregate.count())
                .map(window -> window.value().toString())
                .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING)
                .window(Windows.tumbling(Duration.ofSeconds(1)))
                .aggregate("keys", Aggregate.count())
                .map(window -> window.startMillis() / 1000 + ":" + window.value())
                .to(Output.appends("counts", Codecs.STRING, Codecs.STRING));
        return pipeline.job();
    }
}
