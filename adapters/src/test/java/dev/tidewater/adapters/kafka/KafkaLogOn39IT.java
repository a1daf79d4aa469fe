package dev.tidewater.adapters.kafka;

import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** The same contract, on the oldest Kafka that is supported. */
@ExtendWith(KafkaLogOn39IT.OldBrokers.class)
class KafkaLogOn39IT extends KafkaLogIT {
    static final class OldBrokers implements BeforeAllCallback, AfterAllCallback {
        @Override
        public void beforeAll(ExtensionContext context) {
            System.setProperty("tidewater.kafka", "3.9");
        }

        @Override
        public void afterAll(ExtensionContext context) {
            System.clearProperty("tidewater.kafka");
        }
    }
}
