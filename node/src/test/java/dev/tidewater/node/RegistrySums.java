package dev.tidewater.node;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.codecs.SchemaRegistry;
import dev.tidewater.codecs.SchemaRegistryCodec;
import java.time.Duration;

/** Sums each key's usage in event time, with one registry's codec for its input, its state and its output. */
public final class RegistrySums implements JobProvider {
    public record Usage(long units) {}

    @Override
    public String name() {
        return "sums";
    }

    @Override
    public Job job(Parameters parameters) {
        SchemaRegistryCodec<Usage> codec = JsonCodec.of(Usage.class).in(SchemaRegistry.at(parameters.text("registry")));
        ValueSpec<Usage> total = new ValueSpec<>("total", codec);
        Output<String, Usage> sums = Output.appends("sums", Codecs.STRING, codec);
        return Job.reading("usage", Codecs.STRING, codec)
                .eventTime(EventTime.ofRecords(Duration.ofHours(1)))
                .keeping(total)
                .writing(sums)
                .deadLetters("rejects")
                .process((key, usage, context) -> {
                    Usage before = context.state(total).get();
                    Usage after = new Usage(usage.units() + (before == null ? 0 : before.units()));
                    context.state(total).set(after);
                    context.emit(sums, key, after);
                });
    }
}
