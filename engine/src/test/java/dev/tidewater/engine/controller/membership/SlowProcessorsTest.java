package dev.tidewater.engine.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.membership.SlowProcessors.Share;
import dev.tidewater.engine.controller.membership.SlowProcessors.Worker;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.protocol.Checkup;
import dev.tidewater.engine.protocol.Demand;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing here shows a cause, as when a machine's clock is throttled or its memory is contended. */
class SlowProcessorsTest {
    private static final Term ACCUSED = new Term(1);
    private static final long USUAL = 10_000;
    private static final long DEAR = 50_000;

    private final SlowProcessors processors = new SlowProcessors();
    private long peersNanos = USUAL;
    private long waitMillis = 20_000;
    private long waitGrowthMillis = 300;

    @Test
    void aWorkerThatStaysBehindWithDearCallsInEveryPartitionIsBlamedAfterHalfAMinute() {
        assertThat(isBlamedWithin(29, share(0, DEAR, 1), share(1, DEAR, 1))).isFalse();
        assertThat(isBlamedWithin(1, share(0, DEAR, 1), share(1, DEAR, 1))).isTrue();
    }

    @Test
    void onePartitionsDearKeysAreNotTheMachinesFault() {
        assertThat(isBlamedWithin(60, share(0, DEAR, 1), share(1, USUAL, 1))).isFalse();
        assertThat(isBlamedWithin(60, share(0, DEAR, 1))).isFalse();
    }

    @Test
    void aWorkerWithMoreLoadThanItsPeersIsNotBlamed() {
        assertThat(isBlamedWithin(60, share(0, DEAR, 2), share(1, DEAR, 2))).isFalse();
    }

    @Test
    void theLastToEndABillingRunIsNotBlamed() {
        peersNanos = DEAR;
        assertThat(isBlamedWithin(5, share(0, DEAR, 1), share(1, DEAR, 1))).isFalse();
        peersNanos = USUAL;
        assertThat(isBlamedWithin(60, share(0, DEAR, 1), share(1, DEAR, 1))).isFalse();
    }

    @Test
    void aWorkerThatIsCatchingUpIsNotBlamed() {
        waitGrowthMillis = -300;

        assertThat(isBlamedWithin(60, share(0, DEAR, 1), share(1, DEAR, 1))).isFalse();
    }

    private boolean isBlamedWithin(int looks, Share... shares) {
        boolean blamed = false;
        for (int look = 0; look < looks; look++) {
            waitMillis += waitGrowthMillis;
            processors.look(List.of(new Worker(ACCUSED, waiting(waitMillis), List.of(shares)), peer(2), peer(3)), 400);
            blamed |= processors.ailmentOf(ACCUSED).isPresent();
        }
        return blamed;
    }

    private Worker peer(int term) {
        return new Worker(
                new Term(term),
                waiting(30),
                List.of(share(2 * term, peersNanos, 1), share(2 * term + 1, peersNanos, 1)));
    }

    private static Checkup waiting(long millis) {
        return new Checkup(millis, 0, 0, List.of(), 0);
    }

    private static Share share(int partition, long nanosPerCall, int load) {
        return new Share(
                0, partition, new Demand(new Epoch(1), List.of(), nanosPerCall, List.of(), load * 300_000L, 0));
    }
}
