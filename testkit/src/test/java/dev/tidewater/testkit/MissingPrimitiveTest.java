package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.codecs.JsonCodec;
import dev.tidewater.engine.KnownBug;
import org.junit.jupiter.api.Test;

/** What is left of TF5. The part that is fixed is in {@code JsonInputsTest}. */
class MissingPrimitiveTest {
    static final class Reading {
        private long kwh;
        private String meter = "";

        Reading() {}

        Reading(long kwh) {
            this.kwh = kwh;
        }

        public long getKwh() {
            return kwh;
        }

        public String getMeter() {
            return meter;
        }

        public void setMeter(String meter) {
            this.meter = meter;
        }
    }

    @Test
    void aPrimitiveThatOnlyAnUnusedConstructorAssignsMustBeGiven() {
        JsonCodec<Reading> codec = JsonCodec.of(Reading.class);
        byte[] json = "{\"meter\":\"m\"}".getBytes(UTF_8);

        KnownBug.expectFailure(
                "TF5",
                "Expecting code to raise a throwable",
                () -> assertThatThrownBy(() -> codec.decodeInput(json, 0, json.length))
                        .isInstanceOf(BadRecordException.class));
    }
}
