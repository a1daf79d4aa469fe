package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.storage.ControlCopies;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.verify.sim.clients.Operator;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.Timeline;
import dev.tidewater.verify.sim.world.Trace;
import dev.tidewater.verify.sim.world.World;
import java.io.IOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy job of two stages, whose collector must neither wait for others for long nor outrun them. */
class CollectionRacesTest {
    private static final Output<String, String> ONWARD = Output.internal("onward", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<Long> COUNT = new ValueSpec<>("count", Codecs.LONG);
    private static final int KEYS = 64;

    private final Scenario scenario = Scenario.ofFleet(8, Sizes.settings(1 << 20, 64 << 20, 12_000));
    private final World world = World.create(new Dice(1).fork());
    private final Cluster cluster = new Cluster(world, scenario, _ -> job());
    private final Operator operator = new Operator(world, scenario, cluster, Optional::empty);

    @BeforeEach
    void start() {
        Trace.silence();
        cluster.start();
        operator.watch();
        world.timeline().runFor(5 * Timeline.SECONDS);
        operator.client().command(new Command.Rescale(2), _ -> {});
        keepBusy(20);
    }

    @Test
    void theJournalIsTrimmedWhileASavepointFindsNoCut() {
        send("stuck");
        long atFirst = journalStarts();
        keepBusy(20);
        assertThat(journalStarts()).as("with no savepoint").isGreaterThan(atFirst);

        operator.client().save("", _ -> {});
        keepBusy(2);
        long before = journalStarts();
        keepBusy(20);

        assertThat(savepointPhases()).containsExactly(SaveStatus.Phase.CUTTING);
        assertThat(journalStarts()).as("while a savepoint waits").isGreaterThan(before);
    }

    @Test
    void runsAreDeletedWhileASavepointFindsNoCut() {
        send("stuck");
        operator.client().save("", _ -> {});
        keepBusy(2);
        List<String> before = cluster.store().runs();
        keepBusy(20);

        assertThat(savepointPhases()).containsExactly(SaveStatus.Phase.CUTTING);
        assertThat(cluster.store().runs().containsAll(before))
                .as("every old run is kept")
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 10})
    void aWorkerWithNewCodeThatReadsSlowlyJoinsABusyJob(int secondsPerRead) {
        cluster.deploy(
                () -> new Cluster.Build(cluster.job(), "newer", Assertions::fail), (_, why) -> Assertions.fail(why));
        cluster.tap((_, ports) -> readingSlowly(ports, secondsPerRead));
        var _ = cluster.addWorker("newer");
        keepBusy(120);

        assertThat(hasJoined()).as("while the job is busy").isTrue();
    }

    @Test
    void aWorkerWithNewCodeGoesOnAtOnceWhenItsSampleHasBeenTrimmed() {
        AtomicInteger lostRaces = new AtomicInteger();
        cluster.deploy(
                () -> new Cluster.Build(cluster.job(), "newer", Assertions::fail), (_, why) -> Assertions.fail(why));
        cluster.tap((_, ports) -> LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().equals("read") && lostRaces.get() < 3) {
                lostRaces.incrementAndGet();
                // Every journal has been trimmed past this offset.
                arguments[1] = 0L;
            }
            return call(ports.log(), method, arguments);
        }));
        // Between bursts a range may have flushed everything, and its sample then needs no journal.
        trickle();
        world.timeline().runFor(2 * Timeline.SECONDS);
        var _ = cluster.addWorker("newer");

        keepBusy((int) scenario.settings().failureTimeout().multipliedBy(4).toSeconds());

        assertThat(hasJoined())
                .as("before its first attempt would count as stuck")
                .isTrue();
        assertThat(lostRaces).hasValue(3);
    }

    @Test
    void aCopyOfTheControlStateThatLandsLateIsDeleted() {
        String latest = cluster.store().names().stream()
                .filter(ControlCopies::isCopy)
                .findAny()
                .orElseThrow();
        cluster.store().plant(latest.replaceFirst("[0-9]{19}$", "0".repeat(19)));
        world.timeline().runFor(20 * Timeline.SECONDS);

        assertThat(cluster.store().names()).filteredOn(ControlCopies::isCopy).containsExactly(latest);
    }

    @Test
    void theProbeOfADiskThatACrashLeftBehindIsDeleted() throws IOException {
        Machine worker = cluster.workers().getLast();
        worker.disk().write("probe", 0, new byte[1], 1);
        worker.kill();
        cluster.boot(worker);
        world.timeline().runFor(20 * Timeline.SECONDS);

        assertThat(worker.disk().list()).doesNotContain("probe");
    }

    private boolean hasJoined() {
        return operator.status().orElseThrow().workers().stream()
                .anyMatch(worker -> worker.info().id().equals("newer"));
    }

    private static Ports readingSlowly(Ports ports, int seconds) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (!method.getName().startsWith("read")) {
                return call(ports.log(), method, arguments);
            }
            ports.loop().schedule(Duration.ofSeconds(seconds), () -> call(ports.log(), method, arguments));
            return null;
        });
    }

    private static Object call(Log log, Method method, Object[] arguments) {
        try {
            return method.invoke(log, arguments);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call " + method, e);
        }
    }

    private List<SaveStatus.Phase> savepointPhases() {
        List<SaveStatus.Phase> phases = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answer -> {
            if (answer instanceof Result.Ok<Response.Saves>(Response.Saves saves)) {
                saves.latest().forEach(save -> phases.add(save.phase()));
            }
        });
        world.timeline().runFor(Timeline.SECONDS);
        return phases;
    }

    private long journalStarts() {
        return cluster.kafka().partitions(Cluster.TOPICS.journal()).stream()
                .mapToLong(partition -> partition.extent().start())
                .sum();
    }

    private void keepBusy(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (int key = 0; key < KEYS; key++) {
                send("k" + key);
            }
            world.timeline().runFor(Timeline.SECONDS);
        }
    }

    private void trickle() {
        IntStream.range(0, KEYS).forEach(key -> send("k" + key));
        world.timeline().after(20 * Timeline.MILLIS, this::trickle);
    }

    private void send(String key) {
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf(key))
                .produce(
                        List.of(new Entry(Codecs.STRING.encode(key), new byte[0], List.of())),
                        world.timeline().wallMillis(),
                        0);
    }

    private static Job job() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .keeping(COUNT)
                .writing(ONWARD)
                .process((key, value, context) -> {
                    count(context);
                    context.emit(ONWARD, key, value);
                })
                .then(Job.reading(ONWARD).keeping(COUNT).process((key, _, context) -> {
                    if (key.equals("stuck")) {
                        throw new IllegalStateException("this range never drains");
                    }
                    count(context);
                }));
    }

    private static void count(Context context) {
        context.state(COUNT).set(context.state(COUNT).orElse(0L) + 1);
    }
}
