package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.Weather;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four workers have one partition each. An event's value is the key of its result, so it chooses the result's partition. */
class OutputScopeTest extends StagedCounts {
    private static final int PARTITIONS = 4;

    /** A search that reads from this offset on, unless the broker remembers the producer. */
    private record Search(int partition, long offset) {}

    private final Set<Partition> asked = new HashSet<>();
    private final List<Search> searches = new ArrayList<>();
    private final HeldListings listings = new HeldListings(".scattered.");

    OutputScopeTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .writing(COUNTS)
                .process((_, value, context) -> context.emit(COUNTS, value, 1L)));
    }

    @BeforeEach
    void start() {
        Trace.silence();
        cluster.tap((_, ports) -> LogTap.around(listings.around(ports), (method, arguments) -> {
            if (method.equals("traceProducer") || method.equals("fenceProducer")) {
                asked.add(((Partition) arguments[0]).withoutId());
            }
            if (method.equals("traceProducer")
                    && arguments[2] instanceof Position floor
                    && !floor.equals(Position.END)) {
                searches.add(new Search(((Partition) arguments[0]).index(), floor.offset()));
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
    void aNoteIsLoggedAndDeletedEvenIfItsWorkerHasDied() {
        var _ = stopTheControllers();
        emit(0, 1);
        assertThat(cluster.store().names()).anyMatch(name -> name.contains(".scattered."));
        cluster.workers().forEach(Machine::kill);
        cluster.machines().forEach(cluster::boot);
        pass(90);

        assertThat(cluster.store().names()).noneMatch(name -> name.contains(".scattered."));
        asked.clear();
        killAtAnElection(2);
        assertAskedOnlyTheScopesOf(0, 1, 2, 3);
    }

    @Test
    void aStoreThatIsSlowForAFewTimeoutsWidensNoScope() {
        listings.hold();
        killAtAnElection(0);
        pass(5);

        listings.answerOldest();
        pass(20);

        assertAskedOnlyTheScopesOf(0);
    }

    @Test
    void aStoreThatFailsForAFewTimeoutsWidensNoScope() {
        Runnable mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        killAtAnElection(0);
        pass(5);

        mendTheStore.run();
        pass(20);

        assertAskedOnlyTheScopesOf(0);
    }

    @Test
    void allFailoversThatBeginDuringOneListingShareTheNext() {
        listings.hold();
        killAtAnElection(0, 1, 2);

        listings.answerOldest();
        pass(1);
        listings.answerOldest();
        pass(1);

        assertThat(listings.count()).isEqualTo(2);
        assertAskedOnlyTheScopesOf(0, 1, 2);
    }

    @Test
    void aListingDoesNotServeATermThatWasFencedAfterItBegan() {
        listings.hold();
        killAtAnElection(0);
        // This one could have left a note that the first listing lacks.
        killAtAnElection(1);

        listings.answerOldest();
        pass(1);
        assertAskedOnlyTheScopesOf(0);

        listings.answerOldest();
        pass(1);
        assertAskedOnlyTheScopesOf(0, 1);
    }

    @Test
    void aSearchWhereTheTermNeverWroteSkipsWhatWasThereAtItsLastSurvey() {
        emit(3, 7);
        emit(3, 7);
        pass(20);
        searches.clear();

        killAtAnElection(0);

        assertThat(searches).filteredOn(search -> search.partition() == 7).containsExactly(new Search(7, 2));
    }

    @Test
    void failoversThatComeTogetherRepeatNoResultOfAScatteredOutput() {
        emit(3, 7);

        killAtAnElection(0, 1, 2);

        assertThat(resultsIn(7)).isOne();
    }

    @Test
    void withNeitherAControllerNorTheStoreTheFirstResultForAnotherPartitionWaitsForOneOfThem() {
        stopTheControllers();
        Runnable mendTheStore = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);

        emit(0, 1);
        pass(30);
        assertThat(resultsIn(1)).isZero();

        mendTheStore.run();
        pass(30);
        assertThat(resultsIn(1)).isOne();
    }

    @Test
    void thatResultNeedsNeither() {
        stopTheControllers();
        world.weather().raise(Weather.Mishap.STORE_ERROR, 1);

        emit(0, 1);
        pass(30);

        KnownBug.expectFailure(
                "KN20", "but was: 0", () -> assertThat(resultsIn(1)).isOne());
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

    /** Kills the owners of these input partitions as every journal changes its leader. */
    private void killAtAnElection(Integer... inputPartitions) {
        List<String> owners = operator.status().orElseThrow().workers().stream()
                .filter(worker -> worker.ranges().stream()
                        .anyMatch(owned ->
                                List.of(inputPartitions).contains(owned.range().partition())))
                .map(worker -> worker.info().id())
                .toList();
        cluster.workers().stream()
                .filter(machine -> owners.contains(machine.workerId()))
                .forEach(Machine::kill);
        journals().forEach(journal -> journal.electUncleanly(0, (_, _) -> {}));
        pass(3);
    }

    private void assertAskedOnlyTheScopesOf(int... inputPartitions) {
        assertThat(asked)
                .containsExactlyInAnyOrderElementsOf(IntStream.of(inputPartitions)
                        .flatMap(own -> IntStream.of(own, own + PARTITIONS))
                        .mapToObj(index -> new Partition(COUNTS.topic(), index))
                        .toList());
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
