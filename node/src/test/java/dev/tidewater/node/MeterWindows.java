package dev.tidewater.node;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.OutputRecord;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import java.time.Duration;

/** Counts the records of each JSON tree in windows of 100 ms. A record's value is its time. */
public final class MeterWindows implements JobProvider {
    @Override
    public String name() {
        return "windows";
    }

    @Override
    public Job job(Parameters parameters) {
        String out = parameters.text("out", "out");
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading("meters", JsonCodec.of(JsonNode.class), Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo(out + "-late")))
                .byKey()
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .aggregate("count", Aggregate.count())
                .toRecords(
                        Output.appends(out, Codecs.STRING, Codecs.STRING),
                        (meter, window) -> OutputRecord.of(
                                meter.get("unit") + " at " + window.startMillis(), "" + window.value()));
        return pipeline.job();
    }
}
