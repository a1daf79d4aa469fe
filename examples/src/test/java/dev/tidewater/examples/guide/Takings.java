package dev.tidewater.examples.guide;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.codecs.JsonCodec;
import java.time.Duration;

/** The second job of docs/tutorial.md. */
final class Takings {
    public record Ride(String station, long cents, long time) {}

    record Fare(String district, long cents) {}

    static final Codec<Ride> RIDE = JsonCodec.of(Ride.class);
    static final Output<String, String> TAKINGS = Output.appends("takings", Codecs.STRING, Codecs.STRING);

    private Takings() {}

    static Job job() {
        Pipeline pipeline = new Pipeline();
        Table<String, String> districts = pipeline.table(Job.reading("stations", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                        .idleAfter(Duration.ofSeconds(5))
                        .lateTo("late-stations")));

        pipeline.from(Job.reading("rides", Codecs.STRING, RIDE)
                        .eventTime(EventTime.of(Ride::time, Duration.ZERO).lateTo("late-rides")))
                .keyBy(Ride::station, Codecs.STRING, RIDE)
                .joinAsOf("place", districts, (ride, district) -> new Fare(district.orElse("unknown"), ride.cents()))
                .keyBy(Fare::district, Codecs.STRING, Codecs.record(Fare.class))
                .window(Windows.tumbling(Duration.ofHours(1)))
                .aggregate("hourly", Aggregate.sum(Fare::cents))
                .map(hour -> hour.value() + " cents")
                .to(TAKINGS);
        return pipeline.job();
    }
}
