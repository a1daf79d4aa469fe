package dev.tidewater.engine.worker.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Header;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.wire.ByteReader;
import dev.tidewater.engine.wire.ByteWriter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadLetterTest {
    /** The lengths of the record, its key and its value, and the number of headers. */
    private static final int FRAMING_BYTES = 16;

    @Test
    void oneThatFitsIsKeptWhole() {
        Entry letter = new DeadLetter(3, 41, new byte[10], null, "why").fitting(1_000);

        assertThat(letter.key()).hasSize(10);
        assertThat(letter.value()).isNull();
        assertThat(letter.headers())
                .containsExactly(new Header("reason", "why"), new Header("partition", "3"), new Header("offset", "41"));
    }

    @Test
    void itKeepsItsRecordsHeadersByteForByteAndNonePassesForOneOfItsOwn() {
        Header binary = new Header("trace", new byte[] {(byte) 0xff, 0, (byte) 0x80});
        Header empty = new Header("trace", (byte[]) null);
        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, letterWith(10, List.of(binary, empty, new Header("offset", "7"))));

        assertThat(OutputRecords.read(new ByteReader(out.toArray())).headers())
                .containsExactly(
                        binary,
                        empty,
                        new Header("original-offset", "7"),
                        new Header("reason", "why"),
                        new Header("partition", "3"),
                        new Header("offset", "41"));
    }

    @ParameterizedTest
    @CsvSource({"500, 600, false, false", "10, 5000, false, false", "5000, 100, true, true", "5000, 600, false, true"})
    void headersThatDoNotFitGoBeforeTheValueDoesAndItSaysSo(
            int valueBytes, int headerBytes, boolean kept, boolean cut) {
        Header own = new Header("own", new byte[headerBytes]);
        Entry letter = letterWith(valueBytes, List.of(own));

        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, letter);
        assertThat(out.size()).isLessThan(1_000 + FRAMING_BYTES);
        assertThat(letter.headers().getFirst()).isEqualTo(kept ? own : new Header("headers-dropped", "true"));
        assertThat(letter.headers().contains(new Header("truncated", "true"))).isEqualTo(cut);
    }

    @ParameterizedTest
    @CsvSource({"10, 5000, 400", "5000, 5000, 400", "5000, 0, 4000", "10, 1048470, 1040000"})
    void oneThatDoesNotFitIsCutShortAndSaysSo(int keyBytes, int valueBytes, int maxBytes) {
        Entry letter = new DeadLetter(3, Long.MAX_VALUE, new byte[keyBytes], new byte[valueBytes], "€".repeat(2_000))
                .fitting(maxBytes);

        ByteWriter out = new ByteWriter(64);
        OutputRecords.write(out, letter);
        assertThat(out.size()).isBetween(maxBytes - FRAMING_BYTES, maxBytes + FRAMING_BYTES);
        assertThat(letter.headers())
                .contains(
                        new Header("truncated", "true"),
                        new Header("key-bytes", Integer.toString(keyBytes)),
                        new Header("value-bytes", Integer.toString(valueBytes)));
    }

    private static Entry letterWith(int valueBytes, List<Header> own) {
        return new DeadLetter(3, 41, null, new byte[valueBytes], "why")
                .withOwnHeaders(Optional.of(own))
                .fitting(1_000);
    }
}
