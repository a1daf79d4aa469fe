package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.engine.journal.JournalRecord.Commit;
import dev.tidewater.engine.journal.JournalRecord.OutputBatch;
import dev.tidewater.engine.journal.output.AbsenceProof;
import dev.tidewater.engine.journal.output.FenceCheck;
import dev.tidewater.engine.journal.output.OutputWatch;
import dev.tidewater.engine.journal.output.Publisher;
import dev.tidewater.engine.keyspace.Term;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Position;
import dev.tidewater.engine.protocol.OutputDoubt;
import dev.tidewater.engine.protocol.Resumption;
import dev.tidewater.engine.wire.ByteWriter;
import dev.tidewater.verify.sim.faults.LongAbsence;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimLog;
import dev.tidewater.verify.sim.ports.SimLoop;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Dice;
import dev.tidewater.verify.sim.world.World;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A term's one output, and a successor's after it, must come in that order and at most once, however late a publisher acts. */
class LateOutputTest {
    private static final Partition OUTPUT = new Partition("output", 0);
    private static final Partition JOURNAL = new Partition("journal", 0);
    private static final long PRODUCER = 1;
    private static final FenceCheck FENCED = _ -> {};
    private static final FenceCheck UNFENCED = Runnable::run;

    private final World world = World.create(new Dice(1));
    private final SimKafka kafka = new SimKafka(world, 0);
    private final List<String> written = new ArrayList<>();
    private long zombieSkewMillis;

    @BeforeEach
    void createTopics() {
        kafka.grow(OUTPUT.topic(), 1);
        kafka.grow(JOURNAL.topic(), 1);
        kafka.observe((partition, _, entry) -> {
            if (partition.equals(OUTPUT)) {
                written.add(Codecs.STRING.decode(entry.value(), 0, entry.value().length));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 9, 11, 29, 31, 60})
    void aWorkerThatWakesNeverWritesASkippedRecordAfterItsSuccessors(int pauseSeconds) {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        Ports finisherPorts = ports(new SimLoop(world, "finisher"));
        Commit commit = commitAt(end());
        AbsenceProof counted = AbsenceProof.now(zombiePorts);
        Runnable wake = zombieLoop.pause();
        zombieLoop.schedule(0, () -> ownPublisher(zombiePorts, counted, FENCED).add(commit));
        world.timeline().after(pauseSeconds * SECONDS, wake);

        // The finisher cannot tell whose record has been deleted. The zombie knows that it has sent nothing.
        produce("foreign");
        partition().trim(1);
        Publisher finisher = Publisher.ofFencedTerm(finisherPorts, JOURNAL, PRODUCER, UNFENCED);
        finisher.add(commit);
        finisher.whenPublished(() -> produce("successor's"));
        world.timeline().runFor(100 * MILLIS);
        OutputDoubt doubt = finisher.doubts().getFirst();
        finisher.resume(new Resumption(OUTPUT, PRODUCER, doubt.firstSequence() + doubt.records(), doubt.end()));
        world.timeline().runFor(90 * SECONDS);

        assertThat(written).endsWith("successor's").doesNotHaveDuplicates();
    }

    @Test
    void aWorkerThatWasSuspendedWritesNoSkippedRecordThoughItHasLearntTheTimeAgain() {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        Commit commit = commitAt(end());
        Publisher zombie = ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), FENCED);
        Runnable wake = zombieLoop.suspend();

        skipAndPublishTheSuccessors(commit);
        wake.run();
        zombiePorts.log().append(JOURNAL, new byte[1], _ -> zombie.add(commit));
        world.timeline().runFor(5 * SECONDS);

        assertThat(zombie.backlogBytes()).isPositive();
        assertThat(written).containsExactly("foreign", "successor's");
    }

    @Test
    void aWorkerThatWasSuspendedRepeatsNothingInATopicThatTakesAnyStamp() {
        assertNoRepeatInAnUnguardedTopicAfter(SimLoop::suspend);
    }

    @Test
    void aWorkerThatWasPausedRepeatsNothingInATopicThatTakesAnyStamp() {
        assertNoRepeatInAnUnguardedTopicAfter(SimLoop::pause);
    }

