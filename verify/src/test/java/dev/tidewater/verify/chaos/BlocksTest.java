package dev.tidewater.verify.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An output has been purged up to offset 100, and its brokers remember only producer 1. */
class BlocksTest {
    @Test
    void aBlockIsRightOnlyIfKafkaHasNeitherTheProducerNorTheRecords() {
        assertThat(isConfirmed(2, 90)).isTrue();
        assertThat(isConfirmed(1, 90)).isFalse();
        assertThat(isConfirmed(2, 100)).isFalse();
    }

    /** Producer 3 first wrote at offset 200, so Kafka has all that it wrote. */
    @Test
    void aJobThatNamesTooEarlyAnOffsetDoesNotGetItsBlockConfirmed() {
        assertThat(isConfirmed(3, 200)).isFalse();
        assertThat(isConfirmed(3, 0)).isFalse();
    }

    private static boolean isConfirmed(long producer, long offset) {
        return Blocks.isConfirmed(
                "the broker has forgotten producer " + producer + ", and records after offset " + offset + " are gone",
                id -> id == 1,
                id -> id == 3 ? 201 : 0,
                from -> from < 100);
    }
}
