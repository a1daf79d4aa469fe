package dev.tidewater.node.local;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.Caller;
import dev.tidewater.node.security.KafkaAccess;
import dev.tidewater.node.security.Secrets;
import dev.tidewater.node.setup.Endpoint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where a local cluster's secrets are, as absolute paths. */
public record LocalSecurity(Optional<String> secrets, Optional<String> kafkaConfig) {
    public static final LocalSecurity NONE = new LocalSecurity(Optional.empty(), Optional.empty());

    /** What is null stays as it was. */
    public LocalSecurity with(@Nullable Path newSecrets, @Nullable Path newKafkaConfig) {
        return new LocalSecurity(
                absolute(newSecrets).or(this::secrets), absolute(newKafkaConfig).or(this::kafkaConfig));
    }

    /** Throws what each process would otherwise find out for itself. */
    public void check(boolean ownKafka) {
        files().ifPresent(Secrets::check);
        if (ownKafka && kafkaConfig.isPresent()) {
            throw new ProblemException(
                    "--kafka-config is for a Kafka that --bootstrap names; --secrets secures the cluster's own");
        }
    }

    public KafkaAccess accessTo(String bootstrap) {
        return new KafkaAccess(Endpoint.parseAll(bootstrap), kafkaConfig.map(Path::of));
    }

    KafkaAccess accessTo(ClusterRecord cluster, ClusterDirectory directory) {
        return cluster.blueprint().bootstrap().isEmpty() && secrets.isPresent()
                ? new KafkaAccess(Endpoint.parseAll(cluster.bootstrap()), Optional.of(directory.kafkaClientSettings()))
                : accessTo(cluster.bootstrap());
    }

    Caller caller() {
        return files().map(Caller::with).orElse(Caller.ANONYMOUS);
    }

    Optional<BrokerTls> brokerTls() {
        return files().map(BrokerTls::new);
    }

    String urlOf(Endpoint http) {
        return (secrets.isPresent() ? "https://" : "http://") + http;
    }

    List<String> nodeArguments(ClusterDirectory directory, boolean ownKafka) {
        List<String> arguments = new ArrayList<>();
        secrets.ifPresent(path -> arguments.add("--secrets=" + path));
        kafkaConfig.ifPresent(path -> arguments.add("--kafka-config=" + path));
        if (ownKafka && secrets.isPresent()) {
            arguments.add("--kafka-config=" + directory.kafkaClientSettings());
        }
        return arguments;
    }

    private Optional<Secrets> files() {
        return secrets.map(Path::of).map(Secrets::new);
    }

    private static Optional<String> absolute(@Nullable Path path) {
        return Optional.ofNullable(path)
                .map(given -> given.toAbsolutePath().normalize().toString());
    }
}
