package dev.tidewater.engine.worker.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Other processes always take a third of a core. */
class WireCostTest {
    private static final long SECOND = 1_000_000_000;
    private static final int BYTES_PER_SECOND = 40 << 20;

    private final ManualLoop loop = new ManualLoop();
    private final WireCost wire = new WireCost(loop, 0);

    @Test
    void aBusyNeighbourDoesNotMakeAPlainNetworkDear() {
        copyFor(10, 0, 0);
        copyFor(60, BYTES_PER_SECOND, 0.5);

        assertThat(wire.isDear()).isFalse();
    }

    @Test
    void aTunnelIsFoundDearAndStaysSoThoughCompressionHalvesItsWork() {
        copyFor(10, 0, 0);
        copyFor(10, BYTES_PER_SECOND, 4);

        for (int second = 0; second < 60; second++) {
            assertThat(wire.isDear()).isTrue();
            copyFor(1, BYTES_PER_SECOND, 4);
        }
        copyFor(60, 0, 0);
        assertThat(wire.isDear()).as("for the next move").isTrue();
    }

    private void copyFor(int seconds, int bytesPerSecond, double nanosPerByte) {
        for (int second = 0; second < seconds; second++) {
            wire.onCopied(bytesPerSecond, wire.isDear());
            loop.usedOutside(SECOND / 3 + (long) (nanosPerByte * bytesPerSecond / (wire.isDear() ? 2 : 1)));
            loop.runFor(SECOND);
            wire.tick(loop.nanos());
        }
    }
}
