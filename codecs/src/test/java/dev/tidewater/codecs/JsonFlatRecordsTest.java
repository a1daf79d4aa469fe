package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.math.BigInteger;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonFlatRecordsTest {
    record Usage(@JsonProperty("total_wh") long totalWh, Integer volts, String digest) {}

    record Raw(@JsonRawValue String json) {}

    record Huge(BigInteger number) {}

    record Open(String name) {
        @JsonAnyGetter
        public Map<String, Integer> more() {
            return Map.of(name, 1);
        }
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    interface Tagged {}

    record Clash(String kind) implements Tagged {}

    @Test
    void aRecordOfNumbersAndTextNeedsNoSecondReading() {
        byte[] json = JsonCodec.of(Usage.class).encodeOutput(new Usage(7, 230, "ab"));

        assertThat(JsonFlatRecords.isFlat(Usage.class, JsonCodec.mapper().build()))
                .isTrue();
        assertThat(JsonFlatRecords.isShortAndPlain(json)).isTrue();
    }

    @Test
    void recordsThatOnlyLookFlatAreStillRefusedWhenNobodyCouldReadThem() {
        assertRefused(Raw.class, new Raw("{"));
        assertRefused(Huge.class, new Huge(BigInteger.TEN.pow(2000)));
        assertRefused(Usage.class, new Usage(7, 230, "x".repeat(StreamReadConstraints.DEFAULT_MAX_STRING_LEN + 1)));
        assertRefused(Open.class, new Open("name"));
        assertRefused(Clash.class, new Clash("x"));
    }

    private static <T> void assertRefused(Class<T> type, T value) {
        assertThatThrownBy(() -> JsonCodec.of(type).encodeOutput(value))
                .as(type.getSimpleName())
                .hasMessageContaining("could not be read again");
    }
}
