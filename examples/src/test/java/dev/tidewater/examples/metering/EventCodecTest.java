package dev.tidewater.examples.metering;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.examples.metering.Event.Reading;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventCodecTest {
    @Test
    void theFastPathAcceptsOnlyWhatTheGeneralParserReadsTheSame() {
        Random random = new Random(1);
        String alphabet = "0000123456789-.e,:\"{} tswhvol\u00e9\0";
        int accepted = 0;
        for (int i = 0; i < 200_000; i++) {
            StringBuilder text = new StringBuilder(
                    random.nextBoolean()
                            ? "{\"ts\":9007199254740992,\"wh\":1000000000,\"volts\":1000}"
                            : "{\"ts\":17,\"wh\":0,\"volts\":9}");
            for (int edits = random.nextInt(1, 4); edits > 0; edits--) {
                int at = random.nextInt(text.length());
                int from = random.nextInt(alphabet.length());
                text.replace(at, at + random.nextInt(2), alphabet.substring(from, from + random.nextInt(2)));
            }
            byte[] bytes = Codecs.STRING.encode(text.toString());
            Reading fast = PlainReading.parse(bytes, 0, bytes.length);
            if (fast != null) {
                accepted++;
                assertThat(EventParser.parse(bytes, 0, bytes.length))
                        .as("%s", text)
                        .isEqualTo(fast);
            }
        }
        assertThat(accepted).isBetween(10_000, 100_000);
    }

    @Test
    void ignoresAnyVoltsInABillButNotTwoOfThem() {
        assertThat(decode("{'ts':1,'volts':[99999999999999999999,{'ts':2}],'bill':true}"))
                .isEqualTo(new Event.Bill(1));
        assertThat(decode("{'ts':1,'volts':99999999999999999999,'bill':true}")).isEqualTo(new Event.Bill(1));
        assertThatThrownBy(() -> decode("{'ts':1,'volts':1,'volts':1,'bill':true}"))
                .hasMessage("volts appears twice");
    }

    /** Jackson's table of names hashes these alike, and by default takes that for an attack. */
    @Test
    void ignoresUnknownFieldsWhateverOtherEventsHaveHad() {
        for (int number = 0; number < 5_000; number++) {
            String name =
                    Integer.toBinaryString(1 << 16 | number).replace("0", "Ab").replace("1", "BA");

            assertThat(decode("{'ts':1,'bill':true,'" + name + "':0}")).isEqualTo(new Event.Bill(1));
        }
    }

    @Test
    void minusZeroIsNotPlainDigits() {
        assertThatThrownBy(() -> decode("{'ts':1,'wh':-0,'volts':1}"))
                .hasMessage("wh must be an integer from 0 to 1000000000");
    }

    private static Event decode(String json) {
        byte[] bytes = Codecs.STRING.encode(json.replace('\'', '"'));
        return new EventCodec().decode(bytes, 0, bytes.length);
    }
}
