package dev.tidewater.examples.metering;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.examples.metering.Event.Bill;
import dev.tidewater.examples.metering.Event.Profile;
import dev.tidewater.examples.metering.Event.Reading;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Reads an event from any JSON, or says what is wrong with it. */
final class EventParser {
    /** Jackson would refuse a sound event once the names in other events had crowded its table. */
    private static final JsonFactory JSON = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();

    private static final Set<String> FIELDS = Set.of("ts", "wh", "volts", "profile", "bill");
    private static final long NOT_AN_INTEGER = -1;

    private final JsonParser json;
    private final List<String> seen = new ArrayList<>();
    private long ts = NOT_AN_INTEGER;
    private long wh = NOT_AN_INTEGER;
    private long volts = NOT_AN_INTEGER;
    private int[] profile = {};

    private EventParser(JsonParser json) {
        this.json = json;
    }

    static Event parse(byte[] bytes, int offset, int length) {
        try (JsonParser json = JSON.createParser(bytes, offset, length)) {
            return new EventParser(json).readEvent();
        } catch (JsonProcessingException e) {
            throw new BadRecordException("the value is not JSON: " + e.getOriginalMessage());
        } catch (IOException e) {
            throw new BadRecordException("the value is not JSON: " + e.getMessage());
        }
    }

    private Event readEvent() throws IOException {
        require(json.nextToken() == JsonToken.START_OBJECT, "the value must be a JSON object");
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            if (FIELDS.contains(name)) {
                readField(name);
            }
            json.skipChildren();
        }
        require(json.nextToken() == null, "there is text after the object");

        boolean isReading = seen.contains("wh");
        boolean isProfile = seen.contains("profile");
        boolean isBill = seen.contains("bill");
        require(
                isReading ? !isProfile && !isBill : isProfile != isBill,
                "an event must have exactly one of wh, profile and bill");
        inRange("ts", ts, Event.MAX_TS);
        if (isReading) {
            return new Reading(
                    ts, (int) inRange("wh", wh, Event.MAX_WH), (int) inRange("volts", volts, Event.MAX_VOLTS));
        }
        return isProfile ? new Profile(ts, profile) : new Bill(ts);
    }

    /** Numbers are judged later, because a kind that does not use {@code volts} may have anything there. */
    private void readField(String name) throws IOException {
        if (seen.contains(name)) {
            throw new BadRecordException(name + " appears twice");
        }
        seen.add(name);
        switch (name) {
            case "ts" -> ts = readInteger();
            case "wh" -> wh = readInteger();
            case "volts" -> volts = readInteger();
            case "profile" -> profile = readProfile();
            default -> require(json.currentToken() == JsonToken.VALUE_TRUE, "bill must be true");
        }
    }

    private int[] readProfile() throws IOException {
        String rule = "profile must be an array of 1 to " + Slot.PER_DAY + " energies";
        require(json.currentToken() == JsonToken.START_ARRAY, rule);
        int[] energies = new int[Slot.PER_DAY];
        int count = 0;
        while (json.nextToken() != JsonToken.END_ARRAY) {
            require(count < energies.length, rule);
            energies[count++] = (int) inRange("each energy of a profile", readInteger(), Event.MAX_WH);
        }
        require(count > 0, rule);
        return Arrays.copyOf(energies, count);
    }

    private long readInteger() throws IOException {
        boolean plainDigits = json.currentToken() == JsonToken.VALUE_NUMBER_INT
                && json.getTextCharacters()[json.getTextOffset()] != '-'
                && json.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        return plainDigits ? json.getLongValue() : NOT_AN_INTEGER;
    }

    private static long inRange(String what, long value, long max) {
        if (value == NOT_AN_INTEGER || value > max) {
            throw new BadRecordException(what + " must be an integer from 0 to " + max);
        }
        return value;
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new BadRecordException(rule);
        }
    }
}
