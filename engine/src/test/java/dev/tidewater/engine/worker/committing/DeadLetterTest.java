package dev.tidewater.engine.worker.committing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.OutputRecords.Header;
import dev.tidewater.engine.wire.ByteWriter;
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
}
