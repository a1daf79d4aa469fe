package dev.tidewater.broker;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.net.ssl.SSLEngine;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.auth.SslEngineFactory;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** Kafka's own TLS, except that each new connection uses a job's secrets as they are now, and not as they were at the start. */
public final class MemberEngines implements SslEngineFactory {
    private static final String DIRECTORY = "tidewater.secrets";
    private static final Map<String, String> FILES = Map.of(
            SslConfigs.SSL_KEYSTORE_KEY_CONFIG, "tls.key",
            SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG, "tls.crt",
            SslConfigs.SSL_TRUSTSTORE_CERTIFICATES_CONFIG, "ca.crt");

    private Map<String, Object> settings = Map.of();
    private DefaultSslEngineFactory engines = new DefaultSslEngineFactory();

    @Override
    public synchronized void configure(Map<String, ?> given) {
        settings = new HashMap<>(given);
        engines.configure(given);
    }

    @Override
    public SSLEngine createClientSslEngine(String host, int port, String identification) {
        return renewed().createClientSslEngine(host, port, identification);
    }

    @Override
    public SSLEngine createServerSslEngine(String host, int port) {
        return renewed().createServerSslEngine(host, port);
    }

    @Override
    public boolean shouldBeRebuilt(Map<String, Object> next) {
        return false;
    }

    @Override
    public Set<String> reconfigurableConfigs() {
        return Set.of();
    }

    @Override
    public KeyStore keystore() {
        return renewed().keystore();
    }

    @Override
    public KeyStore truststore() {
        return renewed().truststore();
    }

    @Override
    public void close() {}

    private synchronized DefaultSslEngineFactory renewed() {
        try {
            Path directory = Path.of(
                    Objects.requireNonNull(settings.get(DIRECTORY), DIRECTORY).toString());
            Map<String, Object> latest = new HashMap<>(settings);
            for (Map.Entry<String, String> file : FILES.entrySet()) {
                latest.put(
                        file.getKey(),
                        new Password(
                                Files.readString(directory.resolve(file.getValue()), StandardCharsets.ISO_8859_1)));
            }
            if (!latest.equals(settings)) {
                settings = latest;
                DefaultSslEngineFactory next = new DefaultSslEngineFactory();
                next.configure(latest);
                engines = next;
            }
        } catch (IOException | KafkaException e) {
            System.err.println("Keeping the certificates that were read before: " + e);
        }
        return engines;
    }
}
