package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Partitioner;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator doubles the partitions of an output while the job runs. */
class GrownOutputTest extends StagedJob {
    private final String topic = Ledger.TOTALS.topic();
    private final int partitions = 2 * scenario.outputPartitions();

    @BeforeEach
    void growTheOutput() {
        startAndServeEveryKey();
        cluster.kafka().grow(topic, partitions);
        world.timeline().runFor(60 * SECONDS);
    }

    @Test
    void theJobWaitsAndTheStatusSaysForWhat() {
        List<Partition> written = new ArrayList<>();
        cluster.kafka().observe((partition, _, _) -> written.add(partition));
        senders.touchEveryKey();
        world.timeline().runFor(30 * SECONDS);

        assertThat(written).noneMatch(partition -> partition.topic().equals(topic));
        assertThat(operator.status().orElseThrow().problems())
                .map(Problem::text)
                .anyMatch(problem -> problem.startsWith("output " + topic + " now has " + partitions)
                        && problem.contains("--adopt-partitions"))
                .noneMatch(problem -> problem.contains("rescale"));
    }

    @Test
    void eachKeyIsInItsDefaultPartitionAndEveryResultComesOnceTheyAreAdopted() {
        List<Integer> misplacedIn = watchForMisplacedKeys();
        senders.touchEveryKey();
        world.timeline().runFor(10 * SECONDS);

        operator.client().remedy(new Remedy.AdoptPartitions(topic), true, _ -> {});
        serveEveryKey();

        assertThat(misplacedIn).as("misplaced keys").isEmpty();
        progress.await("the job to be at rest", progress::unrest);
    }

    @Test
    void aLeaderThatDiesAsTheyAreAdoptedLeavesNoWorkerWithTheOldNumber() {
        List<Integer> misplacedIn = watchForMisplacedKeys();
        senders.touchEveryKey();

        operator.client().remedy(new Remedy.AdoptPartitions(topic), true, _ -> {
            cluster.controllers().forEach(Machine::kill);
            cluster.controllers().forEach(cluster::boot);
        });
        serveEveryKey();

        assertThat(misplacedIn).as("misplaced keys").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatHasNotHeardOfTheGrowthDoesNotEndTheWait(boolean isAlwaysAsked) {
        operator.client().remedy(new Remedy.AdoptPartitions(topic), true, _ -> {});
        serveEveryKey();
        if (isAlwaysAsked) {
            cluster.kafka().growBehindTheAskedBroker(topic, 2 * partitions, 600 * SECONDS);
        } else {
            cluster.kafka().growUnevenly(topic, 2 * partitions, 600 * SECONDS);
        }
        BooleanSupplier isFound = () -> operator.status()
                .filter(job -> job.problems().toString().contains("now has " + 2 * partitions))
                .isPresent();
        assertThat(world.timeline().runUntil(isFound, 15 * SECONDS))
                .as("the growth is found by the first poll, and the leader makes one every ten seconds")
                .isTrue();
        world.timeline().runFor(2 * SECONDS);
        List<Partition> written = new ArrayList<>();
        cluster.kafka().observe((partition, _, _) -> written.add(partition));
        senders.touchEveryKey();
        world.timeline().runFor(200 * SECONDS);

        assertThat(written).noneMatch(partition -> partition.topic().equals(topic));
    }

    @Test
    void theWaitEndsIfTheTopicIsCreatedAgainWithTheOldNumber() {
        cluster.kafka().recreate(topic, scenario.outputPartitions());

        serveEveryKey();
    }

    @Test
    void theyCanBeAdoptedInTheMiddleOfARescaleAndAFailover() {
        List<Integer> misplacedIn = watchForMisplacedKeys();
        senders.touchEveryKey();
        operator.client().command(new Command.Rescale(scenario.workers() + 2), _ -> {});
        world.timeline().runFor(SECONDS / 20);
        cluster.workers().getFirst().kill();
        operator.client().remedy(new Remedy.AdoptPartitions(topic), true, _ -> {});
        serveEveryKey();

        assertThat(misplacedIn).as("misplaced keys").isEmpty();
    }

    private List<Integer> watchForMisplacedKeys() {
        List<Integer> misplacedIn = new ArrayList<>();
        cluster.kafka().observe((partition, _, entry) -> {
            byte[] key = entry.key();
            if (partition.topic().equals(topic)
                    && partition.index() != Keys.partition(Partitioner.MURMUR2, key, 0, key.length, partitions)) {
                misplacedIn.add(partition.index());
            }
        });
        return misplacedIn;
    }
}
