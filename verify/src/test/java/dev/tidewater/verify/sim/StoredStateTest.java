package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Disk;
import dev.tidewater.engine.port.ObjectStore;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.Tasks;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.OneFile;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.storage.sst.SstFile;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimPartition;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the store holds is damaged, deleted, or no longer needed. */
class StoredStateTest extends StagedSavepoints {
    private static final int TEN_MINUTES = 600;
    private static final int BLOBS = 400;
    private static final String STRAY_RUN = "stray.t1.r1.run";

    private final List<String> refusals = new ArrayList<>();
    private int refusedWrites;

    @BeforeEach
    void startAndSnapshot() {
        startAndCountTwo();
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        assertThat(cluster.store().runs()).isNotEmpty();
    }

    @Test
    void aWorkerThatRestartsKeepsItsGoodCopyOfARunThatIsDamagedInTheStore() {
        assertThat(cluster.workers().getFirst().disk().list())
                .containsAll(cluster.store().runs());
        cluster.store().runs().forEach(this::damage);
        pass(TEN_MINUTES);

        restart(cluster.workers());
        count(1);
        pass(60);

        assertRight(3);
    }

    /** The store is audited every five seconds, so the worker comes back at each point between two audits. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6, 7, 8, 9})
    void aWorkerThatIsReleasedAsItComesBackFirstUploadsWhatTheStoreHasLost(int secondsAway) {
        Machine holder = cluster.workers().getFirst();
        cluster.addWorker("heir");
        pass(15);
        holder.kill();
        var _ = cluster.store().lose(cluster.store().runs());
        pass(secondsAway);

        cluster.boot(holder);
        pass(1);
        operator.client().command(new Command.Drain(holder.workerId()), _ -> {});
        pass(30);

        assertThat(operator.status().orElseThrow().workers())
                .map(worker -> worker.info().id())
                .containsExactly("heir");
        count(1);
        assertThat(problems()).isEmpty();
        assertRight(3);
    }

    @Test
    void aRunThatIsDamagedInTheStoreIsMendedUnasked() {
        cluster.store().runs().forEach(this::damage);
        pass(TEN_MINUTES);

        assertThatTheStoreAloneHasTheCount(2);
    }

    @Test
    void aRunThatIsDamagedJustBeforeARestartIsMendedFromTheOldFile() {
        cluster.store().runs().forEach(this::damage);
        restart(cluster.workers());
        pass(25);

        assertThatTheStoreAloneHasTheCount(2);
    }

    @Test
    void aRestartedWorkerWithNoRangesMendsTheStoreFromItsOldFilesAndThenDeletesThem() {
        Machine first = cluster.workers().getFirst();
        cluster.ensureWorkers(2);
        pass(15);
        List<String> runs = cluster.store().runs();
        runs.forEach(this::damage);
        first.kill();
        pass(10);
        assertThat(problems()).anyMatch(problem -> problem.contains("has damaged"));
        cluster.boot(first);
        pass(60);
        assertThat(problems()).isEmpty();
        pass(twoMoveDeadlines());

        assertThat(first.disk().list()).doesNotContainAnyElementsOf(runs);
        assertThatTheStoreAloneHasTheCount(2);
    }

    @Test
    void aRestartedWorkerKeepsItsOldFilesUntilTheNewOwnerHasReadTheStores() {
        Machine first = cluster.workers().getFirst();
        AtomicBoolean unreadable = new AtomicBoolean(true);
        cluster.tap((machine, ports) -> machine.equals(first)
                ? ports
                : ports.withStore(failing(
                        ObjectStore.class, ports.store(), method -> method.equals("readInBulk") && unreadable.get())));
        cluster.ensureWorkers(2);
        pass(15);
        List<String> runs = cluster.store().runs();
        first.kill();
        pass(10);
        cluster.boot(first);
        pass(twoMoveDeadlines() + 60);
        assertThat(first.disk().list()).containsAll(runs);

        unreadable.set(false);
        pass(60);

        assertThat(first.disk().list()).doesNotContainAnyElementsOf(runs);
        assertThatTheStoreAloneHasTheCount(2);
    }

    /** In seconds. A worker with no ranges keeps its old files for so long in any case. */
    private long twoMoveDeadlines() {
        return 2 * scenario.settings().moveDeadline().toSeconds();
    }

