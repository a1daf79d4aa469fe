package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.codecs.JsonCodec;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Counts the records of each JSON key. With {@code timers=yes} it has event time and timers. */
public final class MeterTotals implements JobProvider {
    public record Meter(int site, int unit) {}

    private static final ValueSpec<Long> TOTAL = new ValueSpec<>("total", Codecs.LONG);

    @Override
    public String name() {
        return "totals";
    }

    @Override
    public Job job(Parameters parameters) {
        Output<String, String> out = Output.appends(parameters.text("out", "out"), Codecs.STRING, Codecs.STRING);
        Stage.Builder<Meter, String> stage =
                Job.reading(parameters.text("in", "meters"), JsonCodec.of(Meter.class), Codecs.STRING);
        if (parameters.text("timers", "no").equals("yes")) {
            // Its topic may have been made for the version with no event time, and so have no limit on timestamps.
            EventTime<String> time = EventTime.<String>ofRecords(Duration.ZERO).allowingFutureTimes();
            stage.eventTime(time).onTimer((_, _, _) -> {});
        }
        return stage.keeping(TOTAL)
                .answering((_, state) -> ("" + state.state(TOTAL).get()).getBytes(StandardCharsets.UTF_8))
                .writing(out)
                .process((meter, _, context) -> {
                    long total = context.state(TOTAL).orElse(0L) + 1;
                    context.state(TOTAL).set(total);
                    context.emit(out, "" + meter.unit(), "" + total);
                });
    }
}
