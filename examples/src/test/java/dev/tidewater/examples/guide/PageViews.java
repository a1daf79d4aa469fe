package dev.tidewater.examples.guide;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import java.time.Duration;

/** The first job of docs/tutorial.md. */
public final class PageViews implements JobProvider {
    public record Click(String page, boolean robot, long time) {}

    public record Views(long minute, long count) {}

    static final Codec<Click> CLICK = JsonCodec.of(Click.class);
    static final Output<String, Views> VIEWS = Output.appends("views", Codecs.STRING, JsonCodec.of(Views.class));

    @Override
    public String name() {
        return "page-views";
    }

    @Override
    public Job job(Parameters parameters) {
        Duration lateness = parameters.duration("lateness", Duration.ofSeconds(5));
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("clicks", Codecs.STRING, CLICK)
                        .eventTime(EventTime.of(Click::time, lateness).lateTo("late-clicks"))
                        .deadLetters("bad-clicks"))
                .filter(click -> !click.robot())
                .keyBy(Click::page, Codecs.STRING, CLICK)
                .window(Windows.tumbling(Duration.ofMinutes(1)))
                .aggregate("per-minute", Aggregate.count())
                .map(window -> new Views(window.startMillis(), window.value()))
                .to(VIEWS);
        return pipeline.job();
    }
}
