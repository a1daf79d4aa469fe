package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Weather;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A range has runs that no leader has seen, and a move of it takes many listings. */
class WayBackTest extends StagedCounts {
    private static final int BLOBS = 400;

    private Predicate<String> isUnlisted = _ -> false;

    WayBackTest() {
        super(Sizes.transferring(20_000));
    }

    @BeforeEach
    void startWithASpare() {
        cluster.tap(
                (machine, ports) -> machine.workerId() == null ? ports.withStore(listingLate(ports.store())) : ports);
        startAndCountTwo();
        cluster.ensureWorkers(2);
        passSnapshots();
    }

    @Test
    void aLeaderWhoseListingsAreLateSendsNoSoundRangeBack() {
        List<String> old = cluster.store().runs();
        isUnlisted = name -> name.endsWith(".run") && !old.contains(name);
        fill();
        List<Term> terms = terms();

        order(new Command.Rescale(2));
        pass(120);
        count(1);

        assertThat(problems()).anyMatch(problem -> problem.contains("has lost"));
        assertThat(terms()).containsAll(terms);
        assertRight(3);
    }

    @Test
    void aWayBackOutlastsSplitsJoinsAndFailoversAndBringsNoDeletedStateBack() {
        fill();
        NavigableMap<String, byte[]> replica = cluster.store().copy();
        List<Runnable> mends = cluster.workers().stream()
                .map(worker -> cluster.store().mountReplica(worker.host(), replica))
                .toList();
        Runnable mendCut = cutControllersFromTheStore();
        sendBlobs("clear");
        for (Command command : List.of(
                new Command.Rescale(2),
                new Command.Split(Optional.empty()),
                new Command.Rescale(1),
                new Command.Merge(Optional.empty()))) {
            count(1);
            passSnapshots();
            order(command);
        }
        count(1);
        passSnapshots();
        assertThat(replica.keySet())
                .anyMatch(name ->
                        name.endsWith(".run") && !cluster.store().names().contains(name));

        for (Machine worker : cluster.workers()) {
            worker.losePower();
            worker.disk().wipe();
        }
        mends.forEach(Runnable::run);
        mendCut.run();
        cluster.workers().forEach(cluster::boot);
        count(1);
        pass(400);

        assertRight(8);
        assertThat(problems()).isEmpty();
        assertThat(storedBytes()).isLessThan(BLOBS * BLOB_BYTES / 10);
    }

    @Test
    void theJournalIsKeptWhileTheLeaderCannotListTheStoreAndTrimmedOnceItCan() {
        SimPartition journal = only(Cluster.TOPICS.journal());
        Runnable mend = cutControllersFromTheStore();
        long before = journal.extent().end();
        fill();
        long after = journal.extent().end();
        assertThat(journal.extent().start()).isLessThan(before + 10);
        assertThat(problems()).isNotEmpty();

        mend.run();
        pass(30);

        assertThat(journal.extent().start()).isGreaterThan(after);
    }

    private ObjectStore listingLate(ObjectStore store) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    try {
                        Object answer = method.invoke(store, arguments);
                        if (answer instanceof Map<?, ?> sizes) {
                            sizes.keySet().removeIf(name -> isUnlisted.test((String) name));
                        }
                        return answer;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }

    private Runnable cutControllersFromTheStore() {
        Set<String> hosts = cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        return world.weather().cut(hosts, Set.of(Weather.STORE));
    }

    private long storedBytes() {
        return cluster.store().runs().stream()
                .mapToLong(run -> cluster.store().bytesOf(run).orElseThrow().length)
                .sum();
    }

    private void fill() {
        sendBlobs("fill");
        passSnapshots();
    }

    private void sendBlobs(String value) {
        IntStream.range(0, BLOBS).forEach(key -> send("blob" + key, value));
    }

    private void passSnapshots() {
        pass(3 * scenario.settings().snapshotAge().toSeconds());
    }

    private void order(Command command) {
        operator.client().command(command, _ -> {});
        pass(5);
    }

    private List<Term> terms() {
        return operator.status().orElseThrow().workers().stream()
                .map(JobStatus.Worker::term)
                .toList();
    }
}
