package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Kafka 3.9 knows a voter only by its number, so it would count the vote of one that has lost its log. */
@ExtendWith(OnKafka39.class)
class EmptiedVoter39IT {
    @Test
    void itIsRefusedUntilTheOperatorVouchesForIt(@TempDir Path directory) throws IOException {
        try (KafkaFixture kafka = new KafkaFixture(directory, 3)) {
            BrokerProcess emptied = kafka.brokers.getLast();
            emptied.kill();
            emptied.loseDisk();

            assertThatThrownBy(emptied::restart).hasMessageContainingAll("this disk is empty", "--trust-empty-disk");

            emptied.launch("--trust-empty-disk");
            emptied.awaitServing();
        }
    }
}
