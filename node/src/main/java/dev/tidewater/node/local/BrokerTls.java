package dev.tidewater.node.local;

import dev.tidewater.node.problem.ProblemException;
import dev.tidewater.node.security.Secrets;
import dev.tidewater.node.setup.Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/**
 * Makes a local cluster's own Kafka demand the nodes' certificate, since the journal holds all the state that they guard.
 * Kafka is told where the key is and reads it itself, so it is on no command line and in no second file.
 */
record BrokerTls(Secrets secrets) {
    List<String> brokerArguments(Endpoint clients, Endpoint quorum) {
        String listeners = "SSL://" + clients + ",CONTROLLER://" + quorum;
        Properties settings = keys();
        settings.setProperty("listeners", listeners);
        settings.setProperty("advertised.listeners", listeners);
        settings.setProperty("listener.security.protocol.map", "SSL:SSL,CONTROLLER:SSL");
        settings.setProperty("inter.broker.listener.name", "SSL");
        settings.setProperty("ssl.client.auth", "required");
        settings.setProperty("principal.builder.class", "dev.tidewater.broker.MembersOnly");
        settings.setProperty("ssl.engine.factory.class", "dev.tidewater.broker.MemberEngines");
        settings.setProperty("tidewater.secrets", secrets.directory().toString());
        return settings.stringPropertyNames().stream()
                .sorted()
                .map(name -> "--set=" + name + "=" + settings.getProperty(name))
                .toList();
    }

    void writeClientSettings(Path file) {
        Properties settings = keys();
        settings.setProperty("security.protocol", "SSL");
        try (OutputStream out = Files.newOutputStream(file)) {
            settings.store(out, "For any Java client of this cluster's Kafka, such as its tools' --command-config.");
        } catch (IOException e) {
            throw new ProblemException("cannot write " + file + ": " + e, e);
        }
    }

    private Properties keys() {
        Properties settings = new Properties();
        settings.setProperty("config.providers", "dir");
        settings.setProperty(
                "config.providers.dir.class", "org.apache.kafka.common.config.provider.DirectoryConfigProvider");
        settings.setProperty("ssl.keystore.type", "PEM");
        settings.setProperty("ssl.keystore.key", contentsOf(Secrets.KEY));
        settings.setProperty("ssl.keystore.certificate.chain", contentsOf(Secrets.CHAIN));
        settings.setProperty("ssl.truststore.type", "PEM");
        settings.setProperty("ssl.truststore.certificates", contentsOf(Secrets.AUTHORITIES));
        return settings;
    }

    private String contentsOf(String file) {
        return "${dir:" + secrets.directory() + ":" + file + "}";
    }
}
