package dev.tidewater.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BadRecordException;
import dev.tidewater.api.Codecs;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FittingNumbersTest {
    record Numbers(Double wide, Float narrow, Byte small, List<Double> many, Object any) {}

    private static final JsonCodec<Numbers> CODEC = JsonCodec.of(Numbers.class);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "wide\":1e999",
                "wide\":-1e999",
                "narrow\":1e39",
                "small\":200",
                "many\":[1,1e999]",
                "any\":1e999"
            })
    void aNumberThatIsTooLargeForItsTypeIsABadRecord(String field) {
        byte[] json = Codecs.STRING.encode("{\"" + field + "}");

        assertThatThrownBy(() -> CODEC.decode(json, 0, json.length)).isInstanceOf(BadRecordException.class);
    }

    @Test
    void whatTheCodecWritesIsStillRead() {
        Numbers stored = new Numbers(
                Double.POSITIVE_INFINITY, Float.MAX_VALUE, (byte) -128, List.of(Double.MAX_VALUE, Double.NaN), 1.5);
        byte[] json = CODEC.encode(stored);

        assertThat(CODEC.decode(json, 0, json.length)).isEqualTo(stored);
    }
}
