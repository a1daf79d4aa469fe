package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windowed;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;

/** Counts each key's events by the tenth of a second, chains a window of a second to that, and adds up all keys. An event is its own time. */
public final class ChainedCounts implements JobProvider {
    @Override
    public String name() {
        return "chained-counts";
    }

    @Override
    public Job job(Parameters parameters) {
        Windows seconds = Windows.tumbling(Duration.ofSeconds(1));
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("events", Codecs.STRING, Codecs.LONG)
                        .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo("late")))
                .byKey()
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .aggregate("tenths", Aggregate.count())
                .chained()
                .window(seconds)
                .aggregate("seconds", Aggregate.sum(Windowed::value))
                .map(Windowed::value)
                .keyBy(count -> "all", Codecs.STRING, Codecs.LONG)
                .window(seconds)
                .reduce("totals", Long::sum)
                .map(window -> window.startMillis() + "=" + window.value())
                .to(Output.appends("counts", Codecs.STRING, Codecs.STRING));
        return pipeline.job();
    }
}
