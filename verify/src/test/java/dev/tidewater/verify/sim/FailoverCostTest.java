package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a failover asks of Kafka follows what the worker had written, not how wide the job's outputs are. */
class FailoverCostTest extends StagedCounts {
    private static final int DEAD_LETTER_PARTITIONS = 1_000;

    private final List<Partition> searched = new ArrayList<>();

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> notingSearches(ports));
        cluster.kafka().grow(REJECTS, DEAD_LETTER_PARTITIONS);
        startAndCountTwo();
        searched.clear();
    }

    @Test
    void aPlainFailoverSearchesOnlyThePartitionOfTheLastResult() {
        failOver();

        assertThat(searched).containsExactly(new Partition(COUNTS.topic(), 0));
    }

    @Test
    void oneThatFollowsAnElectionOfTheJournalSearchesEveryPartition() {
        cluster.kafka()
                .partitions(Cluster.TOPICS.journal())
                .forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));

        failOver();

        assertThat(Set.copyOf(searched)).hasSize(DEAD_LETTER_PARTITIONS + 1);
    }

    private void failOver() {
        restart(cluster.workers());
        send("key", "count");
        world.timeline().runUntil(() -> counts().size() == 3, 60 * Timeline.SECONDS);
        assertRight(3);
    }

    private Ports notingSearches(Ports ports) {
        return LogTap.around(ports, (method, arguments) -> {
            if (method.equals("traceProducer")) {
                searched.add(((Partition) arguments[0]).withoutId());
            }
            return true;
        });
    }
}
