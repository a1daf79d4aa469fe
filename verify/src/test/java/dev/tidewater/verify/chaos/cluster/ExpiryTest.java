package dev.tidewater.verify.chaos.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    private static final TopicPartition OUT = new TopicPartition("out", 0);
    private static final Duration FOR_EVER = Duration.ofDays(1);

    @Test
    void waitsUntilThePartitionStartsWhereItEnded() {
        assertThat(endingAtTenAndStartingAt(0L, 4L, 10L).await(FOR_EVER)).isEmpty();
    }

    @Test
    void aRecordThatCameLateIsNamedAtOnce() {
        assertThat(endingAtTenAndStartingAt(0L, 12L).await(FOR_EVER))
                .contains("out-0 grew from 10 to 12 or more while the job was dead");
    }

    @Test
    void recordsThatKafkaKeepsAreNamedWhenPatienceEnds() {
        assertThat(endingAtTenAndStartingAt(4L).await(Duration.ZERO))
                .contains("Kafka keeps the records of out-0 from 4 to 10");
    }

    private static Expiry endingAtTenAndStartingAt(Long... starts) {
        Iterator<Long> next = List.of(starts).iterator();
        return new Expiry(Map.of(OUT, 10L), () -> Map.of(OUT, next.next()));
    }
}
