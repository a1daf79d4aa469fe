package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import java.util.HexFormat;
import java.util.List;

/** The JSON that the job writes. Only usage is written often enough to need more than concatenation. */
final class Results {
    private static final HexFormat HEX = HexFormat.of();
    private static final JsonObject.Name EVENTS = JsonObject.Name.of("events");
    private static final JsonObject.Name TOTAL_WH = JsonObject.Name.of("total_wh");
    private static final JsonObject.Name DAY_WH = JsonObject.Name.of("day_wh");
    private static final JsonObject.Name MONTH_WH = JsonObject.Name.of("month_wh");
    private static final JsonObject.Name LATE = JsonObject.Name.of("late");
    private static final JsonObject.Name VOLTAGE = JsonObject.Name.of("voltage");
    private static final JsonObject.Name SPIKE = JsonObject.Name.of("spike");
    private static final JsonObject.Name DIGEST = JsonObject.Name.of("digest");

    private Results() {}

    static byte[] usage(Meter meter) {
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

    static byte[] anomaly(String kind, Meter meter) {
        return Codecs.STRING.encode("{\"kind\":\"" + kind + "\",\"event\":" + meter.events + "}");
    }

    static byte[] bill(Meter meter, List<Slot> slots) {
        long seal = 0;
        for (Slot slot : slots) {
            seal ^= slot.seal();
        }
        return Codecs.STRING.encode("{\"kind\":\"bill\",\"event\":" + meter.events
                + ",\"slots\":" + slots.size()
                + ",\"wh\":" + meter.monthWh
                + ",\"seal\":\"" + HEX.toHexDigits(seal) + "\"}");
    }
}
