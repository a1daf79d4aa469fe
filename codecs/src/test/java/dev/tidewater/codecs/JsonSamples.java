package dev.tidewater.codecs;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values of {@code json-of-f82a90be.tsv}, which has the key format, the fields and the bytes that that build gave each. */
final class JsonSamples {
    static final ObjectMapper MAPPER =
            JsonCodec.mapper().addModule(new JavaTimeModule()).build();

    record Times(ZonedDateTime zoned, OffsetDateTime offset, Instant instant, LocalDate day, Duration length) {}

    record Patterned(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mmXXX") ZonedDateTime at) {}

    record Mixed(long count, Long boxed, Object any, Map<String, Long> sums, Set<ZonedDateTime> times) {}

    private JsonSamples() {}

    static List<Object> all() {
        ZonedDateTime time = ZonedDateTime.parse("2027-01-01T00:30+01:00[Europe/Berlin]");
        LinkedHashMap<String, Long> backwards = new LinkedHashMap<>(Map.of("b", 1L));
        backwards.put("a", 2L);
        return List.of(
                time,
                backwards,
                new Times(time, time.toOffsetDateTime(), time.toInstant(), time.toLocalDate(), Duration.ofMillis(1500)),
                new Patterned(time),
                new Mixed(1, null, new BigDecimal("0.1"), backwards, Set.of(time, time.plusMonths(6))));
    }
}
