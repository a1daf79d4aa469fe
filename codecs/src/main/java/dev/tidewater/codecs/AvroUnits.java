package dev.tidewater.codecs;

import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** What a number or some bytes stand for. Avro resolves by the underlying types alone, and would move a decimal's point. */
final class AvroUnits {
    private static final String CONNECT_NAME = "connect.name";
    private static final String DECIMAL = "decimal";

    private static final Map<String, String> OF_CONNECT = Map.ofEntries(
            Map.entry("org.apache.kafka.connect.data.Decimal", DECIMAL),
            Map.entry("org.apache.kafka.connect.data.Date", "date"),
            Map.entry("org.apache.kafka.connect.data.Time", "time-millis"),
            Map.entry("org.apache.kafka.connect.data.Timestamp", "timestamp-millis"),
            Map.entry("io.debezium.time.Date", "date"),
            Map.entry("io.debezium.time.Time", "time-millis"),
            Map.entry("io.debezium.time.MicroTime", "time-micros"),
            Map.entry("io.debezium.time.NanoTime", "time-nanos"),
            Map.entry("io.debezium.time.Timestamp", "timestamp-millis"),
            Map.entry("io.debezium.time.MicroTimestamp", "timestamp-micros"),
            Map.entry("io.debezium.time.NanoTimestamp", "timestamp-nanos"),
            Map.entry("io.debezium.time.Year", "year"),
            Map.entry("io.debezium.data.Bits", "bits"));

    private AvroUnits() {}

    /** A side with no unit takes the other's word, as a plain {@code long} does for a timestamp. */
    static boolean differ(Schema written, Schema read) {
        if (isTextBeside(written, read) || isTextBeside(read, written)) {
            return true;
        }
        boolean haveKnownNames = connectUnitOf(written) != null && connectUnitOf(read) != null;
        return differ(unitOf(written), unitOf(read))
                || differ(written.getProp("logicalType"), read.getProp("logicalType"))
                || (!haveKnownNames && differ(written.getProp(CONNECT_NAME), read.getProp(CONNECT_NAME)));
    }

    private static boolean differ(@Nullable String written, @Nullable String read) {
        return written != null && read != null && !written.equals(read);
    }

    /** Avro takes text for bytes and bytes for text, but the digits of a decimal are not its bytes. */
    private static boolean isTextBeside(Schema text, Schema bytes) {
        return text.getType() == Schema.Type.STRING && bytes.getType() == Schema.Type.BYTES && unitOf(bytes) != null;
    }

    private static @Nullable String unitOf(Schema schema) {
        String logicalType = schema.getProp("logicalType");
        // Connect's names do not say whether a time is local.
        String unit = logicalType == null ? connectUnitOf(schema) : logicalType.replace("local-", "");
        return DECIMAL.equals(unit) ? unit + scaleOf(schema) : unit;
    }

    private static @Nullable String connectUnitOf(Schema schema) {
        return OF_CONNECT.get(Objects.requireNonNullElse(schema.getProp(CONNECT_NAME), ""));
    }

    private static String scaleOf(Schema decimal) {
        Object scale = decimal.getObjectProp("scale");
        if (scale == null && decimal.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters) {
            scale = parameters.get("scale");
        }
        return Objects.toString(scale, "0");
    }
}
