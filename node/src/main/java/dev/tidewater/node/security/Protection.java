package dev.tidewater.node.security;

import java.nio.file.Path;
import java.util.Optional;

/**
 * What a node is told about security.
 *
 * @param insecure whether it may listen beyond loopback without secrets
 * @param kafkaConfig see {@link KafkaAccess}
 */
public record Protection(Optional<Secrets> secrets, boolean insecure, Optional<Path> kafkaConfig) {}
