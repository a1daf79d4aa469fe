package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.JobStatus;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.StoreMarker;
import dev.tidewater.engine.protocol.problem.Problem;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.jobs.LedgerResult;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimStore;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.Weather;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator sees and can do when a node's store is wrong, down or emptied. The storms check only that no harm is done. */
class WrongStoreTest extends StagedJob {
    private final SimStore store = cluster.store();

    @BeforeEach
    void runUntilThereAreRuns() {
        Trace.silence();
        cluster.kafka()
                .observe((partition, _, entry) ->
                        LedgerResult.decode(partition, entry).ifPresent(exactlyOnce::check));
        cluster.start();
        operator.watch();
        await("the workers", () -> workers().count() == cluster.workers().size());
        operator.client().command(new Command.Rescale(scenario.workers()), _ -> {});
        serveEveryKey();
        await("snapshots", () -> store.runs().size() >= scenario.partitions());
    }

    @Test
    void aWorkerWithAnOldCopyOfTheStoreJoinsOnlyOnceItHasTheRightOne() {
        NavigableMap<String, byte[]> copy = store.copy();
        world.timeline().runFor(2 * scenario.settings().collectionInterval().toNanos());
        Runnable mend = store.mount(cluster.addWorker("odd").host(), copy);

        awaitProblem("worker odd cannot join: the store sim://store is not the one", "out of date");
        assertThat(workers().map(worker -> worker.info().id())).doesNotContain("odd");

        mend.run();
        await(
                "it to join",
                () -> workers().anyMatch(worker -> worker.info().id().equals("odd")));
    }

    @Test
    void workersThatAreRestartedOnTheOldPlaceOfAMovedStoreAreKeptOut() {
        cluster.machines().forEach(Machine::losePower);
        NavigableMap<String, byte[]> copy = store.copy();
        Set<String> copied = Set.copyOf(copy.keySet());
        List<Runnable> mends = cluster.workers().stream()
                .map(worker -> store.mount(worker.host(), copy))
                .toList();
        cluster.machines().forEach(cluster::boot);
        senders.touchEveryKey();
        world.timeline()
                .runFor(scenario.settings().snapshotAge().plusSeconds(30).toNanos());

        assertThat(copy.keySet()).isEqualTo(copied);
        assertThat(exactlyOnce.missing()).isPresent();
        awaitProblem("cannot join: the store sim://store is not the one");

        mends.forEach(Runnable::run);
        serveEveryKey();
    }

    @Test
    void aCopyThatHasTakenARunIsFoundOutAndTheRunIsPutBack() {
        String id = workers()
                .filter(worker -> !worker.ranges().isEmpty())
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        cluster.controllers().forEach(Machine::losePower);
        NavigableMap<String, byte[]> copy = store.copy();
        Set<String> copied = Set.copyOf(copy.keySet());
        Runnable mend = store.mountReplica(id, copy);
        snapshotUntil(() -> !copied.containsAll(copy.keySet()));
        cluster.controllers().forEach(cluster::boot);

        awaitProblem("on " + id, "one of the two has a copy");

        mend.run();
        progress.await("the job to be well", progress::unrest);
        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        serveEveryKey();
    }

    @Test
    void aLeaderThatIsStartedOnAFreshCopyDoesNotTakeItForTheStoreThatItsWorkersHave() {
        cluster.controllers().forEach(Machine::losePower);
        NavigableMap<String, byte[]> copy = store.copy();
        List<Runnable> mends = mount(cluster.controllers(), copy);
        cluster.controllers().forEach(cluster::boot);

        assertThatTheLeaderKeepsOff(copy, mends);
    }

    @Test
    void aLeaderUnderWhichAFreshCopyIsMountedDoesNotTakeItForTheStore() {
        NavigableMap<String, byte[]> copy = store.copy();

        assertThatTheLeaderKeepsOff(copy, mount(cluster.controllers(), copy));
    }

