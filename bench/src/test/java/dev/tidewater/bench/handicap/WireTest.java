package dev.tidewater.bench.handicap;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WireTest {
    private static final long MILLI = 1_000_000;

    private final CompletableFuture<Long> reading = new CompletableFuture<>();

    @Test
    void aMessageWaitsForThoseBeforeItAndThenForTheDelay() {
        Wire wire = Wire.start("test", 20 * MILLI, 0, 100_000);
        long startNanos = System.nanoTime();
        wire.carry(3000, () -> {});
        wire.carry(1000, () -> reading.complete(System.nanoTime()));
        assertThat(reading.join() - startNanos).isGreaterThanOrEqualTo(60 * MILLI);
    }

    @Test
    void bytesArePaidForInProcessorTime() {
        Wire.start("test", 0, 16, 0)
                .carry(
                        2_000_000,
                        () -> reading.complete(
                                ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime()));
        assertThat(reading.join()).isGreaterThanOrEqualTo(32 * MILLI);
    }
}
