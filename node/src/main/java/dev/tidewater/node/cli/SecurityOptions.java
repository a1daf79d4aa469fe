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

    // Gives TLS between nodes and tokens on the API, which keep strangers out. Off by default, since it needs
    // certificates, and nodes listen on loopback without it. With TLS everywhere, steady p99 rose by 2.6 ms and the
    // workers' steady processor time by 14% (docs/security.md). Turn it on whenever a node listens beyond loopback,
    // or others use the machine. Its gain is safety, and was not measured. See journal/decisions/tls.md.
    @Option(names = "--secrets", paramLabel = "DIR", description = SECRETS)
    private @Nullable Path secrets;

    // Lets nodes on several machines run with no certificates. Off by default, since whoever reaches a node can then
    // read keys and give orders. Turn it on only on a network that you trust. It saves what TLS costs: 2.6 ms of
    // steady p99 in docs/security.md. See journal/decisions/tls.md and
    // journal/bugs/bug-N9-dns-rebinding-with-insecure.md.
    @Option(names = "--insecure", description = "Listens beyond loopback without --secrets, open to all who reach it.")
    private boolean insecure;

    @Option(names = "--kafka-config", paramLabel = "FILE", description = KAFKA_CONFIG)
    private @Nullable Path kafkaConfig;

    // Lets callers use another name, such as a load balancer's. Off by default, since a web page could point its own
    // name at the node. Turn it on for each name of your own that gets a 403. No gain was measured. See
    // journal/bugs/bug-N9-dns-rebinding-with-insecure.md.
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