    @Test
    void aDiskThatRefusesWritesForAMomentKeepsItsOldFiles() {
        Machine worker = restartWhileTheStoreServesNoRun();
        List<String> old = worker.disk().list();
        refusedWrites = 1;
        send("other", "count");
        pass(60);

        assertThat(refusedWrites).isZero();
        assertThat(worker.disk().list()).containsAll(old);
    }

    @Test
    void aDiskThatStaysFullGivesUpItsOldFiles() {
        Machine worker = restartWhileTheStoreServesNoRun();
        refusedWrites = Integer.MAX_VALUE;
        send("other", "count");
        pass(60);

        assertThat(worker.disk().list()).doesNotContain(STRAY_RUN);
    }

    /** So the worker cannot tell whether its old files are the last good copies. One of them is held for no other reason. */
    private Machine restartWhileTheStoreServesNoRun() {
        Machine worker = cluster.workers().getFirst();
        worker.kill();
        assertThatCode(() -> worker.disk().write(STRAY_RUN, 0, new byte[1], 1)).doesNotThrowAnyException();
        cluster.tap((machine, ports) -> machine.equals(worker)
                ? ports.withStore(failing(ObjectStore.class, ports.store(), name -> name.startsWith("read")))
                        .withDisk(failing(
                                Disk.class,
                                ports.disk(),
                                method -> method.equals("write") && refusedWrites > 0 && refusedWrites-- > 0))
                : ports);
        cluster.boot(worker);
        pass(25);
        assertThat(worker.disk().list()).contains(STRAY_RUN);
        return worker;
    }

