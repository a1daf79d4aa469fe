package dev.tidewater.verify.chaos.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Which input records are events, and which belong in {@code rejects}. */
public final class InputRules {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Set<String> KINDS = Set.of("wh", "profile", "bill");
    private static final Set<String> UNREPEATABLE = Set.of("ts", "wh", "volts", "profile", "bill");
    private static final long MAX_TS = 1L << 53;
    private static final long MAX_WH = 1_000_000_000;
    private static final long MAX_VOLTS = 1000;
    private static final int MAX_PROFILE = 96;
    private static final int MIN_KEPT_BYTES = 1_000_000;

    private InputRules() {}

    public static int partitionOf(String key, int partitions) {
        return Utils.toPositive(Utils.murmur2(key.getBytes(ISO_8859_1))) % partitions;
    }

    /**
     * What a dead letter must keep of a value. One that its topic has no room for may lose its end, but not before the topic's
     * limit is near, and it must say how long it was.
     */
    public static @Nullable String keptOf(@Nullable String value, long wholeLength) {
        return value == null || wholeLength <= MIN_KEPT_BYTES
                ? value
                : value.substring(0, Math.min(value.length(), MIN_KEPT_BYTES)) + "... of " + wholeLength;
    }

    public static @Nullable String keptOf(@Nullable String value) {
        return value == null ? null : keptOf(value, value.length());
    }

    public static boolean isEvent(@Nullable String key, @Nullable String value, int partition, int partitions) {
        return eventOf(key, value, partition, partitions).isPresent();
    }

    static Optional<Event> eventOf(@Nullable String key, @Nullable String value, int partition, int partitions) {
        if (key == null
                || key.isEmpty()
                || value == null
                || !isUtf8(key)
                || partitionOf(key, partitions) != partition) {
            return Optional.empty();
        }
        try {
            return Optional.of(eventOf(fieldsOf(value)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static boolean isUtf8(String key) {
        byte[] bytes = key.getBytes(ISO_8859_1);
        return Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8));
    }

    private static Map<String, JsonNode> fieldsOf(String value) throws IOException {
        Map<String, JsonNode> fields = new HashMap<>();
        try (JsonParser parser = JSON.createParser(value)) {
            require(parser.nextToken() == JsonToken.START_OBJECT);
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                require(fields.put(name, parser.readValueAsTree()) == null || !UNREPEATABLE.contains(name));
            }
            require(parser.nextToken() == null);
        }
        return fields;
    }

    private static Event eventOf(Map<String, JsonNode> fields) throws IOException {
        require(KINDS.stream().filter(fields::containsKey).count() == 1);
        long ts = integer(fields.get("ts"), MAX_TS);
        JsonNode bill = fields.get("bill");
        if (bill != null) {
            require(bill.booleanValue());
            return new Event.Bill(ts);
        }
        JsonNode profile = fields.get("profile");
        if (profile == null) {
            return new Event.Reading(ts, integer(fields.get("wh"), MAX_WH), integer(fields.get("volts"), MAX_VOLTS));
        }
        require(profile.isArray() && !profile.isEmpty() && profile.size() <= MAX_PROFILE);
        List<Long> energies = new ArrayList<>();
        for (JsonNode energy : profile) {
            energies.add(integer(energy, MAX_WH));
        }
        return new Event.Profile(ts, energies);
    }

    private static long integer(@Nullable JsonNode node, long max) throws IOException {
        long value = node != null && node.isIntegralNumber() && node.canConvertToLong() ? node.longValue() : -1;
        require(value >= 0 && value <= max);
        return value;
    }

    private static void require(boolean condition) throws IOException {
        if (!condition) {
            throw new IOException("not an event");
        }
    }
}
