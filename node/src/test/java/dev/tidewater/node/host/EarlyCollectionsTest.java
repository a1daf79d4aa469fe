package dev.tidewater.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Loop;
import org.junit.jupiter.api.Test;

final class EarlyCollectionsTest implements Loop {
    private static final long HEAP = 2000;

    private long nanos;
    private long idleNanos;
    private long oldBytes = 500;
    private int collections;
    private final EarlyCollections early = new EarlyCollections(this, () -> oldBytes, HEAP, () -> collections++);

    @Test
    void collectsOnceAFifthOfTheFreeHeapHasFilled() {
        pass(10, 0.9);
        oldBytes = 790;
        pass(10, 0.9);
        assertThat(collections).isZero();

        oldBytes = 810;
        pass(1, 0.9);
        assertThat(collections).isOne();
    }

    @Test
    void waitsUntilTheLoopHasBeenCalmForSomeSeconds() {
        pass(10, 0.9);
        oldBytes = 1200;
        pass(60, 0.5);
        pass(2, 0.9);
        assertThat(collections).isZero();

        pass(1, 0.9);
        assertThat(collections).isOne();
    }

    @Test
    void doesNotCollectAgainWhatTurnedOutToBeLive() {
        pass(10, 0.9);
        oldBytes = 1200;
        pass(600, 0.9);
        assertThat(collections).isOne();
    }

    @Test
    void collectsAtMostTwiceAMinuteHoweverFastTheHeapFills() {
        for (int second = 0; second < 120; second++) {
            oldBytes = second % 2 == 0 ? 500 : 1200;
            pass(1, 0.9);
        }
        assertThat(collections).isEqualTo(4);
    }

    private void pass(int seconds, double idleShare) {
        for (int i = 0; i < seconds; i++) {
            nanos += 1_000_000_000;
            idleNanos += (long) (idleShare * 1e9);
            early.check();
        }
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long idleNanos() {
        return idleNanos;
    }

    @Override
    public long wallMillis() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void schedule(long delayNanos, Runnable action) {
        throw new UnsupportedOperationException();
    }
}
