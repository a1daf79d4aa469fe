package dev.tidewater.examples.metering;

import dev.tidewater.api.Codec;
import dev.tidewater.examples.metering.JsonObject.Name;

/** Writes a meter as its usage result. */
final class UsageCodec implements Codec<Meter> {
    private static final Name EVENTS = Name.of("events");
    private static final Name TOTAL_WH = Name.of("total_wh");
    private static final Name DAY_WH = Name.of("day_wh");
    private static final Name MONTH_WH = Name.of("month_wh");
    private static final Name LATE = Name.of("late");
    private static final Name VOLTAGE = Name.of("voltage");
    private static final Name SPIKE = Name.of("spike");
    private static final Name DIGEST = Name.of("digest");

    @Override
    public byte[] encode(Meter meter) {
        return new JsonObject()
                .number(EVENTS, meter.events)
                .number(TOTAL_WH, meter.totalWh)
                .number(DAY_WH, meter.dayWh)
                .number(MONTH_WH, meter.monthWh)
                .number(LATE, meter.late)
                .number(VOLTAGE, meter.voltage)
                .number(SPIKE, meter.spike)
                .hex(DIGEST, meter.digest)
                .finish();
    }

    @Override
    public Meter decode(byte[] bytes, int offset, int length) {
        throw new UnsupportedOperationException("a usage result is only part of a meter, and is never read back");
    }
}
