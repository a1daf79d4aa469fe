package com.kestrel.metering;

import dev.tidewater.api.KeyWriter;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.SavepointWriter;
import dev.tidewater.api.StateGenerator;
import java.util.Locale;

/** Writes the benchmark's made-up history in this job's own format, as if each meter had sent a profile for each day. */
public final class History implements StateGenerator {
    private static final long SLOT_MILLIS = 900_000;
    private static final int DAY = 96;
    private static final int MIN_WH = 100;
    private static final int MAX_WH = 500;

    @Override
    public void generate(Parameters arguments, SavepointWriter savepoint) {
        long meters = arguments.integer("meters");
        long seed = arguments.integer("seed");
        long slots = arguments.integer("slots");
        long firstSlot = arguments.integer("first-slot");
        boolean isSparse = arguments.flag("sparse", false);
        for (long next = 0; next < meters && slots > 0; next++) {
            long number = next;
            String id = String.format(Locale.ROOT, "m%08d", number);
            savepoint.write("readings", id, state -> write(state, seed, number, firstSlot, slots, isSparse));
        }
    }

    /** Half of the first day, half of the day a week before the end, and the last day. */
    private static boolean isNearLiveReads(long index) {
        long day = index / DAY;
        return day == 34 || ((day == 0 || day == 28) && index % DAY < DAY / 2);
    }

    private static void write(KeyWriter state, long seed, long number, long firstSlot, long slots, boolean isSparse) {
        Meter meter = new Meter();
        for (long index = 0; index < slots; index++) {
            if (isSparse && !isNearLiveReads(index)) {
                continue;
            }
            if (index % DAY == 0) {
                meter.events++;
                meter.digest = mix(meter.digest, (firstSlot + index) * SLOT_MILLIS);
            }
            long draw = mix(seed, number << Integer.SIZE | index) >>> Integer.SIZE;
            long wh = MIN_WH + ((draw * (MAX_WH - MIN_WH + 1)) >>> Integer.SIZE);
            meter.digest = mix(meter.digest, wh);
            meter.totalWh += wh;
            if (index >= slots - DAY) {
                meter.dayWh += wh;
            }
            state.put(MeteringJob.SLOTS, firstSlot + index, new Slot(wh, mix(0, meter.digest)));
        }
        meter.monthWh = meter.totalWh;
        meter.newest = firstSlot + slots - 1;
        state.set(MeteringJob.METER, meter);
    }

    private static long mix(long h, long x) {
        long z = (h ^ x) + 0x9E3779B97F4A7C15L;
        z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
        z = (z ^ z >>> 27) * 0x94D049BB133111EBL;
        return z ^ z >>> 31;
    }
}
