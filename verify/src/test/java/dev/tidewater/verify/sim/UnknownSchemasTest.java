package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Without event time, only the range that owns a record decodes it. */
class UnknownSchemasTest extends UnknownSchemas {
    UnknownSchemasTest() {
        super(false);
    }

    @Test
    void theOtherRangeOfThePartitionGoesOn() {
        sendRound(NEW);

        assertThat(counts().size()).isBetween(1, KEYS - 1);
        assertThat(rejected()).isZero();
    }

    @Override
    void assertSettled(long rounds, long rejected) {
        assertThat(problems()).isEmpty();
        assertThat(rejected()).isEqualTo(rejected);
        assertThat((long) counts().size()).isEqualTo(rounds * (1 + KEYS) - rejected);
    }
}
