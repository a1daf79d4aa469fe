package dev.tidewater.examples.metering;

import static dev.tidewater.examples.metering.Metering.METER;
import static dev.tidewater.examples.metering.Metering.NOTICES;
import static dev.tidewater.examples.metering.Metering.SLOTS;
import static dev.tidewater.examples.metering.Metering.USAGE;

import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.examples.metering.Event.Profile;
import dev.tidewater.examples.metering.Event.Reading;
import java.util.Map;

/** Applies one event to one meter. It reads and writes what the rules say, when they say it, and leaves the rest to the engine. */
final class MeteringFunction implements KeyedFunction<String, Event> {
    private static final int MIN_VOLTS = 207;
    private static final int MAX_VOLTS = 253;
    private static final int SPIKE_FACTOR = 4;

    @Override
    public void process(String id, Event event, Context context) {
        Meter meter = context.state(METER).orElse(new Meter());
        MapState<Long, Slot> slots = context.state(SLOTS);
        FirstVersion.migrate(meter, context);
        meter.events++;
        meter.absorb(event.ts());
        if (event instanceof Reading reading) {
            onReading(id, reading, meter, slots, context);
        } else if (event instanceof Profile profile) {
            for (int i = 0; i < profile.wh().length; i++) {
                add(meter, slots, Slot.of(profile.ts()) + i, profile.wh()[i]);
            }
        } else {
            context.emit(NOTICES, id, Notices.bill(meter, slots.entries()));
        }
        context.state(METER).set(meter);
        context.emit(USAGE, id, meter);
    }

    private static void onReading(
            String id, Reading reading, Meter meter, MapState<Long, Slot> slots, Context context) {
        long slot = Slot.of(reading.ts());
        long before = add(meter, slots, slot, reading.wh());
        long spikeWh = SPIKE_FACTOR
                * slots.getOrDefault(slot - Slot.PER_WEEK, Slot.EMPTY).wh();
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

    /** Adds energy to a slot, and returns what it held before. */
    private static long add(Meter meter, MapState<Long, Slot> slots, long slot, long wh) {
        if (slot > meter.newest) {
            advance(meter, slots, slot);
        }
        meter.totalWh += wh;
        meter.absorb(wh);
        if (slot <= meter.newest - Slot.PER_MONTH) {
            return 0;
        }
        Slot before = slots.getOrDefault(slot, Slot.EMPTY);
        slots.put(slot, before.plus(wh, meter.digest));
        meter.monthWh += wh;
        if (slot > meter.newest - Slot.PER_DAY) {
            meter.dayWh += wh;
        }
        return before.wh();
    }

    /** Moves the day and the month forward, and takes what falls out of them off their sums. */
    private static void advance(Meter meter, MapState<Long, Slot> slots, long newest) {
        for (Map.Entry<Long, Slot> old : slots.entries(meter.newest - Slot.PER_DAY + 1, newest - Slot.PER_DAY + 1)) {
            meter.dayWh -= old.getValue().wh();
        }
        for (Map.Entry<Long, Slot> old :
                slots.entries(meter.newest - Slot.PER_MONTH + 1, newest - Slot.PER_MONTH + 1)) {
            meter.monthWh -= old.getValue().wh();
            slots.remove(old.getKey());
        }
        meter.newest = newest;
    }
}
