package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.controller.autoscale.LoadPolicy;
import dev.tidewater.engine.controller.autoscale.Scaling;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.verify.sim.ports.SimTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The load policy on the whole engine. It is told no rate, and the load would keep two workers always busy. */
class AutoscalingTest extends StagedFleet {
    private static final int MOST = 12;
    private static final int USUAL = 3;

    AutoscalingTest() {
        super(MOST, Settings.DEFAULTS);
    }

    @BeforeEach
    void start() {
        roundNanos = 1000 * MILLIS;
        eventNanos = 2 * roundNanos / scenario.keys();
        cluster.operate(
                new Scaling(
                        false,
                        Optional.empty(),
                        Optional.of(new LoadPolicy.Limits(1, MOST)),
                        true,
                        Duration.ofSeconds(20)),
                Duration.ZERO);
        startUnderLoad(USUAL, MOST - USUAL);
        assertThat(sizesIn(150)).containsExactly(USUAL);
    }

    @AfterEach
    void everyEventIsAnswered() {
        assertEveryEventIsAnswered();
    }

    @Test
    void anEveningIsFollowedUpAndDown() {
        roundNanos /= 2;
        assertThat(sizesIn(25).getLast()).isBetween(5, 7);
        sizesIn(60);
        takeLongestWaitMillis();
        sizesIn(20);
        assertThat(takeLongestWaitMillis()).isLessThan(2000);

        roundNanos *= 2;

        assertThat(sizesIn(200).getLast()).isEqualTo(USUAL);
    }

    @Test
    void aSlowReleaseGetsMoreWorkersThoughNoMoreArrives() {
        eventNanos *= 3;

        assertThat(sizesIn(60).getLast()).isGreaterThanOrEqualTo(8);
        assertThat(sizesIn(400).getLast()).isBetween(8, 9);
    }

    @Test
    void anInputThatCannotBeSeenKeepsItsWorkersUntilItsSendersAreBack() {
        Runnable mend = cluster.kafka().takeOffline(INPUT);
        silence();
        assertThat(sizesIn(400)).containsExactly(USUAL);

        mend.run();
        assertThat(sizesIn(120)).containsExactly(USUAL);

        assertThat(sizesIn(60).getLast()).as("since they never came").isLessThan(USUAL);
    }

    @Test
    void openTransactionsNeitherGrowNorShrinkTheJob() {
        List<SimTransaction> open = cluster.kafka().partitions(INPUT).stream()
                .map(partition -> new SimTransaction(world, partition))
                .toList();
        open.forEach(transaction -> transaction.send(new Entry(null, value, List.of())));

        assertThat(sizesIn(200)).containsExactly(USUAL);
        open.forEach(SimTransaction::abort);
        sizesIn(60);
    }

    @Test
    void aKeyThatNoWorkerCanKeepUpWithGetsOneWorkerMoreAtMost() {
        roundNanos = 100 * MILLIS;
        eventNanos /= 10;
        Runnable calm = overloadOneKey();

        assertThat(sizesIn(100)).allMatch(size -> size == USUAL || size == USUAL + 1);
        calm.run();
        eventNanos = 0;
    }

    private void silence() {
        IntStream.range(0, scenario.keys()).forEach(key -> quietKeys.add("k" + key));
    }

    /** Each size that the job wants in that time. Machines are started again as they are released. */
    private List<Integer> sizesIn(int seconds) {
        List<Integer> sizes = new ArrayList<>(List.of(status().wantedWorkers()));
        for (int second = 0; second < seconds; second++) {
            cluster.ensureWorkers(MOST);
            pass(1);
            if (status().wantedWorkers() != sizes.getLast()) {
                sizes.add(status().wantedWorkers());
            }
        }
        return sizes;
    }
}