    /** The simulated store itself fails the test if anything is deleted from the copy. */
    private void assertThatTheLeaderKeepsOff(NavigableMap<String, byte[]> copy, List<Runnable> mends) {
        Set<String> before = markers();
        world.timeline().runFor(60 * Timeline.SECONDS);
        assertThat(copy.keySet())
                .filteredOn(name -> StoreMarker.parse(name).isPresent())
                .isSubsetOf(before);
        awaitProblem("the leading controller collects no garbage", "may be a copy");

        mends.forEach(Runnable::run);
        await("the marker to be replaced", () -> Collections.disjoint(before, markers()));
        progress.await("the job to be well", progress::unrest);
        serveEveryKey();
    }

    @Test
    void aStoreThatIsMountedAgainUnderAllNodesIsTakenUpByItself() {
        Set<String> before = markers();
        store.remount();

        await("the marker to be replaced", () -> Collections.disjoint(before, markers()));
        List<String> runs = store.runs();
        snapshotUntil(() -> !runs.containsAll(store.runs()));
        progress.await("the job to be well", progress::unrest);
        assertThat(operator.status().orElseThrow().plan().number()).as("plans").isOne();
    }

    @Test
    void aStoreThatIsMovedWhileAllNodesAreStoppedIsTheJobsFromThenOn() {
        cluster.machines().forEach(Machine::losePower);
        Set<String> before = markers();
        store.remount();
        cluster.machines().forEach(cluster::boot);

        await("the marker to be replaced", () -> Collections.disjoint(before, markers()));
        serveEveryKey();
    }

    private List<Runnable> mount(List<Machine> machines, NavigableMap<String, byte[]> other) {
        return machines.stream()
                .map(machine -> store.mount(machine.host(), other))
                .toList();
    }

    @Test
    void aWorkerThatJoinsWhileNoChallengeCanBeWrittenUploadsNothingUntilItHasMetOne() {
        cluster.machines().forEach(Machine::losePower);
        Runnable mend = world.weather().cut(controllerHosts(), Set.of(Weather.STORE));
        List<String> before = store.runs();
        cluster.machines().forEach(cluster::boot);
        serveEveryKey();
        world.timeline()
                .runFor(scenario.settings().snapshotAge().plusSeconds(10).toNanos());
        assertThat(store.runs()).isEqualTo(before);

        mend.run();
        await("a snapshot", () -> !before.containsAll(store.runs()));
    }

    @Test
    void aSpareWhoseMountHasVanishedGetsNoRanges() {
        String spare = workers()
                .filter(worker -> worker.role() == JobStatus.Role.SPARE)
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        var _ = store.mount(spare, new TreeMap<>());
        awaitProblem("on " + spare, "no marker");

        operator.client().command(new Command.Rescale(cluster.workers().size()), _ -> {});
        await(
                "the others to work",
                () -> workers().filter(worker -> !worker.ranges().isEmpty()).count()
                        >= cluster.workers().size() - 1);

        assertThat(workers()
                        .filter(worker -> worker.ranges().isEmpty())
                        .map(worker -> worker.info().id()))
                .containsExactly(spare);
    }

    @Test
    void aWorkerWhoseMountHasVanishedIsReplacedByASpare() {
        String id = workers()
                .filter(worker -> !worker.ranges().isEmpty())
                .findFirst()
                .orElseThrow()
                .info()
                .id();
        var _ = store.mount(id, new TreeMap<>());

        await(
                "it to leave",
                () -> workers().noneMatch(worker -> worker.info().id().equals(id)));

        progress.await("the job to be well", progress::unrest);
        serveEveryKey();
    }

    @Test
    void anEmptiedStoreIsFilledAgainOnceAnOperatorHasAcceptedIt() {
        var _ = store.lose(store.runs());
        store.names().clear();
        awaitProblem("tidewater accept-store");
        assertThat(store.names()).noneMatch(name -> StoreMarker.parse(name).isPresent());

        operator.client().remedy(new Remedy.AcceptStore(), true, _ -> {});
        await("the runs to be back", () -> store.lost().isEmpty());
        assertThat(operator.status().orElseThrow().plan().number()).as("plans").isOne();
        progress.await("the job to be well", progress::unrest);

        for (Machine machine : cluster.machines()) {
            machine.losePower();
            machine.disk().wipe();
            cluster.boot(machine);
        }
        serveEveryKey();
    }

