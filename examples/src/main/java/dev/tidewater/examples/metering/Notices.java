package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** The JSON of notices. Nothing in it needs escaping, and they are rare enough for plain concatenation. */
final class Notices {
    private static final HexFormat HEX = HexFormat.of();

    private Notices() {}

    static byte[] anomaly(String kind, Meter meter) {
        return Codecs.STRING.encode("{\"kind\":\"" + kind + "\",\"event\":" + meter.events + "}");
    }

    static byte[] bill(Meter meter, List<Map.Entry<Long, Slot>> slots) {
        long seal = 0;
        for (Map.Entry<Long, Slot> slot : slots) {
            seal ^= slot.getValue().seal();
        }
        return Codecs.STRING.encode("{\"kind\":\"bill\",\"event\":" + meter.events
                + ",\"slots\":" + slots.size()
                + ",\"wh\":" + meter.monthWh
                + ",\"seal\":\"" + HEX.toHexDigits(seal) + "\"}");
    }
}
