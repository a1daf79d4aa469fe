package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.FenceCheck;
import dev.tidewater.engine.journal.output.OutputTopic;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.faults.LongAbsence;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch is held up, where its sender's clocks cannot tell, until the broker has forgotten the copy that it took meanwhile. */
class HeldBackOutputTest {
    private static final Partition OUTPUT = new Partition("output", 0);
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final long PRODUCER = 1;
    private static final FenceCheck FENCED = _ -> {};
    private static final FenceCheck UNFENCED = Runnable::run;

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final SimLoop workerLoop = new SimLoop(world, "worker");
    private final Commit commit = commitOfOneOutput();
    private int copies;

    @BeforeEach
    void createTopics() {
        kafka.grow(OUTPUT.topic(), 1);
        kafka.grow(JOURNAL.topic(), 1);
        kafka.observe((partition, _, _) -> copies += partition.equals(OUTPUT) ? 1 : 0);
    }

    @Test
    void aBatchThatACutHeldBackIsNotTakenTwice() {
        Publisher worker = workerWhoseCommitCounted(ports(workerLoop, log(workerLoop)), FENCED);
        Runnable mend = world.weather().holdBackRequests(workerLoop.host());
        worker.add(commit);

        finishAndForgetBefore(mend);

        assertThat(copies).isOne();
    }

    @Test
    void aWorkerThatWasFrozenWithItsClocksRepeatsNothing() {
        Publisher worker = workerWhoseCommitCounted(ports(workerLoop, log(workerLoop)), FENCED);
        Runnable wake = workerLoop.freezeWithItsClocks();
        workerLoop.run(() -> worker.add(commit));

        finishAndForgetBefore(wake);

        assertThat(copies).isOne();
    }

