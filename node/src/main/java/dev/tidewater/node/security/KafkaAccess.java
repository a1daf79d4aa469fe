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
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.config.SaslConfigs;

/**
 * Where Kafka is and how to get in. Every Kafka client of a node is set up from this.
 *
 * @param settingsFile client properties, as Kafka's own tools take them. Only its name is kept, so nothing that prints
 *     this can print a password.
 */
public record KafkaAccess(List<Endpoint> bootstrap, Optional<Path> settingsFile) {
    private static final String ALLOWED = "org.apache.kafka.sasl.oauthbearer.allowed.";
    private static final Set<String> GIVEN_PROPERTIES = System.getProperties().stringPropertyNames();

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
        // Kafka would ignore that setting, which may be the one that turns encryption on.
        if (!settings.keySet().stream().allMatch(name -> name.matches("\\p{Print}*"))) {
            throw new ProblemException(
                    "--kafka-config " + file
                            + " has a byte order mark, or another odd character in a setting's name; save it as plain text without that");
        }
        // Kafka would ignore the rest and talk in the clear.
        if (!settings.containsKey(CommonClientConfigs.SECURITY_PROTOCOL_CONFIG)
                && settings.keySet().stream().anyMatch(name -> name.matches("(ssl|sasl)\\..*"))) {
            throw new ProblemException("--kafka-config " + file
                    + " has ssl or sasl settings but no security.protocol; set it to SSL or SASL_SSL");
        }
        allow("urls", settings, SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
        allow(
                "files",
                settings,
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_FILE,
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_PRIVATE_KEY_FILE,
                SaslConfigs.SASL_OAUTHBEARER_ASSERTION_TEMPLATE_FILE);
        return settings;
    }

    /**
     * Kafka opens only the addresses and files that a system property lists, for the sake of servers that take client settings from
     * strangers. This file is the operator's own. A list that the operator has given stands. One command may read several files.
     */
    private static void allow(String kind, Map<String, String> settings, String... names) {
        List<String> named = Stream.of(names)
                .map(settings::get)
                .filter(Objects::nonNull)
                .map(String::strip)
                .toList();
        if (!named.isEmpty() && !GIVEN_PROPERTIES.contains(ALLOWED + kind)) {
            System.getProperties()
                    .merge(
                            ALLOWED + kind,
                            String.join(",", named),
                            (earlier, more) -> Stream.of((earlier + "," + more).split(",", -1))
                                    .distinct()
                                    .collect(Collectors.joining(",")));
        }
    }
}
