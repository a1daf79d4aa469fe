package dev.tidewater.bench.check;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidewater.bench.oracle.AccountTotals;
import dev.tidewater.bench.oracle.Notice;
import dev.tidewater.bench.oracle.Usage;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the job's outputs strictly: fields may come in any order, but each exactly once and no others. */
final class Results {
    private static final JsonFactory JSON = new JsonFactory();
    private static final List<String> USAGE_FIELDS =
            List.of("events", "total_wh", "day_wh", "month_wh", "late", "voltage", "spike", "digest");
    private static final List<String> NOTICE_FIELDS = List.of("kind", "event", "slots", "wh", "seal");
    private static final List<String> TOTALS_FIELDS = List.of("total_wh", "digest", "readings");
    private static final List<String> HOUR_FIELDS = List.of("start", "readings", "total_wh");
    private static final List<String> KINDS = List.of("late", "voltage", "spike", "bill");
    private static final int ANOMALY_FIELDS = 2;
    private static final int HEX_DIGITS = 16;

    /** An account's result, with the number of readings of each of its meters. */
    record Totals(List<Long> readings, long totalWh, long digest) {}

    record Hour(long start, long readings, long totalWh) {}

    private Results() {}

    static Totals totals(byte @Nullable [] json) throws IOException {
        long[] values = new long[TOTALS_FIELDS.size() - 1 + AccountTotals.METERS];
        requireFirst(TOTALS_FIELDS.size(), TOTALS_FIELDS, read(json, TOTALS_FIELDS, values));
        return new Totals(Arrays.stream(values, 2, values.length).boxed().toList(), values[0], values[1]);
    }

    static Hour hour(byte @Nullable [] json) throws IOException {
        long[] values = new long[HOUR_FIELDS.size()];
        requireFirst(values.length, HOUR_FIELDS, read(json, HOUR_FIELDS, values));
        return new Hour(values[0], values[1], values[2]);
    }

    static Usage usage(byte @Nullable [] json) throws IOException {
        long[] values = new long[USAGE_FIELDS.size()];
        requireFirst(values.length, USAGE_FIELDS, read(json, USAGE_FIELDS, values));
        return new Usage(values[0], values[1], values[2], values[3], values[4], values[5], values[6], values[7]);
    }

    static Notice notice(byte @Nullable [] json) throws IOException {
        long[] values = new long[NOTICE_FIELDS.size()];
        int present = read(json, NOTICE_FIELDS, values);
        String kind = KINDS.get((int) values[0]);
        requireFirst(kind.equals("bill") ? values.length : ANOMALY_FIELDS, NOTICE_FIELDS, present);
        return new Notice(kind, values[1], values[2], values[3], values[4]);
    }

    /** Fills in the fields' values and returns a bit for each field that was there. With more values than fields, the last field is an array. */
    private static int read(byte @Nullable [] json, List<String> fields, long[] values) throws IOException {
        if (json == null) {
            throw new IOException("it has no value");
        }
        try (JsonParser parser = JSON.createParser(json)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new IOException("it is not an object");
            }
            int present = 0;
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                int field = fields.indexOf(name);
                if (field < 0 || (present & 1 << field) != 0) {
                    throw new IOException("field " + name + " is unknown or repeated");
                }
                present |= 1 << field;
                if (field == fields.size() - 1 && values.length > fields.size()) {
                    readArray(name, parser, values, field);
                } else {
                    values[field] = value(name, parser);
                }
            }
            if (parser.nextToken() != null) {
                throw new IOException("text follows the object");
            }
            return present;
        }
    }

    private static void readArray(String name, JsonParser parser, long[] values, int from) throws IOException {
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            throw new IOException("field " + name + " is no array");
        }
        for (int i = from; i < values.length; i++) {
            values[i] = value(name, parser);
        }
        if (parser.nextToken() != JsonToken.END_ARRAY) {
            throw new IOException("field " + name + " is too long");
        }
    }

    private static long value(String name, JsonParser parser) throws IOException {
        JsonToken token = parser.nextToken();
        boolean hex = name.equals("digest") || name.equals("seal");
        boolean kind = name.equals("kind");
        if (hex && token == JsonToken.VALUE_STRING && isLowerHex(parser.getText())) {
            return HexFormat.fromHexDigitsToLong(parser.getText());
        } else if (kind && KINDS.contains(parser.getText())) {
            return KINDS.indexOf(parser.getText());
        } else if (!hex && !kind && token == JsonToken.VALUE_NUMBER_INT) {
            return parser.getLongValue();
        }
        throw new IOException("field " + name + " cannot be " + parser.getText());
    }

    private static boolean isLowerHex(String text) {
        for (int i = 0; i < text.length(); i++) {
            char digit = text.charAt(i);
            if (!HexFormat.isHexDigit(digit) || Character.isUpperCase(digit)) {
                return false;
            }
        }
        return text.length() == HEX_DIGITS;
    }

    private static void requireFirst(int count, List<String> fields, int present) throws IOException {
        if (present != (1 << count) - 1) {
            throw new IOException("its fields should be " + fields.subList(0, count));
        }
    }
}
