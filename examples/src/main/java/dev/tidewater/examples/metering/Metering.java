package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.Stage;
import dev.tidewater.api.ValueSpec;
import org.jspecify.annotations.Nullable;

/** The metering job: events from {@code readings}, results to {@code usage}, anomalies and bills to {@code notices}. */
public final class Metering implements JobProvider {
    private static final Codec<String> METER_ID = new MeterIdCodec();

    static final ValueSpec<Meter> METER = new ValueSpec<>("meter", Meter.CODEC);
    static final MapSpec<Long, Slot> SLOTS = new MapSpec<>("slots", Codecs.LONG, Slot.CODEC);
    static final Output<String, Meter> USAGE = Output.upserts("usage", METER_ID, new UsageCodec());
    static final Output<String, byte[]> NOTICES = Output.appends("notices", METER_ID, Codecs.BYTES);

    @Override
    public String name() {
        return "metering";
    }

    @Override
    public Job job(Parameters parameters) {
        return meters().process(new MeteringFunction());
    }

    static Stage.Builder<String, Event> meters() {
        return Job.reading("readings", METER_ID, new EventCodec())
                .keeping(METER, SLOTS, FirstVersion.OUTLOOK)
                .writing(USAGE, NOTICES)
                .deadLetters("rejects")
                .answering(Metering::read);
    }

    private static byte @Nullable [] read(String id, KeyState state) {
        Meter meter = state.state(METER).get();
        return meter == null ? null : USAGE.valueCodec().encode(meter);
    }
}
