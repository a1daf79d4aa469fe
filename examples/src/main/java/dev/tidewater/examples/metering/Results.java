package dev.tidewater.examples.metering;

import dev.tidewater.api.Codecs;
import java.util.HexFormat;
import java.util.List;

/**
 * The JSON that the job writes. Nothing in it needs escaping, and plain concatenation proved faster than both a library
 * and a byte-level writer: see {@code journal/metering-json.md}.
 */
final class Results {
    private static final HexFormat HEX = HexFormat.of();

    private Results() {}

    static byte[] usage(Meter meter) {
        return Codecs.STRING.encode("{\"events\":" + meter.events
                + ",\"total_wh\":" + meter.totalWh
                + ",\"day_wh\":" + meter.dayWh
                + ",\"month_wh\":" + meter.monthWh
                + ",\"late\":" + meter.late
                + ",\"voltage\":" + meter.voltage
                + ",\"spike\":" + meter.spike
                + ",\"digest\":\"" + HEX.toHexDigits(meter.digest) + "\"}");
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
