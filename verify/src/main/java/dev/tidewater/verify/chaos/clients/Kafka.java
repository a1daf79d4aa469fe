package dev.tidewater.verify.chaos.clients;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * How to reach the brokers.
 *
 * @param secrets a directory from {@code tidewater certs}, if they speak TLS and demand its certificate
 */
public record Kafka(String bootstrap, Optional<Path> secrets) {
    /** The settings that give a broker or a client the certificate in this directory. */
    public static Map<String, String> keysIn(Path secrets) {
        String file = "${dir:" + secrets.toAbsolutePath() + ":%s}";
        return Map.of(
                "config.providers", "dir",
                "config.providers.dir.class", "org.apache.kafka.common.config.provider.DirectoryConfigProvider",
                "ssl.keystore.type", "PEM",
                "ssl.keystore.key", file.formatted("tls.key"),
                "ssl.keystore.certificate.chain", file.formatted("tls.crt"),
                "ssl.truststore.type", "PEM",
                "ssl.truststore.certificates", file.formatted("ca.crt"));
    }

    /** A client's own settings, with those that get it in. */
    public Map<String, Object> settings(Map<String, Object> own) {
        Map<String, Object> settings = new HashMap<>(own);
        settings.put("bootstrap.servers", bootstrap);
        secrets.ifPresent(directory -> {
            settings.put("security.protocol", "SSL");
            settings.putAll(keysIn(directory));
        });
        return settings;
    }
}
