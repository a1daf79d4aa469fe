package dev.tidewater.engine.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.Demand;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
    private static final long SECOND = 1_000_000_000;
    private static final int COSTLY_KEY = 123_456_789;

    private final Random random = new Random(1);
    private long now;
    private long position;
    private long end;
    private final LoadMeter meter = new LoadMeter(Slice.ALL, () -> now);

    @Test
    void aRangeThatGetsFewTurnsStillReportsAllThatArrives() {
        for (int second = 0; second < 30; second++) {
            passSecond(1000, 100, 0);
        }

        assertThat(demand().allCallsPerMinute()).isCloseTo(6_000, withinPercentage(2));
        assertThat(demand().arrivalsPerMinute()).isCloseTo(60_000, withinPercentage(2));
        assertThat(demand().backlog()).isCloseTo(27_000, withinPercentage(2));
        assertThat(demand().hotKeys()).isEmpty();
    }

    @Test
    void aKeyWithFewButCostlyCallsIsFoundWithinSeconds() {
        for (int second = 0; second < 13; second++) {
            passSecond(5000, 5000, second < 10 ? 0 : 5);
        }

        assertThat(demand().hotKeys()).extracting(Demand.HotKey::hash).containsExactly(COSTLY_KEY);
        assertThat(demand().nanosPerCall()).isCloseTo(10_000, withinPercentage(10));
    }

    @Test
    void aBlockedRangeDoesNotPassForAnIdleOne() {
        passSecond(1000, 0, 0);

        assertThat(meter.demand(new Epoch(1))).isEmpty();
    }

    /** The range has every other record of its partition. */
    private void passSecond(int arrivals, int calls, int costlyCalls) {
        long startNanos = now;
        meter.beginTurn();
        for (int call = 0; call < calls; call++) {
            now += call < costlyCalls ? SECOND / 10 : 10_000;
            meter.count(call < costlyCalls ? COSTLY_KEY : random.nextInt(Keys.HASH_LIMIT));
        }
        meter.endTurn();
        now = startNanos + SECOND;
        position += 2L * calls;
        end += 2L * arrivals;
        meter.tick(now, position, end - position);
    }

    private Demand demand() {
        return meter.demand(new Epoch(1)).orElseThrow();
    }
}
