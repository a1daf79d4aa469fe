package dev.tidewater.adapters.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class KafkaDrillTest {
    /** A call that the broker could not answer would warm up only the code for failures. The first batches are older than their sockets. */
    @Test
    void everyCallSucceedsOnceTheSocketsAreOpen() throws IOException {
        AtomicInteger rounds = new AtomicInteger();

        assertThat(KafkaDrill.run(() -> rounds.getAndIncrement() < 50)).isBetween(47, 50);
    }

    @Test
    void itDoesNothingOnceTheWorkerIsNeeded() throws IOException {
        assertThat(KafkaDrill.run(() -> false)).isZero();
    }
}
