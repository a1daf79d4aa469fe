package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.log.ControlEvent;
import dev.tidewater.engine.controller.log.ControlRecord;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.HungCall;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.engine.worker.CallWatch;
import dev.tidewater.engine.worker.Worker;
import dev.tidewater.engine.worker.call.CallTrace;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.world.Timeline;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two workers share a partition, so both run the function on a record that would move its watermark. */
class DeadlyDryCallsTest extends StagedCounts {
    private static final String LATE = "late";
    private static final String EVE = "eve";
    private static final int KEYS = 20;
    private static final CallSite EVES = CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 1);

    /** What the function does for Eve, before it uses its context. */
    private final AtomicReference<Runnable> fate;

    private final AtomicReference<String> failingKey;
    private final Map<String, ByteBuffer> traces = new HashMap<>();
    private int restarts;

    DeadlyDryCallsTest() {
        AtomicReference<Runnable> evesFate = new AtomicReference<>(() -> {});
        AtomicReference<String> failing = new AtomicReference<>("");
        super(Job.reading(INPUT, Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.of(Long::longValue, Duration.ZERO).lateTo(LATE))
                .deadLetters(REJECTS)
                .writing(COUNTS)
                .process((key, millis, context) -> {
                    if (key.equals(EVE)) {
                        evesFate.get().run();
                    }
                    if (key.equals(failing.get())) {
                        throw new IllegalStateException("not yet");
                    }
                    context.emit(COUNTS, key, millis);
                }));
        this.fate = evesFate;
        this.failingKey = failing;
    }

    @BeforeEach
    void shareThePartition() {
        cluster.onWorkerStart(this::watch);
        startOneWorker();
        cluster.ensureWorkers(2);
        pass(10);
        operator.client().command(new Command.Rescale(2), _ -> {});
        pass(20);
        assertThat(operator.status().orElseThrow().workers())
                .hasSize(2)
                .allMatch(worker -> !worker.ranges().isEmpty());
        send("ann", -10_000);
        pass(2);
    }

    @Test
    void aFunctionThatHangsBeforeItUsesItsContextCostsOneRestart() {
        fate.set(() -> {
            throw new SimLoop.Hang();
        });

        sendEvesRecordAndOlderOnes();
        pass(300);

        assertThat(problems()).anyMatch(problem -> problem.contains("hung on the record at offset 1"));
        assertThat(counts().size()).as("the other range goes on").isBetween(2, KEYS);
        assertThat(restarts).isBetween(1, 2);
        KnownBug.expectFailure("Y20", "but was: 2", () -> assertThat(restarts).isOne());
    }

    @Test
    void aHangOnARecordWhoseTimeNoOtherRangeNeedsCostsOneRestart() {
        fate.set(this::hang);
        sendTogether(Map.entry(EVE, 0L), Map.entry(keyOfTheOtherRange(), 1L));
        pass(300);

        assertThat(restarts).isOne();
        assertThat(counts()).hasSize(2);
        assertThat(order(new Remedy.SkipRecord(EVES, true, false)).kind()).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(only(REJECTS).extent().end()).isOne();
        assertThat(problems()).isEmpty();
        assertThat(restarts).isOne();
    }

    @Test
    void aHangInAPartitionThatTheInputHasGainedIsNotRepeatedForEver() {
        int partitions = IntStream.iterate(2, count -> count + 1)
                .filter(count -> scenario.partitionOf(EVE, count) > 0)
                .findFirst()
                .orElseThrow();
        cluster.kafka().grow(INPUT, partitions);
        pass(60);
        fate.set(this::hang);
        long nowMillis = world.timeline().wallMillis();
        Entry record = new Entry(Codecs.STRING.encode(EVE), Codecs.LONG.encode(nowMillis), List.of());

        cluster.kafka()
                .partitions(INPUT)
                .get(scenario.partitionOf(EVE, partitions))
                .produce(List.of(record), nowMillis, 0);
        pass(300);

        assertThat(restarts).as("each of the two workers may meet it once").isBetween(1, 2);
        assertThat(problems()).anyMatch(problem -> problem.contains("hung on the record at offset 0"));
    }

    @Test
    void aRangeThatHasOnlyQueuedTheRecordIsKeptFromHangingToo() {
        String other = keyOfTheOtherRange();
        failingKey.set(other);
        fate.set(this::hang);
        sendTogether(Map.entry(other, -9_000L), Map.entry(EVE, 0L), Map.entry(other, -5_000L));
        pass(300);
        failingKey.set("");
        pass(300);

        assertThat(restarts).isOne();
        assertThat(counts()).hasSize(3);
        assertThat(problems()).anyMatch(problem -> problem.contains("hung on the record at offset 2"));
    }

    @Test
    void rangesAgreeOnWhatIsLateAfterARetry() {
        hangAndMend();

        cluster.workers().forEach(Machine::kill);
        order(new Remedy.RetryRecord(CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 1)));
        restart(cluster.machines());
        pass(60);

        assertNoneIsLateUntilALaterRecord();
    }

    @Test
    void rangesAgreeOnWhatIsLateAfterAnUpgrade() {
        hangAndMend();

        cluster.deploy(() -> new Cluster.Build(cluster.job(), "mended", Assertions::fail), (_, _) -> {});
        restart(cluster.workers());
        pass(60);

        assertNoneIsLateUntilALaterRecord();
    }

    @Test
    void rangesAgreeOnWhatIsLateInAJobThatStartsFromASavepoint() {
        hangAndMend();
        SavepointId id = saveAndLoseTheJob();

        cluster.startFrom(
                new Origin(id, JobSchema.of(cluster.job(), List.of()), false, Assertions::fail).allowingRepeats());
        rescaleToOne();
        pass(30);

        assertNoneIsLateUntilALaterRecord();
        assertThat(loggedWithTheRestoration())
                .as("what no crash can part from it")
                .contains(new ControlEvent.CallHung(HungCall.timeless(EVES)));
    }

    @Test
    void rangesAgreeOnWhatIsLateAfterMoreHangsThanTheLogKeeps() {
        int hangs = 257;
        cluster.configureWorkers(withCallTimeout(Duration.ofSeconds(2)));
        restart(cluster.workers());
        pass(20);
        fate.set(this::hang);
        sendEvesRecordAndOlderOnes();
        IntStream.range(1, hangs).forEach(_ -> send(EVE, 0));
        for (int second = 0;
                second < hangs * 20 && !problems().toString().contains("offset " + (KEYS + hangs));
                second++) {
            pass(1);
        }
        pass(20);
        List<String> problems = problems();
        fate.set(() -> {});

        cluster.deploy(() -> new Cluster.Build(cluster.job(), "mended", Assertions::fail), (_, _) -> {});
        restart(cluster.workers());
        pass(60);

        assertThat(only(LATE).extent().end()).as("late events").isZero();
        assertThat(counts()).hasSize(1 + KEYS + hangs);
        assertThat(problems()).isEmpty();
        assertThat(problems).anyMatch(problem -> problem.contains("until the job is past some of the 256"));
    }

    @Test
    void rangesAgreeOnWhatIsLateIfOnlyOneWorkerHangs() {
        fate.set(() -> {
            fate.set(() -> {});
            hang();
        });
        sendEvesRecordAndOlderOnes();
        pass(300);
        order(new Remedy.RetryRecord(CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 1)));
        pass(60);

        long late = only(LATE).extent().end();
        assertThat(restarts).isOne();
        assertThat(late + counts().size()).isEqualTo(2 + KEYS);
        assertThat(late).as("late events").isIn(0L, (long) KEYS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRangeWaitsBeforeATimeThatAnotherHasGoneByUntilAnUpgrade(int worker) {
        hangOnlyOn(worker);

        assertThat(counts().size()).as("no older event counts").isLessThanOrEqualTo(2);
        assertThat(problems()).anyMatch(problem -> problem.contains("another has gone by that time"));
        assertThat(order(new Remedy.SkipRecord(EVES, true, false)).kind()).isEqualTo(RemedyAnswer.Kind.REFUSED);
        cluster.deploy(() -> new Cluster.Build(cluster.job(), "mended", Assertions::fail), (_, _) -> {});
        restart(cluster.workers());
        pass(60);

        assertAllAreLate();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void soDoesOneThatIsJoinedWithThatOtherUnderANewLeader(int worker) {
        hangOnlyOn(worker);

        rescaleToOne();
        operator.client().command(new Command.Merge(Optional.empty()), _ -> {});
        pass(20);
        restart(cluster.machines());
        pass(60);
        assertThat(operator.status().orElseThrow().ranges()).hasSize(1);
        assertThat(counts().size()).as("no older event counts").isLessThanOrEqualTo(2);
        order(new Remedy.RetryRecord(EVES));
        pass(60);

        assertAllAreLate();
    }

    @Test
    void noRangePassesARecordWithoutItsTimeWhileTheLossOfTheControlLogWouldUndoThat() {
        ControlCopyOutage outage = new ControlCopyOutage(cluster);
        restart(cluster.controllers());
        pass(20);
        outage.begin();
        fate.set(this::hang);
        sendEvesRecordAndOlderOnes();
        pass(300);
        assertThat(counts()).hasSize(1);
        assertThat(problems()).anyMatch(problem -> problem.contains("until the store has the decision"));

        fate.set(() -> {});
        order(new Remedy.RetryRecord(EVES));
        restart(cluster.controllers());
        pass(30);
        assertThat(counts()).hasSize(1);
        outage.end();
        pass(30);

        assertNoneIsLateUntilALaterRecord();
    }

    @Test
    void aSkipByForceEndsThatWaitAndSaysWhatItRisks() {
        hangOnlyOn(0);

        RemedyAnswer answer = order(new Remedy.SkipRecord(EVES, true, true));
        pass(60);

        assertThat(answer.toString()).contains("may differ from it on which events are late");
        assertThat(counts().size()
                        + only(LATE).extent().end()
                        + only(REJECTS).extent().end())
                .isEqualTo(2 + KEYS);
        assertThat(problems()).isEmpty();
    }

    @Test
    void rangesAgreeOnWhatIsLateIfAPausedRecordIsSkippedThatOneHasPassed() {
        hangOnlyOn(0);
        fate.set(() -> {
            if (restarts < 6) {
                vanish();
            }
        });
        order(new Remedy.RetryRecord(EVES));
        for (int second = 0; second < 300 && !problems().toString().contains("after a pause"); second++) {
            pass(1);
        }
        assertThat(problems()).anyMatch(problem -> problem.contains("after a pause"));

        order(new Remedy.SkipRecord(EVES, true, false));
        pass(600);

        assertAllAreLate();
    }

    @Test
    void aRetriedCallThatHangsAgainBlocksItsRangeAgain() {
        hangAndMend();
        fate.set(this::hang);
        Remedy retry = new Remedy.RetryRecord(CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 1));
        int before = restarts;

        order(retry);
        pass(300);
        assertThat(restarts).isEqualTo(before + 1);
        assertThat(problems()).anyMatch(problem -> problem.contains("hung on the record at offset 1"));
        fate.set(() -> {});
        order(retry);
        pass(60);

        assertNoneIsLateUntilALaterRecord();
    }

    @Test
    void killsOfBothWorkersInThatCallDoNotChangeWhichEventsAreLate() {
        fate.set(() -> {
            if (restarts < 2) {
                vanish();
            }
        });

        sendEvesRecordAndOlderOnes();
        pass(120);

        assertThat(restarts).isEqualTo(2);
        assertThat(only(LATE).extent().end()).as("late events").isEqualTo(KEYS);
        assertThat(counts()).hasSize(2);
        assertThat(problems()).isEmpty();
    }

    @Test
    void aCallThatAlwaysEndsItsProcessThereIsNamedAndCanBeSkipped() {
        fate.set(this::vanish);
        sendEvesRecordAndOlderOnes();
        pass(300);
        for (int second = 0; second < 60 && !problems().toString().contains("skip-record"); second++) {
            pass(1);
        }
        assertThat(problems()).anyMatch(problem -> problem.contains("skip-record") && problem.contains("--offset 1"));

        order(new Remedy.SkipRecord(CallSite.ofRecord(INPUT, new Partition(INPUT, 0), 1), true, false));
        pass(60);

        assertThat(counts()).hasSize(1 + KEYS);
        assertThat(only(REJECTS).extent().end()).isOne();
        assertThat(problems()).isEmpty();
    }

    private Settings withCallTimeout(Duration timeout) {
        Settings usual = scenario.settings();
        return new Settings(
                usual.commitInterval(),
                usual.commitBytes(),
                usual.cacheBytes(),
                usual.snapshotJournalBytes(),
                usual.snapshotAge(),
                usual.blockBytes(),
                usual.transferChunkBytes(),
                usual.transferBytesPerSecond(),
                usual.moveDeadline(),
                usual.failureTimeout(),
                usual.collectionInterval(),
                timeout);
    }

    private List<ControlEvent> loggedWithTheRestoration() {
        List<ControlEvent> events = new ArrayList<>();
        only(Cluster.TOPICS.control()).showRecords((_, entry) -> {
            if (ControlRecord.FORMAT.decode(entry.value()) instanceof ControlRecord.Batch batch
                    && batch.events().stream().anyMatch(ControlEvent.Restored.class::isInstance)) {
                events.addAll(batch.events());
            }
        });
        return events;
    }

    /** Leaves that worker's range before Eve's record, and the other past it with its time. */
    private void hangOnlyOn(int worker) {
        String host = cluster.workers().get(worker).host();
        fate.set(() -> {
            if (world.timeline().speaker().equals(host)) {
                hang();
            }
        });
        sendEvesRecordAndOlderOnes();
        pass(300);
        assertThat(restarts).isOne();
        fate.set(() -> {});
    }

    private void assertAllAreLate() {
        assertThat(only(LATE).extent().end()).as("late events").isEqualTo(KEYS);
        assertThat(counts()).hasSize(2);
        assertThat(problems()).isEmpty();
    }

    /** Leaves Eve's range before her record, and the other past it. */
    private void hangAndMend() {
        fate.set(this::hang);
        sendEvesRecordAndOlderOnes();
        pass(300);
        assertThat(counts().size()).isBetween(2, KEYS);
        fate.set(() -> {});
    }

    private void assertNoneIsLateUntilALaterRecord() {
        assertThat(only(LATE).extent().end()).as("late events").isZero();
        assertThat(counts()).hasSize(2 + KEYS);
        assertThat(problems()).isEmpty();

        send("ann", 0);
        // Its time leaps by minutes. If one read brought the older records with it, the range would rightly ask about
        // that.
        pass(1);
        IntStream.range(0, KEYS).forEach(key -> send("k" + key, -5_000));
        pass(10);
        assertThat(only(LATE).extent().end()).isEqualTo(KEYS);
    }

    private void hang() {
        throw new SimLoop.Hang();
    }

    private void sendEvesRecordAndOlderOnes() {
        send(EVE, 0);
        IntStream.range(0, KEYS).forEach(key -> send("k" + key, -5_000));
    }

    private void send(String key, long aheadMillis) {
        sendTogether(Map.entry(key, aheadMillis));
    }

    @SafeVarargs
    private void sendTogether(Map.Entry<String, Long>... aheadMillisByKey) {
        long nowMillis = world.timeline().wallMillis();
        List<Entry> records = new ArrayList<>();
        for (Map.Entry<String, Long> each : aheadMillisByKey) {
            records.add(new Entry(
                    Codecs.STRING.encode(each.getKey()), Codecs.LONG.encode(nowMillis + each.getValue()), List.of()));
        }
        only(INPUT).produce(records, nowMillis, 0);
    }

    private String keyOfTheOtherRange() {
        Range other = operator.status().orElseThrow().ranges().stream()
                .map(RangeStatus::range)
                .filter(range -> !range.contains(0, Keys.hash(Codecs.STRING.encode(EVE))))
                .findFirst()
                .orElseThrow();
        return IntStream.range(0, KEYS)
                .mapToObj(key -> "k" + key)
                .filter(key -> other.contains(0, Keys.hash(Codecs.STRING.encode(key))))
                .findFirst()
                .orElseThrow();
    }

    /** As a kill does, which leaves no mark. */
    private void vanish() {
        cluster.workers().stream()
                .filter(machine -> machine.host().equals(world.timeline().speaker()))
                .forEach(this::restartSoon);
        throw new SimLoop.Hang();
    }

    private void restartSoon(Machine machine) {
        restarts++;
        machine.kill();
        world.timeline().after(Timeline.SECONDS, () -> cluster.boot(machine));
    }

    private void watch(Machine machine, Worker worker) {
        worker.traceCallsIn(traces.computeIfAbsent(machine.host(), _ -> ByteBuffer.allocate(CallTrace.BYTES)));
        lookLater(machine.loop(), worker.watchCalls(List::of, () -> restartSoon(machine)));
    }

    private void lookLater(SimLoop process, CallWatch watch) {
        Runnable look = () -> {
            watch.look(world.timeline().now());
            lookLater(process, watch);
        };
        world.timeline().after(scenario.settings().heartbeatInterval().toNanos(), () -> process.runBeside(look));
    }
}
