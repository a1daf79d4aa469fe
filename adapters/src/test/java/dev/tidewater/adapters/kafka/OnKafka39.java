package dev.tidewater.adapters.kafka;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Makes the brokers that a test class starts the oldest supported version. */
final class OnKafka39 implements BeforeAllCallback, AfterAllCallback {
    private static final String PROPERTY = "tidewater.kafka";

    @Override
    public void beforeAll(ExtensionContext context) {
        assumeTrue(
                Files.exists(Path.of(System.getProperty("tidewater.home"), "broker/kafka-3.9/target/classpath.txt")),
                "Kafka 3.9 has not been fetched; './tidewater test all' does that");
        System.setProperty(PROPERTY, "3.9");
    }

    @Override
    public void afterAll(ExtensionContext context) {
        System.clearProperty(PROPERTY);
    }
}
