package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.journal.output.ExcessSearches;
import dev.tidewater.engine.journal.output.SequenceEnd;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a failover asks of Kafka follows what the worker had written, not how wide the job's outputs are. */
class FailoverCostTest extends StagedCounts {
    private static final int DEAD_LETTER_PARTITIONS = 1_000;

    private final List<Partition> searched = new ArrayList<>();
    private final List<Ports> anyPorts = new ArrayList<>();

    @BeforeEach
    void start() {
        cluster.tap((_, ports) -> {
            anyPorts.add(notingSearches(ports));
            return anyPorts.getLast();
        });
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

    /** They are more than may run at once. SharedScansIT shows that searches which run together share their reading. */
    @Test
    void failoversThatComeTogetherSearchEachPartitionAtTheSameTime() {
        ExcessSearches searches = new ExcessSearches(anyPorts.getLast());

        for (int producer = 0; producer < 5; producer++) {
            for (int index = 0; index < DEAD_LETTER_PARTITIONS; index++) {
                searches.add(
                        new SequenceEnd(new Partition(REJECTS, index), producer, 0, Position.END),
                        true,
                        () -> true,
                        _ -> {});
            }
        }
        pass(5);

        assertThat(searched).hasSize(5 * DEAD_LETTER_PARTITIONS);
        // The first failover found the way free.
        assertThat(Collections.indexOfSubList(searched, Collections.nCopies(4, new Partition(REJECTS, 500))))
                .isPositive();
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