    @Test
    void aStoreHasBeenAcceptedByTheTimeTheOperatorIsToldSo() {
        emptyTheStore();
        List<Boolean> markedAtTheAnswer = new ArrayList<>();

        operator.client().remedy(new Remedy.AcceptStore(), true, _ -> markedAtTheAnswer.add(hasMarker()));
        await("the answer", () -> !markedAtTheAnswer.isEmpty());

        assertThat(markedAtTheAnswer).containsOnly(true);
    }

    @Test
    void aStoreThatWasAcceptedButNotLoggedServesTheNextLeader() {
        emptyTheStore();
        operator.client().remedy(new Remedy.AcceptStore(), true, _ -> {});
        world.timeline().runUntil(this::hasMarker, 60 * Timeline.SECONDS);
        Set<String> accepted = markers();
        cluster.controllers().forEach(Machine::losePower);
        cluster.controllers().forEach(cluster::boot);

        await("the marker to be replaced", () -> Collections.disjoint(accepted, markers()));
        progress.await("the job to be well", progress::unrest);
    }

    private void emptyTheStore() {
        var _ = store.lose(store.runs());
        store.names().clear();
        awaitProblem("tidewater accept-store");
    }

    private boolean hasMarker() {
        return !markers().isEmpty();
    }

    private Set<String> markers() {
        return store.names().stream()
                .filter(name -> StoreMarker.parse(name).isPresent())
                .collect(Collectors.toSet());
    }

    @Test
    void anIdleJobNamesAStoreThatIsDown() {
        long since = world.timeline().now();
        Runnable mend = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);

        awaitProblem("the store sim://store fails");
        assertThat(world.timeline().now() - since)
                .isLessThan(
                        scenario.settings().collectionInterval().plusSeconds(1).toNanos());

        mend.run();
        progress.await("the job to be well", progress::unrest);
    }

    @Test
    void aSavepointThatLosesARunBeforeItIsCompleteFails() {
        List<SaveStatus> seen = new ArrayList<>();
        cluster.overhearControllers((_, message) -> {
            if (message instanceof Message.Reply(long _, Response.PartsCopied copied)) {
                copied.copies()
                        .forEach(part -> part.layers()
                                .forEach(layer ->
                                        store.names().remove(layer.run().name())));
            }
        });

        operator.client().save("", _ -> {});
        await("it to end", () -> {
            operator.client().saves(new Request.DescribeSaves(), answer -> {
                if (answer instanceof Result.Ok<Response.Saves>(Response.Saves saves)) {
                    saves.latest().stream()
                            .filter(save -> save.phase().compareTo(SaveStatus.Phase.COPYING) > 0)
                            .forEach(seen::add);
                }
            });
            return !seen.isEmpty();
        });

        assertThat(seen.getFirst().phase()).isEqualTo(SaveStatus.Phase.FAILED);
        assertThat(seen.getFirst().problem()).contains("has lost its run");
    }

    @Test
    void aControllerThatCannotCreateItsJobSaysWhy() {
        Cluster unborn = new Cluster(world, scenario);
        var _ = world.weather().raise(Weather.Mishap.STORE_ERROR, 1);
        unborn.start();
        List<Result<JobStatus>> answers = new ArrayList<>();

        unborn.connect(new SimLoop(world, "asker")).status(answers::add);
        await("an answer", () -> !answers.isEmpty());

        assertThat(answers.getFirst().toString())
                .contains("cannot create the job, because the store sim://store fails");
    }

    private Stream<JobStatus.Worker> workers() {
        return operator.status().stream().flatMap(job -> job.workers().stream());
    }

    private void awaitProblem(String... parts) {
        await(
                String.join(" ... ", parts),
                () -> operator.status().stream()
                        .flatMap(job -> job.problems().stream().map(Problem::text))
                        .anyMatch(problem -> Stream.of(parts).allMatch(problem::contains)));
    }
}
