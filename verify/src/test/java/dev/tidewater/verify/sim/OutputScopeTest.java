package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.Weather;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four workers have one partition each. An event's value is the key of its result, so it chooses the result's partition. */
class OutputScopeTest extends StagedCounts {
    private static final int PARTITIONS = 4;

    private final Set<Partition> asked = new HashSet<>();

    OutputScopeTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(COUNTS)
                .process((_, value, context) -> context.emit(COUNTS, value, 1L)));
    }

    @BeforeEach
    void start() {
        Trace.silence();
        cluster.tap((_, ports) -> LogTap.around(ports, (method, arguments) -> {
            if (method.equals("traceProducer") || method.equals("fenceProducer")) {
                asked.add(((Partition) arguments[0]).withoutId());
            }
            return true;
        }));
        cluster.kafka().grow(INPUT, PARTITIONS);
        cluster.kafka().grow(COUNTS.topic(), 2 * PARTITIONS);
        cluster.controllers().forEach(cluster::boot);
        cluster.ensureWorkers(PARTITIONS);
        operator.watch();
        pass(5);
        operator.client().command(new Command.Rescale(PARTITIONS), _ -> {});
        pass(5);
    }

    @Test
    void afterAnElectionAFailoverAsksOnlyWhereTheWorkersKeysBelong() {
        JobStatus.Worker worker = operator.status().orElseThrow().workers().getLast();
        int own = worker.ranges().getFirst().range().partition();
        emit(own, own);
        pass(5);
        asked.clear();

        cluster.workers().stream()
                .filter(machine -> worker.info().id().equals(machine.workerId()))
                .forEach(Machine::kill);
        journals().forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        pass(5);

        assertThat(asked)
                .containsExactlyInAnyOrder(
                        new Partition(COUNTS.topic(), own), new Partition(COUNTS.topic(), own + PARTITIONS));
    }

    @Test
    void theFirstResultForAnotherPartitionNeedsNoControllerAndItsLostCommitIsFound() {
        List<Long> kept = stopTheControllers();
        emit(0, 1);
        assertThat(resultsIn(1)).isOne();

        restartAllWithJournalsCutBackTo(kept);

        assertThat(resultsIn(1)).isOne();
        assertThat(problems()).anyMatch(problem -> problem.contains("counts has 1 of their records"));
    }

    @Test
    void itIsAlsoFoundIfTheStoreFailsDuringTheFailover() {
        List<Long> kept = stopTheControllers();
        emit(0, 1);
        Runnable mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);

        restartAllWithJournalsCutBackTo(kept);
        mendTheStore.run();
        pass(30);

        assertThat(resultsIn(1)).isOne();
        assertThat(problems()).anyMatch(problem -> problem.contains("counts has 1 of their records"));
    }

    @Test
    void withNoStoreEitherItWaitsAndSoIsNotRepeated() {
        List<Long> kept = stopTheControllers();
        Runnable mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        emit(0, 1);
        mendTheStore.run();

        restartAllWithJournalsCutBackTo(kept);

        assertThat(resultsIn(1)).isOne();
        assertThat(problems()).isEmpty();
    }

    @Test
    void laterOnesNeedNoControllerAndTheirLostCommitsAreFound() {
        emit(0, 1);
        assertThat(resultsIn(1)).isOne();
        // The next leader must do with what a restatement says.
        only(Cluster.TOPICS.control())
                .trim(only(Cluster.TOPICS.control()).extent().end());
        pass(2);
        List<Long> kept = stopTheControllers();
        emit(2, 3);
        assertThat(resultsIn(3)).isOne();

        restartAllWithJournalsCutBackTo(kept);

        assertThat(resultsIn(3)).isOne();
        assertThat(problems()).anyMatch(problem -> problem.contains("counts has 1 of their records"));
    }

    @Test
    void anyResultUnderAnotherKeySparesAllLaterOnesTheController() {
        // This partition is in the worker's scope.
        emit(0, PARTITIONS);
        stopTheControllers();

        emit(2, 3);

        assertThat(resultsIn(3)).isOne();
    }

    /** Returns where the journals end. */
    private List<Long> stopTheControllers() {
        cluster.controllers().forEach(Machine::kill);
        pass(4);
        return journals().stream().map(SimPartition::writtenEnd).toList();
    }

    private void restartAllWithJournalsCutBackTo(List<Long> ends) {
        cluster.workers().forEach(Machine::kill);
        for (int i = 0; i < ends.size(); i++) {
            journals().get(i).truncate(ends.get(i));
            journals().get(i).electUncleanly(0, (_, _) -> {});
        }
        cluster.machines().forEach(cluster::boot);
        pass(30);
    }

    private void emit(int inputPartition, int outputPartition) {
        send(keyOf(inputPartition), keyOf(outputPartition));
        pass(1);
    }

    private String keyOf(int outputPartition) {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key, 2 * PARTITIONS) == outputPartition)
                .findFirst()
                .orElseThrow();
    }

    private long resultsIn(int partition) {
        return cluster.kafka().partitions(COUNTS.topic()).get(partition).writtenEnd();
    }

    private List<SimPartition> journals() {
        return cluster.kafka().partitions(Cluster.TOPICS.journal());
    }
}
