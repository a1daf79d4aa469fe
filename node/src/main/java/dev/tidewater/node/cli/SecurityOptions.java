package dev.tidewater.node.cli;

import dev.tidewater.node.security.Protection;
import dev.tidewater.node.security.Secrets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Secrets are named by their files, because anybody on a machine can read a command line. */
final class SecurityOptions {
    static final String SECRETS = "Certificates and tokens, as from 'certs': turns on mutual TLS and HTTPS.";
    static final String KAFKA_CONFIG = "Kafka client properties, for TLS and SASL.";

    @Option(names = "--secrets", paramLabel = "DIR", description = SECRETS)
    private @Nullable Path secrets;

    @Option(names = "--insecure", description = "Listens beyond loopback without --secrets, open to all who reach it.")
    private boolean insecure;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = KAFKA_CONFIG)
    private @Nullable Path kafkaConfig;

    @Option(
            names = "--http-name",
            paramLabel = "HOST",
            split = ",",
            description = "Another name that the API answers to without --secrets.")
    private List<String> httpNames = List.of();

    Protection toProtection(String advertisedHost) {
        return new Protection(
                Optional.ofNullable(secrets).map(Secrets::new),
                insecure,
                Optional.ofNullable(kafkaConfig),
                Stream.concat(Stream.of(advertisedHost), httpNames.stream()).toList());
    }
}