    @Test
    void aWorkerThatWasFrozenAsItHandedABatchToItsClientRepeatsNothing() {
        Log log = log(workerLoop);
        List<Object[]> entered = new ArrayList<>();
        Log freezing = (Log)
                Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, args) -> {
                    if (method.getName().equals("publish") && entered.isEmpty()) {
                        entered.add(args);
                        finishAndForgetBefore(() -> {});
                    }
                    return method.invoke(log, args);
                });
        workerWhoseCommitCounted(ports(workerLoop, freezing), FENCED).add(commit);
        world.timeline().runFor(5 * SECONDS);

        assertThat(entered).hasSize(1);
        assertThat(copies).isOne();
    }

    @Test
    void aWorkerThatWasFrozenWithItsClocksButNotFencedGoesOn() {
        Publisher worker = workerWhoseCommitCounted(ports(workerLoop, log(workerLoop)), UNFENCED);
        Runnable wake = workerLoop.freezeWithItsClocks();
        workerLoop.run(() -> worker.add(commit));
        world.timeline().runFor(LongAbsence.DURATION_NANOS);
        wake.run();
        world.timeline().runFor(5 * SECONDS);

        assertThat(copies).isOne();
        assertThat(worker.backlogBytes()).isZero();
        assertThat(worker.problem()).isEmpty();
    }

    @Test
    void aBatchThatWasStampedByABrokerWhoseClockIsFarAheadIsNotTakenTwice() {
        Log log = log(workerLoop);
        long aheadMillis = LongAbsence.DURATION_NANOS / MILLIS;
        Log misled = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, args) -> method.getName().equals("nowMillis")
                        ? log.nowMillis() + aheadMillis
                        : method.invoke(log, args));
        Publisher worker = workerWhoseCommitCounted(ports(workerLoop, misled), FENCED);
        Runnable mend = world.weather().holdBackRequests(workerLoop.host());
        worker.add(commit);

        finishAndForgetBefore(mend);

        assertThat(copies).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchIsNotTakenTwiceThoughItsNodeAndTheJournalsBrokerWereBothADayAhead(boolean frozen) {
        long aheadMillis = LongAbsence.DURATION_NANOS / MILLIS;
        workerLoop.setWallSkewMillis(aheadMillis);
        kafka.partitions(JOURNAL.topic()).getFirst().stampByOwnClock(-aheadMillis);
        Publisher worker = workerWhoseCommitCounted(ports(workerLoop, log(workerLoop)), FENCED);
        Runnable release =
                frozen ? workerLoop.freezeWithItsClocks() : world.weather().holdBackRequests(workerLoop.host());
        workerLoop.run(() -> worker.add(commit));
        kafka.partitions(JOURNAL.topic()).getFirst().stampByOwnClock(0);

        finishAndForgetBefore(release);

        assertThat(copies).isOne();
    }

    @Test
    void aStampThatGrewOldInASuspendedMachineDoesNotProveABrokersWrongClockRight() {
        Log log = log(workerLoop);
        List<Long> leadsMillis = new ArrayList<>();
        Log misled = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, args) -> {
                    if (method.getName().equals("publish")) {
                        leadsMillis.add((long) args[6] - world.timeline().wallMillis());
                        if (leadsMillis.size() == 1) {
                            Runnable wake = workerLoop.suspend();
                            world.timeline().runFor(30 * SECONDS);
                            wake.run();
                        }
                    }
                    return method.getName().equals("nowMillis") ? log.nowMillis() + 600_000 : method.invoke(log, args);
                });
        workerWhoseCommitCounted(ports(workerLoop, misled), UNFENCED).add(commit);
        world.timeline().runFor(5 * SECONDS);

        assertThat(copies).isOne();
        assertThat(leadsMillis).hasSizeGreaterThan(1).allMatch(lead -> lead <= 0);
    }

    @Test
    void aWorkerWhoseOwnClockIsFarBehindPublishesWithTheBrokersTime() {
        workerLoop.setWallSkewMillis(-Duration.ofDays(2).toMillis());
        long startMillis = world.timeline().wallMillis();
        Log log = log(workerLoop);
        workerWhoseCommitCounted(ports(workerLoop, log), UNFENCED).add(commit);
        world.timeline().runFor(SECONDS);

        List<Result<Records>> read = new ArrayList<>();
        log.read(OUTPUT, 0, 1 << 10, read::add);
        world.timeline().runFor(SECONDS);
        assertThat(copies).isOne();
        assertThat(((Result.Ok<Records>) read.getFirst()).value().timestamps()[0])
                .isGreaterThanOrEqualTo(startMillis);
    }

    private void finishAndForgetBefore(Runnable release) {
        SimLoop loop = new SimLoop(world, "finisher");
        Publisher.ofFencedTerm(ports(loop, log(loop)), JOURNAL, PRODUCER, UNFENCED)
                .add(commit);
        world.timeline().runFor(LongAbsence.DURATION_NANOS);
        assertThat(copies).isOne();
        release.run();
        world.timeline().runFor(5 * SECONDS);
    }

    private Publisher workerWhoseCommitCounted(Ports ports, FenceCheck check) {
        OutputWatch watch =
                OutputWatch.start(ports, List.of(new OutputTopic(OUTPUT.topic(), 1)), Duration.ofHours(1), () -> {});
        world.timeline().runFor(100 * MILLIS);
        assertThat(watch.isReady()).isTrue();
        assertThat(watch.floorOf(OUTPUT)).isPresent();
        Publisher publisher = Publisher.ofOwnTerm(ports, JOURNAL, PRODUCER, watch, check, () -> {});
        publisher.wasUnfencedAt(AbsenceProof.now(ports));
        return publisher;
    }

    /** It has learnt the brokers' time. */
    private Log log(SimLoop loop) {
        SimLog log = new SimLog(world, kafka, loop, SECONDS);
        log.append(JOURNAL, new byte[1], _ -> {});
        world.timeline().runFor(100 * MILLIS);
        return log;
    }

    private Ports ports(SimLoop loop, Log log) {
        return new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {});
    }

    private static Commit commitOfOneOutput() {
        ByteWriter records = new ByteWriter(64);
        OutputRecords.write(records, new byte[0], Codecs.LONG.encode(1L));
        OutputBatch batch = new OutputBatch(OUTPUT, 0, 1, records.toArray(), Position.BEGINNING);
        return new Commit(new Term(1), 1, 0, Optional.empty(), List.of(), List.of(batch), List.of());
    }
}