    private static <T> T failing(Class<T> port, T real, Predicate<String> fails) {
        return port.cast(Proxy.newProxyInstance(
                port.getClassLoader(), new Class<?>[] {port}, (_, method, arguments) -> {
                    if (fails.test(method.getName())) {
                        throw new IOException("it fails");
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    @Test
    void aRunThatIsDamagedOnADiskIsFetchedAgainBeforeTheStoreNeedsIt() throws IOException {
        Disk disk = cluster.workers().getFirst().disk();
        for (String run : cluster.store().runs()) {
            disk.write(run, 20, new byte[] {(byte) ~disk.read(run, 20, 1)[0]}, 1);
        }
        pass(TEN_MINUTES);
        var _ = cluster.store().lose(cluster.store().runs());
        pass(20);

        assertThatTheStoreAloneHasTheCount(2);
    }

    private void assertThatTheStoreAloneHasTheCount(long count) {
        assertThat(problems()).isEmpty();
        for (Machine worker : cluster.workers()) {
            worker.losePower();
            worker.disk().wipe();
            cluster.boot(worker);
        }
        count(1);
        pass(60);
        assertRight(count + 1);
    }

    @Test
    void aFreshCopyThatIsMountedUnderARunningWorkerCostsNoState() {
        Machine worker = cluster.workers().getFirst();
        cluster.controllers().forEach(Machine::losePower);
        Runnable mend = cluster.store().mount(worker.host(), cluster.store().copy());
        count(1);
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        assertThat(counts()).isEqualTo(upTo(3));

        worker.losePower();
        worker.disk().wipe();
        mend.run();
        cluster.machines().forEach(cluster::boot);
        count(1);
        pass(60);

        assertRight(4);
    }

    @Test
    void aReplicaThatIsMountedUnderARunningWorkerCostsNoState() {
        var _ = snapshotToAReplicaAndLoseTheDisk();

        assertRight(4);
    }

    @Test
    void aReplicaCostsNoStateThoughALeaderHasHeardOfItsRunsAndTheyWereMergedManyTimes() {
        Machine worker = cluster.workers().getFirst();
        cluster.controllers().forEach(Machine::losePower);
        Runnable mend =
                cluster.store().mountReplica(worker.host(), cluster.store().copy());
        for (int snapshot = 0; snapshot < 40; snapshot++) {
            count(1);
            IntStream.range(0, BLOBS / 10).forEach(key -> send("blob" + key, "fill"));
            pass(2 * scenario.settings().snapshotAge().toSeconds());
        }
        cluster.controllers().forEach(cluster::boot);
        pass(60);
        assertThat(problems()).anyMatch(problem -> problem.contains("has lost"));

        worker.losePower();
        worker.disk().wipe();
        mend.run();
        cluster.boot(worker);
        count(1);
        pass(90);

        assertRight(43);
        assertThatTheStoreAloneHasTheCount(43);
    }

    @Test
    void aRangeDoesNotGiveUpAStrayRunForAJournalThatHasBeenTrimmed() throws IOException {
        NavigableMap<String, byte[]> replica = snapshotToAReplicaAndLoseTheDisk(() -> {
            SimPartition journal = only(Cluster.TOPICS.journal());
            cluster.controllers().forEach(cluster::boot);
            pass(20);
            var _ = journal.trim(journal.extent().end() - 1);
            pass(20);
        });
        assertThat(problems()).anyMatch(problem -> problem.contains("has lost"));

        copyBack(replica);

        assertRight(4);
    }

    @Test
    void aRunThatWentToAReplicaCanBeCopiedBack() throws IOException {
        copyBack(snapshotToAReplicaAndLoseTheDisk());

        assertRight(4);
    }

    private void copyBack(NavigableMap<String, byte[]> replica) throws IOException {
        ObjectStore store = cluster.store().connect("operator");
        for (String name : replica.keySet()) {
            if (name.endsWith(".run") && store.size(name).isEmpty()) {
                store.upload(name, new OneFile(replica.get(name)), replica.get(name).length);
            }
        }
        pass(60);
    }

    private NavigableMap<String, byte[]> snapshotToAReplicaAndLoseTheDisk() {
        return snapshotToAReplicaAndLoseTheDisk(() -> {});
    }

    private NavigableMap<String, byte[]> snapshotToAReplicaAndLoseTheDisk(Runnable beforeTheLoss) {
        Machine worker = cluster.workers().getFirst();
        cluster.controllers().forEach(Machine::losePower);
        NavigableMap<String, byte[]> replica = cluster.store().copy();
        Runnable mend = cluster.store().mountReplica(worker.host(), replica);
        count(1);
        pass(3 * scenario.settings().snapshotAge().toSeconds());
        assertThat(counts()).isEqualTo(upTo(3));
        beforeTheLoss.run();

        worker.losePower();
        worker.disk().wipe();
        mend.run();
        cluster.machines().forEach(cluster::boot);
        count(1);
        pass(60);
        return replica;
    }

    @Test
    void aDamagedSavepointIsNotCalledComplete() throws IOException {
        Savepoint savepoint = save();
        savepoint.runs().forEach(run -> damage(run.name()));
        pass(TEN_MINUTES);
        assertThat(catalog.find(savepoint.id()).orElseThrow().condition()).isEqualTo(Catalog.Condition.UNREADABLE);
        assertThat(problems()).anyMatch(problem -> problem.contains(savepoint.id() + " has a damaged run"));

        // The same bit is flipped back, as if from a backup.
        savepoint.runs().forEach(run -> damage(run.name()));
        pass(20);
        assertThat(catalog.find(savepoint.id()).orElseThrow().condition()).isEqualTo(Catalog.Condition.COMPLETE);
        assertThat(problems()).isEmpty();
    }

    @Test
    void noJobStartsFromASavepointThatWasDamagedAfterItsJobEnded() throws IOException {
        Savepoint savepoint = save();
        endTheJob();
        savepoint.runs().forEach(run -> damage(run.name()));
        count(1);

        startFrom(savepoint);

        assertThat(refusals).anyMatch(why -> why.contains("has a damaged run"));
        assertThat(cluster.store().names()).allMatch(name -> name.startsWith("savepoint."));
        assertThat(catalog.find(savepoint.id()).orElseThrow().condition()).isEqualTo(Catalog.Condition.UNREADABLE);

        savepoint.runs().forEach(run -> damage(run.name()));
        cluster.machines().forEach(Machine::kill);
        startFrom(savepoint);
        assertThat(counts()).containsExactly(3L);
    }

    @Test
    void aJobThatSkipsTheCheckWaitsAtTheDamageAndGoesOnOnceThatIsMended() throws IOException {
        Savepoint savepoint = save();
        endTheJob();
        savepoint.runs().forEach(run -> damage(run.name()));
        count(1);

        cluster.startFrom(new Origin(savepoint.id(), JobSchema.of(cluster.job(), List.of()), false, refusals::add)
                .allowingRepeats()
                .unchecked());
        rescaleToOne();
        assertThat(refusals).isEmpty();
        assertThat(counts()).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("is damaged and no good copy is left"));

        savepoint.runs().forEach(run -> damage(run.name()));
        pass(60);
        assertThat(counts()).containsExactly(3L);
    }

    @Test
    void aJobStartsWithoutWaitingForTheControllerToReadItsSavepoint() throws IOException {
        Savepoint savepoint = save();
        endTheJob();
        count(1);
        cluster.tap((machine, ports) -> cluster.controllers().contains(machine)
                ? new Ports(
                        ports.loop(),
                        ports.log(),
                        ports.network(),
                        neverRecovering(ports.tasks()),
                        ports.disk(),
                        ports.store(),
                        ports.random(),
                        ports.witness())
                : ports);

        startFrom(savepoint);

        assertThat(counts()).containsExactly(3L);
        assertThat(operator.status().orElseThrow().plan().reason()).isEqualTo("restore of savepoint " + savepoint.id());
    }

    private static Tasks neverRecovering(Tasks real) {
        return new Tasks() {
            @Override
            public <T> void submit(Tasks.Kind kind, Tasks.Task<T> task, Consumer<Result<T>> then) {
                if (kind != Tasks.Kind.RECOVERY) {
                    real.submit(kind, task, then);
                }
            }
        };
    }

    @Test
    void workersFindDamageInASavepointThatNoEventHasMet() throws IOException {
        for (int key = 0; key < BLOBS; key++) {
            send("blob" + key, "fill");
        }
        pass(5);
        Savepoint savepoint = save();
        endTheJob();
        SstFile largest = Collections.max(savepoint.runs(), Comparator.comparingLong(SstFile::size));
        byte[] stored = cluster.store().bytesOf(largest.name()).orElseThrow();
        cluster.startFrom(new Origin(savepoint.id(), JobSchema.of(cluster.job(), List.of()), false, refusals::add)
                .allowingRepeats());
        pass(15);
        stored[stored.length / 2] ^= 1;
        rescaleToOne();
        count(1);

        assertThat(counts()).containsExactly(3L);
        assertThat(problems()).anyMatch(problem -> problem.contains("has damaged " + largest.name()));
        assertThat(catalog.find(savepoint.id()).orElseThrow().condition()).isEqualTo(Catalog.Condition.UNREADABLE);

        stored[stored.length / 2] ^= 1;
        pass(20);
        assertThat(problems()).isEmpty();
        assertThat(catalog.find(savepoint.id()).orElseThrow().condition()).isEqualTo(Catalog.Condition.COMPLETE);
    }

    @Test
    void aSavepointWhoseDeletionWasRefusedIsNotReportedAsGone() throws IOException {
        Savepoint savepoint = save();
        Catalog.Entry unclaimed = catalog.find(savepoint.id()).orElseThrow();
        assertThat(catalog.claim(savepoint.id(), "heir", 1)).isEmpty();
        assertThat(catalog.delete(unclaimed, false).orElseThrow()).contains("heir");
        pass(TEN_MINUTES);

        assertThat(problems()).isEmpty();
    }

    @Test
    void aSavepointThatLosesARunIsReportedUnasked() throws IOException {
        Savepoint savepoint = save();
        assertThat(cluster.store().names().remove(savepoint.runs().getFirst().name()))
                .isTrue();
        pass(TEN_MINUTES);

        assertThat(problems()).anyMatch(problem -> problem.contains(savepoint.id() + " has lost its run"));

        assertThat(catalog.delete(catalog.find(savepoint.id()).orElseThrow(), false))
                .isEmpty();
        pass(20);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aSavepointThatVanishesWholeIsReportedUnasked() throws IOException {
        Savepoint savepoint = save();
        assertThat(cluster.store()
                        .names()
                        .removeIf(name -> name.startsWith(savepoint.id().instance())))
                .isTrue();
        pass(TEN_MINUTES);

        assertThat(problems()).anyMatch(problem -> problem.contains(savepoint.id() + " has gone from the store"));
        catalog.leaveTombstone(savepoint.id());
        pass(20);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aSavepointThatLosesItsManifestIsReportedByTheNextLeader() throws IOException {
        Savepoint savepoint = save();
        assertThat(cluster.store().names().remove(savepoint.id().instance() + ".manifest"))
                .isTrue();
        restart(cluster.controllers());
        pass(TEN_MINUTES);

        assertThat(problems()).anyMatch(problem -> problem.contains(savepoint.id() + " has gone from the store"));
    }

    @Test
    void aSavepointIsRefusedOnAnotherTopicOfTheSameName() throws IOException {
        startOnAnotherTopicFrom(save());

        assertThat(refusals).anyMatch(why -> why.contains("--fresh-input"));
    }

    @Test
    void aSavepointWithNoTopicIdIsNotRestoredUnaskedOnAnotherTopic() throws IOException {
        startOnAnotherTopicFrom(saveWithoutTopicIds());

        assertThat(counts()).isEmpty();
        assertThat(refusals).anyMatch(why -> why.contains("--same-input") && why.contains("--fresh-input"));
    }

    @Test
    void aSavepointWithNoTopicIdIsRestoredOnAnOperatorsWord() throws IOException {
        Savepoint old = saveWithoutTopicIds();
        endTheJob();
        count(1);

        cluster.startFrom(
                new Origin(old.id(), JobSchema.of(cluster.job(), List.of()), false, refusals::add).onTheSameInput());
        rescaleToOne();

        assertThat(counts()).containsExactly(3L);
    }

    /** An operator would give both for two inputs, of which one is new. */
    @Test
    void anInputThatIsVouchedForIsNotReadAgainBecauseAnotherIsSaidToBeFresh() throws IOException {
        Savepoint old = saveWithoutTopicIds();
        endTheJob();
        count(1);

        cluster.startFrom(
                new Origin(old.id(), JobSchema.of(cluster.job(), List.of()), true, refusals::add).onTheSameInput());
        rescaleToOne();

        assertThat(counts()).isEmpty();
        assertThat(refusals).anyMatch(why -> why.contains("cannot tell which") && why.contains("new name"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatANodeUploadedBeforeItDiedInARepartitioningIsCollected(boolean workersHelp) throws IOException {
        Savepoint savepoint = save();
        endTheJob();
        cluster.kafka().grow(INPUT, 2);
        List<String> orphans = new ArrayList<>();
        List<Machine> workers = cluster.workers();
        List<Machine> uploaders = workersHelp ? workers : cluster.controllers();
        cluster.tap((machine, ports) ->
                uploaders.contains(machine) ? ports.withStore(dyingAfterARun(ports.store(), machine, orphans)) : ports);
        if (!workersHelp) {
            workers.forEach(Machine::retire);
        }

        startFrom(savepoint);
        workers.forEach(Machine::recommission);
        cluster.machines().forEach(cluster::boot);
        rescaleToOne();
        count(1);
        pass(TEN_MINUTES);
        assertThat(orphans).hasSize(1);
        assertThat(counts()).containsExactly(3L);

        assertThat(cluster.store().names()).doesNotContainAnyElementsOf(orphans);
    }

    @Test
    void deletedStateGivesItsSpaceBack() {
        long snapshotSeconds = scenario.settings().snapshotAge().toSeconds();
        for (String action : List.of("fill", "clear")) {
            for (int key = 0; key < BLOBS; key++) {
                send("blob" + key, action);
            }
            pass(2 * snapshotSeconds);
        }
        for (int snapshot = 0; snapshot < 40; snapshot++) {
            count(1);
            pass(snapshotSeconds);
        }
        assertRight(42);
        long bytes = cluster.store().runs().stream()
                .mapToLong(run -> cluster.store().bytesOf(run).orElseThrow().length)
                .sum();

        assertThat(bytes).isLessThan(BLOBS * BLOB_BYTES / 2);
    }

    private void damage(String name) {
        cluster.store().bytesOf(name).orElseThrow()[20] ^= 1;
    }

    private void startOnAnotherTopicFrom(Savepoint savepoint) {
        endTheJob();
        cluster.kafka().empty(INPUT);
        count(3);
        startFrom(savepoint);
    }

    private void startFrom(Savepoint savepoint) {
        cluster.startFrom(new Origin(savepoint.id(), JobSchema.of(cluster.job(), List.of()), false, refusals::add)
                .allowingRepeats());
        rescaleToOne();
    }

    private static ObjectStore dyingAfterARun(ObjectStore real, Machine machine, List<String> uploaded) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, method, arguments) -> {
                    try {
                        Object answer = method.invoke(real, arguments);
                        if (uploaded.isEmpty()
                                && method.getName().equals("upload")
                                && arguments[0].toString().endsWith(".run")) {
                            uploaded.add(arguments[0].toString());
                            machine.losePower();
                        }
                        return answer;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
