package dev.tidewater.verify.chaos.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.util.Optional;

/** A meter's state as results and reads show it. */
public record Usage(
        long events, long totalWh, long dayWh, long monthWh, long late, long voltage, long spike, String digest) {
    static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    static Optional<Usage> parse(String json) {
        try {
            return Optional.ofNullable(JSON.readValue(json, Usage.class));
        } catch (JsonProcessingException _) {
            return Optional.empty();
        }
    }

    /** Zero for anything that is not a result, such as the body of a 404. */
    public static long eventsIn(String json) {
        return parse(json).map(Usage::events).orElse(0L);
    }
}
