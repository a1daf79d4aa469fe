package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tidewater.api.BadRecordException;
import dev.tidewater.codecs.JsonCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primitive that an input lacks is never read as zero, unless its class has worked that out. */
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

        assertThatThrownBy(() -> codec.decodeInput(json, 0, json.length)).isInstanceOf(BadRecordException.class);
    }

    static class Named {
        String meter = "";

        public void setMeter(String meter) {
            this.meter = meter;
            onNamed();
        }

        void onNamed() {}
    }

    static final class Initialized extends Named {
        private long kwh = 0;

        public long getKwh() {
            return kwh;
        }

        void add(long more) {
            kwh += more;
        }
    }

    static final class NotPrivate extends Named {
        long kwh;

        public long getKwh() {
            return kwh;
        }
    }

    static final class Created {
        final String meter;
        private long kwh = 0;

        @JsonCreator
        Created(@JsonProperty("meter") String meter) {
            this.meter = meter;
        }

        public long getKwh() {
            return kwh;
        }
    }

    static final class TwoSetters extends Named {
        long total;

        public void setWh(long wh) {
            total = wh;
        }

        public void setKwh(long kwh) {
            setWh(kwh * 1000);
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {Initialized.class, NotPrivate.class, Created.class, TwoSetters.class})
    void soMustOneThatNothingWhichJacksonCallsWorksOut(Class<?> type) {
        assertThatThrownBy(() -> read(type, "{'meter':'m'}"))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining("wh' is missing");
        assertThat(read(type, "{'meter':'m','kwh':0}")).isInstanceOf(type);
    }

    static final class WorkedOut extends Named {
        private int digits;
        private int version = 1;

        @Override
        void onNamed() {
            meter.chars().filter(Character::isDigit).forEach(_ -> digits++);
        }

        public int getDigits() {
            return digits;
        }

        public int getVersion() {
            return version;
        }
    }

    @Test
    void aDefaultNeedNotBeGivenNorWhatASetterWorksOutThroughOtherCode() {
        WorkedOut read = read(WorkedOut.class, "{'meter':'m'}");

        assertThat(read.getDigits()).isZero();
        assertThat(read.getVersion()).isOne();
    }

    private static <T> T read(Class<T> type, String json) {
        byte[] bytes = json.replace('\'', '"').getBytes(UTF_8);
        return JsonCodec.of(type).decodeInput(bytes, 0, bytes.length);
    }
}
