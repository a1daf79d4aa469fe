package dev.tidewater.node.security;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a node is told about security.
 *
 * @param insecure whether it may listen beyond loopback without secrets
 * @param kafkaConfig see {@link KafkaAccess}
 * @param httpNames the names by which callers may know its API when it has no secrets, besides the one that it listens at
 */
public record Protection(
        Optional<Secrets> secrets, boolean insecure, Optional<Path> kafkaConfig, List<String> httpNames) {
    public Protection(Optional<Secrets> secrets, boolean insecure, Optional<Path> kafkaConfig) {
        this(secrets, insecure, kafkaConfig, List.of());
    }
}
