package dev.tidewater.node.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaAccessTest {
    private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE"})
    void aByteOrderMarkDoesNotTurnEncryptionOff(String encoding) throws IOException {
        Path file = Files.writeString(
                directory.resolve("kafka"), "\uFEFFsecurity.protocol=SSL\r\n", Charset.forName(encoding));

        assertThatThrownBy(() -> configIn(file)).hasMessageContaining("byte order mark");
    }

    @Test
    void oneCommandMayLogInAtTwoAddresses() throws IOException {
        try {
            for (String region : List.of("east", "west")) {
                configIn(Files.writeString(
                        directory.resolve(region),
                        "security.protocol=SASL_SSL\nsasl.oauthbearer.token.endpoint.url=https://" + region
                                + ".invalid"));
            }

            assertThat(System.getProperty(ALLOWED_URLS)).contains("https://east.invalid", "https://west.invalid");
        } finally {
            System.clearProperty(ALLOWED_URLS);
        }
    }

    private static Map<String, String> configIn(Path file) {
        return new KafkaAccess(List.of(new Endpoint("127.0.0.1", 9092)), Optional.of(file)).clientConfig();
    }
}
