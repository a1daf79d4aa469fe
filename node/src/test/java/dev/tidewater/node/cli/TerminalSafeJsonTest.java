package dev.tidewater.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.document.Failure;
import dev.tidewater.node.document.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A command prints keys, which senders choose. */
class TerminalSafeJsonTest {
    private static final Failure ALL_OF_LATIN =
            new Failure(IntStream.range(0, 0x250).mapToObj(Character::toString).collect(Collectors.joining()));

    private final byte[] json = Json.write(ALL_OF_LATIN);

    @Test
    void noCharacterThatATerminalObeysIsPrintedAsItIs() {
        assertThat(new String(TerminalSafeJson.of(json), UTF_8)).doesNotContainPattern("[\\x00-\\x1f\\x80-\\x9f]");
    }

    @Test
    void theDocumentMeansTheSame() {
        assertThat(Json.read(TerminalSafeJson.of(json), Failure.class)).isEqualTo(ALL_OF_LATIN);
    }

    @Test
    void aCharacterMayBeSplitBetweenTwoWrites() throws IOException {
        ByteArrayOutputStream printed = new ByteArrayOutputStream();
        try (OutputStream out = new TerminalSafeJson(printed)) {
            for (byte each : json) {
                out.write(each);
            }
        }

        assertThat(printed.toByteArray()).isEqualTo(TerminalSafeJson.of(json));
    }
}
