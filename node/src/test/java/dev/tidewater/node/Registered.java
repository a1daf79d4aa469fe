package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.codecs.RegistryCodec;
import java.time.Duration;

/** Copies the records that have the schema id 1, in event time. */
public final class Registered implements JobProvider {
    private static final Output<String, String> COPIES = Output.appends("copies", Codecs.STRING, Codecs.STRING);

    @Override
    public String name() {
        return "registered";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("events", Codecs.STRING, RegistryCodec.json(Codecs.STRING, 1))
                .eventTime(EventTime.ofRecords(Duration.ZERO))
                .writing(COPIES)
                .deadLetters("rejects")
                .process((key, value, context) -> context.emit(COPIES, key, value));
    }
}
