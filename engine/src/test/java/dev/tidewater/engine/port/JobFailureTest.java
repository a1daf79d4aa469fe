package dev.tidewater.engine.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobFailureTest {
    @Test
    void theStandInForALongMessageStillSaysThatTheEventIsNotToBlame() {
        Throwable standIn = JobFailure.of(new IllegalStateException("x".repeat(5_000), new InternalError()));

        assertThat(standIn.toString()).hasSizeLessThan(5_000);
        assertThat(JobFailure.isNoFaultOfTheEvent(standIn)).isTrue();
    }
}
