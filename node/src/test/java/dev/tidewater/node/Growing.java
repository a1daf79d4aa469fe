package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;

/**
 * Counts each key's visits. With {@code graph=large} it also counts them by the second, counts them again in a second stage, and
 * copies two more inputs.
 */
public final class Growing implements JobProvider {
    @Override
    public String name() {
        return "growing";
    }

    @Override
    public Job job(Parameters parameters) {
        String graph = parameters.text("graph", "small");
        Pipeline pipeline = new Pipeline();
        Stage.Builder<String, String> source = Job.reading("visits", Codecs.STRING, Codecs.STRING);
        Flow<String, String> visits = pipeline.from(
                graph.equals("small")
                        ? source
                        : source.eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1))
                                .allowingFutureTimes()
                                .lateTo("late")));
        Flow<String, Long> counts = visits.byKey().aggregate("count", Aggregate.count());
        counts.map(String::valueOf).to(output("counts"));
        if (graph.equals("large")) {
            visits.byKey()
                    .window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate("per-second", Aggregate.count())
                    .map(window -> window.value().toString())
                    .to(output("seconds"));
            counts.byKey()
                    .aggregate("again", Aggregate.count())
                    .map(String::valueOf)
                    .to(output("recounts"));
            pipeline.from(Job.reading("extras", Codecs.STRING, Codecs.STRING)).to(output("copies"));
            pipeline.from(Job.reading("recent", Codecs.STRING, Codecs.STRING)).to(output("copies"));
        }
        return pipeline.job();
    }

    private static Output<String, String> output(String topic) {
        return Output.appends(topic, Codecs.STRING, Codecs.STRING);
    }
}
