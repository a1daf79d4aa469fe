package dev.tidewater.node.security;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import org.apache.kafka.clients.CommonClientConfigs;

/**
 * Where Kafka is and how to get in. Every Kafka client of a node is set up from this.
 *
 * @param settingsFile client properties, as Kafka's own tools take them. Only its name is kept, so nothing that prints
 *     this can print a password.
 */
public record KafkaAccess(List<Endpoint> bootstrap, Optional<Path> settingsFile) {
    public Map<String, String> clientConfig() {
        Map<String, String> config =
                new HashMap<>(settingsFile.map(KafkaAccess::read).orElse(Map.of()));
        config.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, Endpoint.join(bootstrap));
        return config;
    }

    /** Throws if the file cannot be used. */
    public boolean isEncrypted() {
        return clientConfig()
                .getOrDefault(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG, "")
                .matches("(?i)\\s*(SASL_)?SSL\\s*");
    }

    private static Map<String, String> read(Path file) {
        Properties properties = new Properties();
        try (InputStream in = Files.newInputStream(file)) {
            properties.load(in);
        } catch (IOException | IllegalArgumentException e) {
            throw new ProblemException("cannot read --kafka-config " + file + ": " + e);
        }
        Map<String, String> settings = new HashMap<>();
        properties.stringPropertyNames().forEach(name -> settings.put(name, properties.getProperty(name)));
        // Kafka would ignore the rest and talk in the clear.
        if (!settings.containsKey(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG)
                && settings.keySet().stream().anyMatch(name -> name.matches("(ssl|sasl)\\..*"))) {
            throw new ProblemException("--kafka-config " + file
                    + " has ssl or sasl settings but no security.protocol; set it to SSL or SASL_SSL");
        }
        return settings;
    }
}