    private void assertNoRepeatInAnUnguardedTopicAfter(Function<SimLoop, Runnable> absence) {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        Publisher zombie = ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), UNFENCED);
        zombie.add(commitOf(1, "first", end()));
        world.timeline().runFor(SECONDS);
        Commit second = commitOf(2, "second", end());
        zombie.wasUnfencedAt(AbsenceProof.now(zombiePorts));
        Runnable wake = absence.apply(zombieLoop);

        Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED)
                .add(second);
        world.timeline().runFor(LongAbsence.DURATION_NANOS);
        wake.run();
        zombie.add(second);
        world.timeline().runFor(5 * SECONDS);

        assertThat(written).containsExactly("first", "second");
        assertThat(zombie.backlogBytes()).isZero();
    }

    @Test
    void aSkippedRecordThatACutHeldBackDoesNotComeAfterItsSuccessors() {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        // The limit that a real output gets.
        kafka.setMostStampAgeMillis(300_000);
        zombiePorts.log().guardOutput(OUTPUT.topic(), true, _ -> {});
        Commit commit = commitAt(end());
        Runnable mend = world.weather().holdBackRequests(zombieLoop.host());
        ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), FENCED).add(commit);

        skipAndPublishTheSuccessors(commit);
        mend.run();
        world.timeline().runFor(5 * SECONDS);

        assertThat(written.toString()).endsWith("successor's]");
    }

    @Test
    void aSkippedRecordDoesNotComeLateThoughTheJournalsBrokerWasMinutesAhead() {
        skipARecordWhoseStampIsAheadBy(299_000);

        assertThat(written.toString()).endsWith("successor's]");
    }

    @Test
    void aSkippedRecordDoesNotComeLateThoughItsNodeSharedAWrongClockWithTheJournalsBroker() {
        zombieSkewMillis = 1_200_000;
        skipARecordWhoseStampIsAheadBy(zombieSkewMillis);

        assertThat(written.toString()).endsWith("successor's]");
    }

    private void skipARecordWhoseStampIsAheadBy(long leadMillis) {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        zombieLoop.setWallSkewMillis(zombieSkewMillis);
        Ports right = ports(zombieLoop);
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> method.getName().equals("nowMillis")
                        ? right.log().nowMillis() + leadMillis
                        : method.invoke(right.log(), arguments));
        Ports misled = new Ports(zombieLoop, log, null, null, null, null, right.random(), _ -> {});
        kafka.setMostStampAgeMillis(300_000);
        log.guardOutput(OUTPUT.topic(), true, _ -> {});
        Commit commit = commitAt(end());
        Runnable mend = world.weather().holdBackRequests(zombieLoop.host());
        ownPublisher(misled, AbsenceProof.now(misled), FENCED).add(commit);

        skipAndPublishTheSuccessors(commit);
        mend.run();
        world.timeline().runFor(5 * SECONDS);
    }

    @Test
    void aSkipWaitsOutTheTopicsLimitUnlessAnOperatorLowersIt() {
        kafka.setMostStampAgeMillis(3_600_000);
        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        finisher.resume(new Resumption(OUTPUT, PRODUCER, 1, end()));
        finisher.add(commitAt(end()));
        world.timeline().runFor(600 * SECONDS);
        assertThat(finisher.problem().orElseThrow().text())
                .contains("within 7202 s", "message.timestamp.before.max.ms");

        kafka.setMostStampAgeMillis(300_000);
        world.timeline().runFor(10 * SECONDS);

        assertThat(finisher.backlogBytes()).isZero();
        assertThat(written).isEmpty();
    }

    @Test
    void aSkipThatWaitsHidesNoPartitionThatNeedsAnOperator() {
        Partition other = new Partition("refusing", 0);
        kafka.grow(other.topic(), 1);
        kafka.setMaxMessageBytes(other.topic(), 1);
        kafka.setMostStampAgeMillis(300_000);
        OutputBatch skipped = commitAt(end()).outputs().getFirst();
        OutputBatch refused =
                new OutputBatch(other, 0, 1, skipped.records(), new Position(kafka.idOf(other.topic()), 0, 0));
        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        finisher.resume(new Resumption(OUTPUT, PRODUCER, 1, end()));
        finisher.add(new Commit(new Term(1), 1, 0, Optional.empty(), List.of(), List.of(skipped, refused), List.of()));
        world.timeline().runFor(5 * SECONDS);

        assertThat(finisher.backlogBytes(OUTPUT)).isPositive();
        assertThat(finisher.problem().orElseThrow().text()).contains("resume-output --topic refusing");
    }

    @Test
    void aSequenceThatTheBrokerRefusesForNoReasonThatASearchFindsIsPassedUnderANewId() {
        Publisher.ofFencedTerm(ports(new SimLoop(world, "first")), JOURNAL, PRODUCER, UNFENCED)
                .add(commitOf(1, "first", end()));
        world.timeline().runFor(SECONDS);
        Ports ports = blindToProducers(ports(new SimLoop(world, "finisher")));
        Publisher finisher = Publisher.ofFencedTerm(ports, JOURNAL, PRODUCER, UNFENCED);
        finisher.add(commitOf(3, "third", end()));
        world.timeline().runFor(5 * SECONDS);

        OutputDoubt doubt = finisher.doubts().getFirst();
        assertThat(doubt.needsNewProducerId()).isTrue();
        assertThat(finisher.problem().orElseThrow().text()).contains("resume-output");
        finisher.resume(new Resumption(OUTPUT, PRODUCER + 1, doubt.firstSequence(), doubt.end()));
        world.timeline().runFor(50 * SECONDS);

        assertThat(written).containsExactly("first", "third");
    }

    /** As when a compacted topic's producer state is too old to be believed. */
    private static Ports blindToProducers(Ports ports) {
        Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, method, arguments) -> {
                    if (method.getName().equals("traceProducer")) {
                        arguments[1] = Long.MAX_VALUE;
                    }
                    return method.invoke(ports.log(), arguments);
                });
        return new Ports(ports.loop(), log, null, null, null, null, ports.random(), _ -> {});
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBatchThatACutHeldBackIsNotRepeatedInATopicThatWasWipedMeanwhile(boolean recreated) {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        zombiePorts.log().guardOutput(OUTPUT.topic(), true, _ -> {});
        Commit commit = commitAt(end());
        Runnable mend = world.weather().holdBackRequests(zombieLoop.host());
        ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), FENCED).add(commit);
        Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED)
                .add(commit);
        world.timeline().runFor(5 * SECONDS);
        assertThat(written).containsExactly("term's");

        if (recreated) {
            kafka.empty(OUTPUT.topic());
        } else {
            partition().trim(1);
            partition().rebuildFromRecords();
        }
        mend.run();
        world.timeline().runFor(5 * SECONDS);

        assertThat(written).doesNotHaveDuplicates();
    }

    @Test
    void aWorkerThatWasFrozenWithItsClocksSendsNothingOnANewConnection() {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        Commit commit = commitAt(end());
        Publisher zombie = ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), FENCED);
        Runnable wake = zombieLoop.freezeWithItsClocks();
        zombieLoop.run(() -> zombie.add(commit));
        Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED)
                .add(commit);
        world.timeline().runFor(2 * SECONDS);

        partition().trim(1);
        partition().restartInTheSameEpoch();
        wake.run();
        world.timeline().runFor(5 * SECONDS);

        assertThat(written).containsExactly("term's");
    }

    private void skipAndPublishTheSuccessors(Commit commit) {
        produce("foreign");
        partition().trim(1);
        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        finisher.add(commit);
        finisher.whenPublished(() -> produce("successor's"));
        world.timeline().runFor(100 * MILLIS);
        OutputDoubt doubt = finisher.doubts().getFirst();
        finisher.resume(new Resumption(OUTPUT, PRODUCER, doubt.firstSequence() + doubt.records(), doubt.end()));
        world.timeline().runUntil(() -> written.contains("successor's"), 610 * SECONDS);
        assertThat(written).containsExactly("foreign", "successor's");
    }

    @Test
    void aWaivedCommitIsNoReasonToSendWhatAFinisherMayHavePublished() {
        SimLoop zombieLoop = new SimLoop(world, "zombie");
        Ports zombiePorts = ports(zombieLoop);
        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        List<Commit> commits = List.of(commitOf(1, "first", end()), commitOf(2, "second", end()));
        List<Runnable> checks = new ArrayList<>();
        Publisher zombie = ownPublisher(zombiePorts, AbsenceProof.now(zombiePorts), checks::add);
        commits.forEach(zombie::add);
        world.timeline().runUntil(() -> partition().writtenEnd() > 0, SECONDS);
        Runnable wake = zombieLoop.pause();
        commits.forEach(finisher::add);
        world.timeline().runFor(LongAbsence.DURATION_NANOS);
        wake.run();
        world.timeline().runFor(100 * MILLIS);

        zombie.onJournalWaived();
        for (int commit = 0; commit < 5; commit++) {
            List<Runnable> passed = List.copyOf(checks);
            checks.clear();
            zombie.wasUnfencedAt(AbsenceProof.now(zombiePorts));
            passed.forEach(Runnable::run);
            world.timeline().runFor(SECONDS);
        }

        assertThat(written).containsExactly("first", "second");
        assertThat(zombie.backlogBytes()).isZero();
    }

    @Test
    void aBlockedWorkerIsSilentOnlyUntilItAsksForTheCommitThatWouldLetItSend() {
        Ports ports = ports(new SimLoop(world, "worker"));
        List<Runnable> checks = new ArrayList<>();
        kafka.setMaxMessageBytes(OUTPUT.topic(), 1);
        Publisher publisher = ownPublisher(ports, AbsenceProof.now(ports), checks::add);
        publisher.add(commitAt(end()));
        world.timeline().runFor(100 * MILLIS);
        assertThat(publisher.silentOutputs()).isEmpty();

        checks.removeFirst().run();
        world.timeline().runFor(100 * MILLIS);
        assertThat(publisher.doubts()).hasSize(1);
        assertThat(publisher.silentOutputs()).containsExactly(OUTPUT);

        world.timeline().runFor(SECONDS);
        assertThat(publisher.silentOutputs()).isEmpty();
    }

    @Test
    void aSkipTakesEffectAtOnceIfTheWorkerWasSilent() {
        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        finisher.resume(new Resumption(OUTPUT, PRODUCER, 1, end()));
        finisher.add(commitAt(end()));
        finisher.onOthersSilent(OUTPUT);
        world.timeline().runFor(100 * MILLIS);

        assertThat(finisher.backlogBytes()).isZero();
        assertThat(written).isEmpty();
    }

    @Test
    void aSearchAloneIsNoReasonToSend() {
        List<Runnable> checks = new ArrayList<>();
        Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, checks::add)
                .add(commitAt(end()));
        world.timeline().runFor(SECONDS);
        assertThat(written).isEmpty();

        checks.getFirst().run();
        world.timeline().runFor(SECONDS);
        assertThat(written).containsExactly("term's");
    }

    @Test
    void outputsAreStillPublishedWhileEveryFenceCheckOutlastsItsEvidence() {
        FenceCheck slow = action -> world.timeline().after(15 * SECONDS, action);
        Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, slow)
                .add(commitAt(end()));
        world.timeline().runFor(35 * SECONDS);

        assertThat(written).containsExactly("term's");
    }

    @Test
    void aBatchIsFoundThoughAnUncleanElectionPutItBelowItsFloor() {
        Ports ports = ports(new SimLoop(world, "worker"));
        List.of("kept", "lost").forEach(this::produce);
        Commit commit = commitAt(end());
        partition().electUncleanly(1, (_, _) -> {});
        // As a worker of a build that binds no batch to its floor's leader.
        byte[] records = commit.outputs().getFirst().records();
        ports.log()
                .publish(
                        OUTPUT,
                        PRODUCER,
                        0,
                        1,
                        records,
                        Log.Compression.QUICK,
                        ports.log().nowMillis(),
                        _ -> {});
        world.timeline().runFor(LongAbsence.DURATION_NANOS);

        Publisher finisher = Publisher.ofFencedTerm(ports(new SimLoop(world, "finisher")), JOURNAL, PRODUCER, UNFENCED);
        finisher.add(commit);
        world.timeline().runFor(SECONDS);

        assertThat(finisher.backlogBytes()).isZero();
        assertThat(written).containsExactly("kept", "lost", "term's");
    }

    private static Publisher ownPublisher(Ports ports, AbsenceProof counted, FenceCheck check) {
        Publisher publisher = Publisher.ofOwnTerm(ports, JOURNAL, PRODUCER, new OutputWatch(ports), check, () -> {});
        publisher.wasUnfencedAt(counted);
        return publisher;
    }

    /** Its log has learnt the brokers' time. */
    private Ports ports(SimLoop loop) {
        SimLog log = new SimLog(world, kafka, loop, SECONDS);
        log.append(JOURNAL, new byte[1], _ -> {});
        world.timeline().runFor(100 * MILLIS);
        return new Ports(loop, log, null, null, null, null, world.dice().generator(), _ -> {});
    }

    private SimPartition partition() {
        return kafka.partitions(OUTPUT.topic()).getFirst();
    }

    private Position end() {
        return new Position(kafka.idOf(OUTPUT.topic()), partition().extent().end(), 0);
    }

    private void produce(String value) {
        Entry entry = new Entry(new byte[0], Codecs.STRING.encode(value), List.of());
        partition().produce(List.of(entry), world.timeline().wallMillis(), 0);
    }

    private static Commit commitAt(Position floor) {
        return commitOf(1, "term's", floor);
    }

    private static Commit commitOf(int number, String value, Position floor) {
        ByteWriter records = new ByteWriter(64);
        OutputRecords.write(records, new byte[0], Codecs.STRING.encode(value));
        OutputBatch batch = new OutputBatch(OUTPUT, number - 1, 1, records.toArray(), floor);
        return new Commit(new Term(1), number, 0, Optional.empty(), List.of(), List.of(batch), List.of());
    }
}
