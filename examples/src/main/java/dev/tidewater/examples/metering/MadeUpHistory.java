package dev.tidewater.examples.metering;

import dev.tidewater.api.KeyWriter;
import dev.tidewater.api.Parameters;
import dev.tidewater.api.SavepointWriter;
import dev.tidewater.api.StateGenerator;
import java.util.Locale;

/**
 * Gives each meter the state that it would have after a profile for each day of a made-up history. The benchmarks import it in place of
 * sending those profiles.
 */
public final class MadeUpHistory implements StateGenerator {
    private static final int MIN_WH = 100;
    private static final int MAX_WH = 500;

    @Override
    public void generate(Parameters arguments, SavepointWriter savepoint) {
        long meters = arguments.integer("meters");
        long seed = arguments.integer("seed", 1);
        long slots = arguments.integer("slots", Slot.PER_MONTH);
        long firstSlot = arguments.integer("first-slot");
        boolean isSparse = arguments.flag("sparse", false);
        if (slots < 0 || slots > Slot.PER_MONTH) {
            throw new IllegalArgumentException("a meter keeps from 0 to " + Slot.PER_MONTH + " slots, not " + slots);
        }
        for (long next = 0; next < meters && slots > 0; next++) {
            long number = next;
            savepoint.write(
                    "readings",
                    String.format(Locale.ROOT, "m%08d", number),
                    state -> write(state, seed, number, firstSlot, slots, isSparse));
        }
    }

    /** Half of the first day, half of the day a week before the end, and the last day. */
    private static boolean isNearLiveReads(long index) {
        long day = index / Slot.PER_DAY;
        return day == 34 || ((day == 0 || day == 28) && index % Slot.PER_DAY < Slot.PER_DAY / 2);
    }

    private static void write(KeyWriter state, long seed, long number, long firstSlot, long slots, boolean isSparse) {
        Meter meter = new Meter();
        for (long index = 0; index < slots; index++) {
            if (isSparse && !isNearLiveReads(index)) {
                continue;
            }
            if (index % Slot.PER_DAY == 0) {
                meter.events++;
                meter.absorb((firstSlot + index) * Slot.MILLIS);
            }
            long draw = Meter.mix(seed, number << Integer.SIZE | index) >>> Integer.SIZE;
            long wh = MIN_WH + ((draw * (MAX_WH - MIN_WH + 1)) >>> Integer.SIZE);
            meter.absorb(wh);
            meter.totalWh += wh;
            if (index >= slots - Slot.PER_DAY) {
                meter.dayWh += wh;
            }
            state.put(Metering.SLOTS, firstSlot + index, Slot.EMPTY.plus(wh, meter.digest));
        }
        meter.monthWh = meter.totalWh;
        meter.newest = firstSlot + slots - 1;
        state.set(Metering.METER, meter);
    }
}
