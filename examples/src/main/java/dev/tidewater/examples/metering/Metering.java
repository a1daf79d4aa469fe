package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.JobProvider;
import dev.tidewater.api.KeyState;
import dev.tidewater.api.MapSpec;
import dev.tidewater.api.Output;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.ValueState;
import dev.tidewater.examples.metering.Event.Profile;
import dev.tidewater.examples.metering.Event.Reading;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The metering job: events from {@code readings}, results to {@code usage}, anomalies and bills to {@code notices}. */
public final class Metering implements JobProvider {
    private static final ValueSpec<Meter> METER = new ValueSpec<>("meter", Meter.CODEC);
    private static final ValueSpec<List<Outlook.Past>> OUTLOOK = new ValueSpec<>("outlook", Outlook.CODEC);
    private static final MapSpec<Long, Slot> SLOTS = new MapSpec<>("slots", Codecs.LONG, Slot.CODEC);

    private static final Codec<String> METER_ID = new MeterIdCodec();
    private static final Output<String, Meter> USAGE = Output.upserts("usage", METER_ID, new UsageCodec());
    private static final Output<String, byte[]> NOTICES = Output.appends("notices", METER_ID, Codecs.BYTES);

    private static final int MIN_VOLTS = 207;
    private static final int MAX_VOLTS = 253;
    private static final int SPIKE_FACTOR = 4;

    @Override
    public String name() {
        return "metering";
    }

    @Override
    public Job job(Parameters parameters) {
        return Job.reading("readings", METER_ID, new EventCodec())
                .keeping(METER, OUTLOOK, SLOTS)
                .writing(USAGE, NOTICES)
                .deadLetters("rejects")
                .answering(Metering::read)
                .warmingUpOn(Samples::number)
                .process(Metering::process);
    }

    private static void process(String id, Event event, Context context) {
        ValueState<Meter> state = context.state(METER);
        Meter meter = Objects.requireNonNullElseGet(state.get(), Meter::new);
        History history = new History(id, meter, context.state(SLOTS), context.state(OUTLOOK));

        meter.events++;
        meter.absorb(event.ts());
        if (event instanceof Reading reading) {
            onReading(id, reading, meter, history, context);
        } else if (event instanceof Profile profile) {
            history.addAll(Slot.of(profile.ts()), profile.wh());
        } else {
            context.emit(NOTICES, id, Notices.bill(meter, history.kept()));
        }
        state.set(meter);
        context.emit(USAGE, id, meter);
    }

    private static void onReading(String id, Reading reading, Meter meter, History history, Context context) {
        long slot = Slot.of(reading.ts());
        long before = history.add(slot, reading.wh());
        long spikeWh = SPIKE_FACTOR * history.weekBefore(slot);

        history.lookAhead(reading.ts());
        if (reading.ts() < meter.lastTs) {
            meter.late++;
            context.emit(NOTICES, id, Notices.anomaly("late", meter));
        }
        meter.lastTs = Math.max(meter.lastTs, reading.ts());
        if (reading.volts() < MIN_VOLTS || reading.volts() > MAX_VOLTS) {
            meter.voltage++;
            context.emit(NOTICES, id, Notices.anomaly("voltage", meter));
        }
        if (spikeWh > 0 && before <= spikeWh && spikeWh < before + reading.wh()) {
            meter.spike++;
            context.emit(NOTICES, id, Notices.anomaly("spike", meter));
        }
    }

    private static byte @Nullable [] read(String id, KeyState state) {
        Meter meter = state.state(METER).get();
        return meter == null ? null : USAGE.valueCodec().encode(meter);
    }
}
