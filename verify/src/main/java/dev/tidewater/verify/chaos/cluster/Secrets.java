package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.clients.Credentials;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.Routine;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Two sets of certificates and tokens. The job's nodes begin with the first, and can be taken to the second as
 * docs/security.md says. Kafka keeps the first.
 */
public record Secrets(Path directory) {
    /** A node reads its secrets every ten seconds. */
    private static final int MILLIS_TO_NOTICE = 15_000;

    private static final List<String> SHARED = List.of("ca.crt", "read.token", "operate.token");
    private static final List<String> IDENTITY = List.of("tls.key", "tls.crt");

    /** For callers until the renewal. They have been told of the second authority already. */
    public Credentials old() throws IOException {
        return Credentials.from(List.of(first(), second()));
    }

    /** For callers who know nothing of the first set. */
    public Credentials renewed() throws IOException {
        return Credentials.from(List.of(second()));
    }

    /** Replaces the authority, the certificate and both tokens, and returns when every running node should know. */
    public void renew(Consumer<Credentials> callers) throws IOException {
        install(SHARED, first(), second());
        Routine.sleep(MILLIS_TO_NOTICE);
        callers.accept(Credentials.from(List.of(second(), first())));
        install(IDENTITY, second());
        Routine.sleep(MILLIS_TO_NOTICE);
        install(SHARED, second());
        Routine.sleep(MILLIS_TO_NOTICE);
    }

    void issue(Path launcher, Collection<String> hosts, Kafka kafka) throws IOException {
        for (Path set : List.of(first(), second())) {
            Shell.run("\"$1\" certs \"$2\" --host \"$3\"", launcher, set, String.join(",", hosts));
        }
        Files.createDirectories(ofNodes());
        install(SHARED, first());
        install(IDENTITY, first());
        Properties client = new Properties();
        client.putAll(kafka.settings(Map.of()));
        client.remove("bootstrap.servers");
        try (Writer out = Files.newBufferedWriter(kafkaConfig())) {
            client.store(out, null);
        }
    }

    List<String> nodeArguments() {
        return List.of("--secrets=" + ofNodes(), "--kafka-config=" + kafkaConfig());
    }

    /** Kafka's own quorum stays in the clear, since {@code tidewater broker} holds its roll call there. */
    List<String> brokerArguments(Endpoint clients, Endpoint quorum) {
        String listeners = "SSL://" + clients + ",CONTROLLER://" + quorum;
        Map<String, String> settings = new TreeMap<>(Kafka.keysIn(first()));
        settings.put("listeners", listeners);
        settings.put("advertised.listeners", listeners);
        settings.put("listener.security.protocol.map", "SSL:SSL,CONTROLLER:PLAINTEXT");
        settings.put("inter.broker.listener.name", "SSL");
        settings.put("ssl.client.auth", "required");
        return Stream.concat(
                        settings.entrySet().stream().map(setting -> "--set=" + setting),
                        Stream.of("--peer-secret=" + first().resolve("tls.key")))
                .toList();
    }

    Path first() {
        return directory.resolve("first");
    }

    private Path second() {
        return directory.resolve("second");
    }

    Path ofNodes() {
        return directory.resolve("nodes");
    }

    private Path kafkaConfig() {
        return directory.resolve("kafka.properties");
    }

    /** Gives the nodes each of these files, with the lines that it has in all of these sets. */
    private void install(List<String> files, Path... sets) throws IOException {
        for (String file : files) {
            StringBuilder text = new StringBuilder();
            for (Path set : sets) {
                text.append(Files.readString(set.resolve(file)));
            }
            Path draft = Files.writeString(directory.resolve("draft"), text);
            Files.move(draft, ofNodes().resolve(file), StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
