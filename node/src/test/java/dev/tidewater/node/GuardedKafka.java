package dev.tidewater.node;

import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.node.security.Secrets;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/**
 * A broker set up as deploy/kafka says. The job's port demands TLS and SCRAM, and gives it only the rights that are listed
 * there. The test's own clients have another port, of which the job never hears.
 */
final class GuardedKafka implements AutoCloseable {
    static final String PASSWORD = "correct-horse-battery";

    private static final Path RECOMMENDED = Manifests.DEPLOY.resolve("kafka");

    private final int ownPort = FreePorts.reserve();
    private final int jobPort = FreePorts.reserve();
    private final Run broker;

    GuardedKafka(Path directory, Secrets certificates) throws IOException {
        Path files = certificates.directory();
        Path keys = Files.writeString(
                Files.createDirectories(directory).resolve("keys.pem"),
                Files.readString(files.resolve(Secrets.KEY)) + Files.readString(files.resolve(Secrets.CHAIN)));
        int quorumPort = FreePorts.reserve();
        String listeners = "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,SASL_SSL://127.0.0.1:%d"
                .formatted(ownPort, quorumPort, jobPort);
        Properties settings = recommendedSettings();
        settings.put("listeners", listeners);
        settings.put("advertised.listeners", listeners);
        settings.put("listener.security.protocol.map", "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL");
        settings.put("ssl.keystore.type", "PEM");
        settings.put("ssl.keystore.location", keys.toString());
        settings.put("sasl.enabled.mechanisms", "SCRAM-SHA-512");
        settings.put(
                "listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required;");
        settings.put("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
        settings.put("super.users", "User:ANONYMOUS");
        settings.put("default.replication.factor", "1");
        settings.put("min.insync.replicas", "1");
        settings.put("log.flush.interval.messages", Long.toString(Long.MAX_VALUE));
        settings.put("connections.max.reauth.ms", "5000");
        List<Object> arguments = new ArrayList<>(
                List.of("broker", "--dir", directory, "--port", ownPort, "--controller-port", quorumPort));
        settings.forEach((name, value) -> arguments.add("--set=" + name + "=" + value));
        broker = Run.tidewater(arguments.toArray());
    }

    static Properties recommendedSettings() throws IOException {
        Properties settings = new Properties();
        try (Reader in = Files.newBufferedReader(RECOMMENDED.resolve("server.properties"))) {
            settings.load(in);
        }
        return settings;
    }

    static String clientSettings() throws IOException {
        return Files.readString(RECOMMENDED.resolve("client.properties")).replace("CHANGE-ME", PASSWORD);
    }

    void admitTheJob() throws Exception {
        await().atMost(Run.PATIENCE).until(broker::output, text -> text.contains("Kafka is listening"));
        try (Admin admin = stock().admin()) {
            var scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion("metering", scram, PASSWORD)))
                    .all()
                    .get();
            admin.createAcls(listedRights()).all().get();
        }
    }

    String jobAddress() {
        return "127.0.0.1:" + jobPort;
    }

    StockKafka stock() {
        return new StockKafka("127.0.0.1:" + ownPort);
    }

    @Override
    public void close() {
        broker.close();
    }

    private static List<AclBinding> listedRights() throws IOException {
        List<AclBinding> rights = new ArrayList<>();
        for (String line : Files.readAllLines(RECOMMENDED.resolve("acls.txt"))) {
            List<String> words = List.of(line.split(" +"));
            if (!line.startsWith("#")) {
                PatternType kind = words.getFirst().equals("prefixed") ? PatternType.PREFIXED : PatternType.LITERAL;
                ResourceType type = switch (words.getFirst()) {
                    case "transactional-id" -> ResourceType.TRANSACTIONAL_ID;
                    case "group" -> ResourceType.GROUP;
                    default -> ResourceType.TOPIC;
                };
                for (String word : words.subList(2, words.size())) {
                    AclOperation operation = AclOperation.fromString(word.replaceAll("(?<=.)(?=[A-Z])", "_"));
                    rights.add(new AclBinding(
                            new ResourcePattern(type, words.get(1), kind),
                            new AccessControlEntry("User:metering", "*", operation, AclPermissionType.ALLOW)));
                }
            }
        }
        return rights;
    }
}
