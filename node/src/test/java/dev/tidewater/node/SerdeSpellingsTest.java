package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.serde.SerdeCodec;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

class SerdeSpellingsTest {
    private final Codec<Set<String>> keys = SerdeCodec.of(
                    Serdes.<Set<String>>serdeFrom(
                            (_, labels) -> String.join(",", labels).getBytes(UTF_8),
                            (_, bytes) -> new LinkedHashSet<>(List.of(new String(bytes, UTF_8).split(",", -1)))),
                    "in")
            .forKeys()
            .canonical();

    @Test
    void equalKeysAreStoredUnderOneSpelling() {
        String one = respelt("a,b");
        String other = respelt("b,a");

        KnownBug.expectFailure("CT4b", "b,a", () -> assertThat(other).isEqualTo(one));
    }

    private String respelt(String sent) {
        byte[] bytes = sent.getBytes(UTF_8);
        return new String(keys.encode(keys.decodeInput(bytes, 0, bytes.length)), UTF_8);
    }
}
