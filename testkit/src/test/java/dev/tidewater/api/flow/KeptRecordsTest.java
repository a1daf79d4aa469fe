package dev.tidewater.api.flow;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.codecs.JsonCodec;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class KeptRecordsTest {
    record First(String meter, int amount) {}

    record Wider(String meter, long amount, String unit) {}

    record Renamed(String meter, int quantity) {}

    record Retyped(String meter, String amount) {}

    @Test
    void aLaterCodecMayAddAndWidenFields() {
        assertThat(readBy(Codecs.record(First.class), Codecs.record(Wider.class)))
                .contains(new Wider("m", 7, null));
        assertThat(readBy(JsonCodec.of(First.class), JsonCodec.of(Wider.class))).contains(new Wider("m", 7, null));
    }

    @Test
    void itIsNotGivenWhatItWouldMisread() {
        assertThat(readBy(Codecs.record(First.class), Codecs.record(Renamed.class)))
                .isEmpty();
        assertThat(readBy(JsonCodec.of(First.class), JsonCodec.of(Renamed.class)))
                .isEmpty();
        assertThat(readBy(JsonCodec.of(First.class), JsonCodec.of(Retyped.class)))
                .isEmpty();
        assertThat(readBy(Codecs.record(First.class), JsonCodec.of(First.class)))
                .isEmpty();
    }

    private static <T> Optional<T> readBy(Codec<First> writer, Codec<T> reader) {
        return new KeptRecords<>(reader).read(new KeptRecords<>(writer).write(new First("m", 7)));
    }
}
