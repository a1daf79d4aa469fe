package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.OnFailure;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.engine.controller.savepoints.Origin;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.ReadAnswer;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Response;
import dev.tidewater.engine.protocol.SaveStatus;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.schema.JobSchema;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.cluster.Scenario;
import dev.tidewater.verify.sim.ports.SimKafka;
import dev.tidewater.verify.sim.ports.SimPartition;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrong clock or an outage may cost time, but makes no good event late and expires no state. */
class TimeUnderFaultsTest extends StagedTimes {
    private static final long HOUR = 3_600_000;
    private static final ValueSpec<Boolean> SEEN = new ValueSpec<>("seen", Codecs.BOOLEAN);

    /** Its default timeouts for a request and for a connection, and its pause before the next attempt. */
    private static final int JAVA_PRODUCER_SECONDS = 30 + 12 + 1;

    @ParameterizedTest
    @ValueSource(longs = {2 * HOUR, -2 * HOUR})
    void aClockThatJumpsForAWhileExpiresNoStateAndFiresNoTimer(long skewMillis) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        send("before", now());
        runSeconds(1);

        setWorkersClocks(skewMillis);
        send("during", now());
        runSeconds(5);
        setWorkersClocks(0);
        runSeconds(2);
        send("before", now());
        send("during", now());
        runSeconds(5);

        assertThat(published).containsExactly("out before", "out during");
    }

    @ParameterizedTest
    @ValueSource(longs = {2 * HOUR, -2 * HOUR})
    void stateThatIsWrittenOnAMachineWhoseClockWasAlwaysWrongLivesItsTime(long skewMillis) {
        start(
                () -> source().expiring(SEEN, Ttl.inProcessingTime(Duration.ofHours(1)))
                        .process((key, _, context) -> {
                            context.emit(OUT, key, "" + context.state(SEEN).orElse(false));
                            context.state(SEEN).set(true);
                        }),
                skewMillis);
        List<String> values = new ArrayList<>();
        send("ann", now());
        runSeconds(1);

        setWorkersClocks(0);
        runSeconds(2);
        send("ann", now());
        runSeconds(5);

        cluster.kafka()
                .partitions("out")
                .forEach(partition -> partition.showRecords((_, record) -> values.add(text(record.value()))));
        assertThat(values).containsExactly("false", "true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatASenderHeldBackInAnOutageIsNotLate(boolean brokersArePaused) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(5))), 0);
        send("ann", now());
        runSeconds(1);
        long madeMillis = now();

        List<Runnable> mends = brokersArePaused
                ? IntStream.range(0, 3)
                        .mapToObj(i -> cluster.kafka().broker(i).pause())
                        .toList()
                : List.of(cluster.kafka().takeOffline("in"));
        runSeconds(10);
        mends.forEach(Runnable::run);
        runSeconds(JAVA_PRODUCER_SECONDS);
        send("ann", madeMillis);
        runSeconds(2);
        assertThat(published).containsExactly("out ann", "out ann");

        runSeconds(19);
        send("ann", madeMillis + 1);
        runSeconds(2);
        assertThat(published).as("once the partition is really idle").endsWith("late ann");
    }

    /** Together the pauses end at every phase of a read's timeout. */
    @ParameterizedTest
    @ValueSource(ints = {8, 9, 10, 11, 12})
    void theWaitForSendersCountsFromTheEndOfAnOutageAndNotFromItsLastFailure(int pauseSeconds) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(5))), 0);
        send("ann", now());
        runSeconds(1);
        long madeMillis = now();

        List<Runnable> mends = IntStream.range(0, 3)
                .mapToObj(i -> cluster.kafka().broker(i).pause())
                .toList();
        runSeconds(pauseSeconds);
        mends.forEach(Runnable::run);
        runSeconds(JAVA_PRODUCER_SECONDS + 1);
        send("ann", madeMillis);
        runSeconds(2);

        assertThat(published).containsExactly("out ann", "out ann");
    }

    /** One that is cut off, or whose transactions have no coordinator, leaves no trace in the topic. Only the timeout protects it. */
    @ParameterizedTest
    @CsvSource({"5,late ann", "60,out ann"})
    void whatASenderCouldNotSendWhileItsTopicWasWellIsLateAfterTheIdleTimeout(int idleSeconds, String fate) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(idleSeconds))), 0);
        send("ann", now());
        runSeconds(1);
        long madeMillis = now();

        runSeconds(45);
        send("ann", madeMillis);
        runSeconds(2);

        assertThat(published).containsExactly("out ann", fate);
    }

    @Test
    void aRecordThatWaitsForItsFollowersIsNotLate() {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(3))), 0);
        send("ann", now());
        runSeconds(1);

        List<Runnable> mends = IntStream.range(0, 3)
                .mapToObj(i -> cluster.kafka().broker(i).stallReplication())
                .toList();
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("ann"))
                .writeStray(new Entry(Codecs.STRING.encode("ann"), Codecs.LONG.encode(now()), List.of()));
        runSeconds(8);
        mends.forEach(Runnable::run);
        runSeconds(20);

        assertThat(published).hasSize(2);
        assertThat(published).containsExactly("out ann", "out ann");
    }

    /** A broker takes a sender's requests one at a time, so the event reaches its log only after two slow writes to another partition. */
    @Test
    void anEventThatWaitsBehindSlowWritesToAnotherPartitionIsNotLate() {
        sendAnnBehindWritesThatTake(List.of(2_400L, 1_000L), 1_000);

        assertThat(published.stream().filter(it -> it.endsWith("ann"))).containsExactly("out ann", "out ann");
    }

    @Test
    void norIsOneThatWaitsBehindWritesOfUnderASecond() {
        sendAnnBehindWritesThatTake(List.of(900L, 900L), 750);

        assertThat(published.stream().filter(it -> it.endsWith("ann"))).containsExactly("out ann", "out ann");
        send("ann", now() - 5_000);
        runSeconds(2);
        assertThat(published).as("once writes are quick again").endsWith("late ann");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void norIsOneThatWaitsBehindASlowWriteBetweenTwoReads(int phaseSeconds) {
        scenario = Scenario.ofFleet(2, Sizes.timed(Duration.ofSeconds(5), Settings.DEFAULTS.failureTimeout()));
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(3))), 0);
        runSeconds(60 + phaseSeconds);

        long sentMillis = now();
        writeBesideAnn(3_000);
        runSeconds(1);
        send("ann", sentMillis);
        runSeconds(20);

        assertThat(published.stream().filter(it -> it.endsWith("ann"))).containsExactly("out ann");
    }

    @Test
    void aRangeThatMovesDoesNotWaitForASlowWriteOfLongAgo() {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(3))), 0);
        runSeconds(30);
        writeBesideAnn(3_000);
        runSeconds(60);

        operator.client().command(new Command.Split(Optional.of("p" + scenario.partitionOf("ann"))), _ -> {});
        runSeconds(12);
        send("ann", now() - 5_000);
        runSeconds(2);

        assertThat(published).contains("late ann");
    }

    @Test
    void aFollowerThatFaltersNowAndThenDoesNotKeepAPartitionFromGoingIdle() {
        start(() -> timed(byField().idleAfter(Duration.ofMinutes(2))), 0);
        long startMillis = now();
        for (int i = 0; i < 3; i++) {
            runSeconds(90);
            writeBesideAnn(1_500);
        }

        send("ann", startMillis + 60_000);
        runSeconds(2);

        assertThat(published).contains("late ann");
    }

    private void sendAnnBehindWritesThatTake(List<Long> millis, long gapMillis) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(3))), 0);
        long sentMillis = now();
        send("ann", sentMillis);
        world.timeline().runFor(300 * Timeline.MILLIS);

        for (long waitMillis : millis) {
            writeBesideAnn(waitMillis);
            world.timeline().runFor(gapMillis * Timeline.MILLIS);
        }
        send("ann", sentMillis);
        runSeconds(20);
    }

    /** Writes to the other partition, whose followers take so long. */
    private void writeBesideAnn(long waitMillis) {
        String other = IntStream.range(0, 100)
                .mapToObj(i -> "key" + i)
                .filter(key -> scenario.partitionOf(key) != scenario.partitionOf("ann"))
                .findFirst()
                .orElseThrow();
        List<Runnable> mends = IntStream.range(0, 3)
                .mapToObj(i -> cluster.kafka().broker(i).stallReplication())
                .toList();
        cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf(other))
                .writeStray(new Entry(Codecs.STRING.encode(other), Codecs.LONG.encode(now()), List.of()));
        world.timeline().runFor(waitMillis * Timeline.MILLIS);
        mends.forEach(Runnable::run);
    }

    @Test
    void aBrokersClockThatIsAheadMakesNoEventLate() {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(5))), 0);
        brokersSkewMillis = HOUR;
        runSeconds(30);

        send("ann", now());
        runSeconds(2);

        assertThat(published).containsExactly("out ann");
    }

    @Test
    void aRecordInTheWrongPartitionMovesNoWatermark() {
        start(() -> timed(byField()), 0);
        String stranger = IntStream.range(0, 100)
                .mapToObj(i -> "k" + i)
                .filter(key -> scenario.partitionOf(key) != scenario.partitionOf("ann"))
                .findFirst()
                .orElseThrow();

        produce(scenario.partitionOf("ann"), stranger, now() + 30_000, now());
        send("ann", now());
        runSeconds(5);

        assertThat(published).containsExactlyInAnyOrder("bad " + stranger, "out ann");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordWhoseKafkaTimestampIsFromTheFutureTooWaitsForAnOperator(boolean byField) {
        start(() -> timed(byField ? byField() : EventTime.ofRecords(Duration.ZERO)), 0);
        int partition = scenario.partitionOf("ann");
        send("ann", now());
        long offset = produce(partition, "ann", now() + 130_000, now() + 130_000);
        send("ann", now());

        runSeconds(20);
        assertThat(published).containsExactly("out ann");
        assertThat(problems())
                .anyMatch(problem -> problem.contains("came from the future")
                        && problem.contains("--topic in --partition " + partition + " --offset " + offset));

        CallSite site = CallSite.ofRecord("in", new Partition("in", partition), offset);
        operator.client().remedy(new Remedy.SkipRecord(site, true, true), true, _ -> {});
        runSeconds(10);
        assertThat(published).containsExactlyInAnyOrder("out ann", "bad ann", "out ann");
        assertThat(problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatASenderHeldBackIsNotLateAtAnOwnerThatSawNoOutage(boolean allRestart) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(5))), 0);
        send("ann", now());
        runSeconds(10);
        long madeMillis = now();

        Runnable mend = cluster.kafka().takeOffline("in");
        List<Machine> dying = allRestart ? cluster.machines() : cluster.workers();
        dying.forEach(Machine::kill);
        runSeconds(10);
        mend.run();
        dying.forEach(cluster::boot);
        runSeconds(JAVA_PRODUCER_SECONDS);
        send("ann", madeMillis);
        runSeconds(5);
        assertThat(published).containsExactly("out ann", "out ann");

        runSeconds(27);
        send("ann", madeMillis + 1);
        runSeconds(2);
        assertThat(published).as("once the partition is really idle").endsWith("late ann");
    }

    @Test
    void aPlannedMoveDoesNotLengthenTheWaitForIdleness() {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(2))), 0);
        cluster.ensureWorkers(2);
        runSeconds(10);
        operator.client().command(new Command.Rescale(2), _ -> {});
        runSeconds(12);
        assertThat(status().workers().stream().filter(worker -> !worker.ranges().isEmpty()))
                .hasSize(2);

        IntStream.range(0, 20).forEach(i -> send("k" + i, now() - 6_000));
        runSeconds(2);

        assertThat(published).hasSize(20).allMatch(result -> result.startsWith("late"));
    }

    @ParameterizedTest
    @ValueSource(longs = {2 * HOUR, -2 * HOUR})
    void aNewOwnerWhoseClockIsWrongExpiresNoStateAndFiresNoTimer(long skewMillis) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        send("ann", now());
        runSeconds(1);

        cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(skewMillis));
        cluster.workers().forEach(Machine::kill);
        send("ann", now());
        cluster.workers().forEach(cluster::boot);
        runSeconds(20);
        send("bob", now());
        runSeconds(2);
        assertThat(published).containsExactly("out ann");
        assertThat(problems()).anyMatch(problem -> problem.contains("Set the clock that is wrong"));

        setWorkersClocks(0);
        runSeconds(5);
        assertThat(published).containsExactly("out ann", "out bob");
    }

    /** The simulator's own jobs end their time with events from the future, so they cannot run with this default. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void amongCrashesMovesAndWrongClocksNoSoundEventIsLateOrHeld(long seed) {
        start(() -> timed(byField()), 0);
        Random random = new Random(seed);
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            cluster.ensureWorkers(2);
            Machine worker = cluster.workers().get(random.nextInt(2));
            switch (random.nextInt(6)) {
                case 0 -> {
                    worker.kill();
                    cluster.boot(worker);
                }
                case 1 -> operator.client().command(new Command.Rescale(1 + random.nextInt(2)), _ -> {});
                case 2, 3 -> worker.loop().setWallSkewMillis(random.nextLong(-2 * HOUR, 2 * HOUR));
                default -> send("k" + i, now() + random.nextLong(61_000, HOUR));
            }
            send("sound" + i, now() - random.nextInt(2_000));
            expected.add("out sound" + i);
            runSeconds(1 + random.nextInt(3));
        }
        runSeconds(30);

        assertThat(published.stream().filter(result -> !result.startsWith("out k")))
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @Test
    void aRecordFromTheFutureMakesNoEventLateThoughItIsReadOnlyWhenItsTimeHasCome() {
        start(() -> timed(byField()), 0);
        produce(scenario.partitionOf("ann"), "ann", now() + 130_000, now() + 130_000);
        send("ann", now());
        runSeconds(20);
        assertThat(published).isEmpty();

        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        runSeconds(20);

        assertThat(published).doesNotContain("late ann");
        assertThat(problems()).anyMatch(problem -> problem.contains("came from the future"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theWaitBeforeARecordFromTheFutureOutlastsMovesUntilItIsSkippedOrAllowed(boolean allowed) {
        start(() -> timed(byField()), 0);
        int partition = scenario.partitionOf("ann");
        long offset = produce(partition, "ann", now() + 130_000, now() + 130_000);
        send("ann", now());
        runSeconds(20);

        cluster.ensureWorkers(2);
        for (int workers : List.of(2, 1, 2)) {
            runSeconds(10);
            operator.client().command(new Command.Rescale(workers), _ -> {});
        }
        runSeconds(10);
        List<Machine> all = cluster.machines();
        all.forEach(Machine::kill);
        all.forEach(cluster::boot);
        runSeconds(90);
        assertThat(published).isEmpty();

        if (allowed) {
            Job upgraded = timed(byField().allowingFutureTimes());
            cluster.deploy(() -> new Cluster.Build(upgraded, "allows", Assertions::fail), (_, _) -> {});
            cluster.workers().forEach(Machine::kill);
            cluster.workers().forEach(cluster::boot);
        } else {
            CallSite site = CallSite.ofRecord("in", new Partition("in", partition), offset);
            operator.client().remedy(new Remedy.SkipRecord(site, true, true), true, _ -> {});
        }
        runSeconds(30);
        assertThat(published).containsExactlyInAnyOrder("out ann", allowed ? "late ann" : "bad ann");
    }

    @Test
    void aRangeThatIsFarBehindItsNeighbourWaitsBeforeTheRecordFromTheFutureThatThatHasSeen() {
        start(() -> timed(byField()), 0);
        int partition = spreadAPartition();
        List<String> keys = keysOf(partition);
        hostThatReadsNothing = hostsWith(partition).getFirst();
        runSeconds(5);

        long offset = produce(partition, keys.getFirst(), now() + 140_000, now() + 140_000);
        keys.forEach(key -> send(key, now()));
        runSeconds(30);
        hostThatReadsNothing = "";
        runSeconds(10);
        assertThat(published).isEmpty();

        CallSite site = CallSite.ofRecord("in", new Partition("in", partition), offset);
        operator.client().remedy(new Remedy.SkipRecord(site, true, true), true, _ -> {});
        runSeconds(30);
        assertThat(published).filteredOn(line -> line.startsWith("out")).hasSameSizeAs(keys);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noRangeHoldsTheOffsetOfARecordFromTheFutureOnceThatIsSkippedOrItsTopicIsGone(boolean isGone) {
        start(() -> timed(byField()), 0);
        cluster.ensureWorkers(3);
        runSeconds(10);
        operator.client().command(new Command.Rescale(3), _ -> {});
        runSeconds(20);
        int partition = hostsWith(0).size() > 1 ? 0 : 1;
        List<String> keys = keysOf(partition);
        long offset = produce(partition, keys.getFirst(), now() + HOUR, now() + HOUR);
        runSeconds(20);
        assertThat(problems()).anyMatch(problem -> problem.contains("came from the future"));

        if (isGone) {
            cluster.kafka().recreate("in", 2);
            runSeconds(30);
            operator.client().remedy(new Remedy.ResetInput("", false, List.of()), true, _ -> {});
        } else {
            CallSite site = CallSite.ofRecord("in", new Partition("in", partition), offset);
            operator.client().remedy(new Remedy.SkipRecord(site, true, true), true, _ -> {});
        }
        runSeconds(20);
        cluster.controllers().forEach(Machine::kill);
        cluster.controllers().forEach(cluster::boot);
        runSeconds(20);
        operator.client().command(new Command.Rescale(2), _ -> {});
        runSeconds(20);
        keys.forEach(key -> send(key, now()));
        runSeconds(20);

        assertThat(published).filteredOn(line -> line.startsWith("out")).hasSameSizeAs(keys);
        assertThat(problems()).isEmpty();
    }

    /** So it is after a pause in which the machine's clocks stood still, until a commit tells the brokers' time. */
    @Test
    void aSoundRecordThatIsReadWhileBothClocksAreBehindIsNotHeldForGood() {
        start(() -> timed(byField()), 0);
        setWorkersClocks(-HOUR);
        brokersSkewMillis = -HOUR;
        send("ann", now());
        world.timeline().runFor(Timeline.SECONDS / 2);
        assertThat(published).isEmpty();

        brokersSkewMillis = 0;
        runSeconds(5);

        assertThat(published).containsExactly("out ann");
    }

    @Test
    void theWaitBeforeARecordFromTheFutureGoesOnInAJobFromASavepoint() {
        start(() -> timed(byField()), 0);
        produce(scenario.partitionOf("ann"), "ann", now() + 130_000, now() + 130_000);
        send("ann", now());
        runSeconds(2);
        operator.client().save("", _ -> {});
        runSeconds(20);
        List<Result<Response.Saves>> answers = new ArrayList<>();
        operator.client().saves(new Request.DescribeSaves(), answers::add);
        runSeconds(1);
        SaveStatus saved = ((Result.Ok<Response.Saves>) answers.getFirst())
                .value()
                .latest()
                .getFirst();

        cluster.machines().forEach(Machine::losePower);
        runSeconds(130);
        cluster.kafka().empty(Cluster.TOPICS.control());
        cluster.kafka().empty(Cluster.TOPICS.journal());
        cluster.store().names().removeIf(name -> !name.startsWith("savepoint."));
        cluster.startFrom(new Origin(saved.id(), JobSchema.of(cluster.job(), List.of()), false, why -> {
                    throw new AssertionError(why);
                })
                .allowingRepeats());
        cluster.machines().forEach(cluster::boot);
        runSeconds(30);
        operator.client().command(new Command.Rescale(1), _ -> {});
        runSeconds(20);

        assertThat(published).isEmpty();
        assertThat(problems()).anyMatch(problem -> problem.contains("came from the future"));
    }

    /** This leaves the same log as a record from the future, and no worker runs while the two differ. */
    @Test
    void anEventThatIsDeliveredLongAfterASoundOneIsLateInABacklogOnceThatIsBelieved() {
        start(() -> timed(byField()), 0);
        cluster.workers().forEach(Machine::kill);
        long madeMillis = now();
        runSeconds(130);
        int partition = scenario.partitionOf("ann");
        long offset = produce(partition, "ann", madeMillis + 130_000, madeMillis + 130_000);
        produce(partition, "ann", madeMillis, madeMillis);
        cluster.workers().forEach(cluster::boot);
        runSeconds(20);
        assertThat(published).isEmpty();

        CallSite site = CallSite.ofRecord("in", new Partition("in", partition), offset);
        operator.client().remedy(new Remedy.BelieveTime(site, false), true, _ -> {});
        runSeconds(5);

        assertThat(published).containsExactlyInAnyOrder("out ann", "late ann");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRecordFromTheFutureMakesNoEventLateInABacklog(int recordsBefore) {
        start(() -> timed(byField()), 0);

        readABacklogThatBeginsInTheFuture(recordsBefore);

        assertThat(published).hasSize(recordsBefore).doesNotContain("late ann");
        assertThat(problems()).anyMatch(problem -> problem.contains("event time leaps"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void norDoesItStopAJobThatLimitsTheStep(int recordsBefore) {
        start(() -> timed(byField().steppingAtMost(Duration.ofSeconds(2))), 0);

        readABacklogThatBeginsInTheFuture(recordsBefore);

        assertThat(published).hasSize(recordsBefore + 2).containsOnly("out ann");
    }

    private void readABacklogThatBeginsInTheFuture(int recordsBefore) {
        for (int i = 0; i < recordsBefore; i++) {
            send("ann", now());
            runSeconds(1);
        }
        cluster.workers().forEach(Machine::kill);
        long madeMillis = now();
        produce(scenario.partitionOf("ann"), "ann", madeMillis + 130_000, madeMillis + 130_000);
        produce(scenario.partitionOf("ann"), "ann", madeMillis, madeMillis);
        runSeconds(130);
        cluster.workers().forEach(cluster::boot);
        runSeconds(20);
    }

    @Test
    void aTimerThatIsSetWhileAClockHasAlwaysBeenBehindDoesNotFireEarly() {
        start(TimeUnderFaultsTest::dropsRepeats, -2 * HOUR);
        send("ann", now());
        runSeconds(1);

        setWorkersClocks(0);
        runSeconds(5);

        assertThat(published).containsExactly("out ann");
    }

    /** A clock that is ahead by less than the timer's minute, and is then set, makes it late by that much. */
    @ParameterizedTest
    @CsvSource({
        "-7200, stays, 60", "-7200, is set, 60", "-7200, restarts, 60", "-20, is set, 60", "-20, restarts, 60",
        "7200, stays, 60", "7200, is set, 60", "7200, restarts, 60", "20, stays, 60", "20, is set, 80"
    })
    void aTimerThatIsSetWhileTheClocksHaveNeverAgreedFiresAfterItsTime(long skewSeconds, String clock, int seconds) {
        start(() -> firesAfter(60_000), 1_000 * skewSeconds);
        IntStream.range(0, 300).forEach(i -> send("k" + i, now()));
        runSeconds(1);

        if (clock.equals("is set")) {
            setWorkersClocks(0);
        } else if (clock.equals("restarts")) {
            cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(0));
            cluster.workers().forEach(Machine::kill);
            cluster.workers().forEach(cluster::boot);
        }
        runSeconds(seconds - 2);
        assertThat(published).isEmpty();

        runSeconds(4);
        assertThat(published).hasSize(300).doesNotHaveDuplicates();
    }

    @Test
    void aTimerThatWouldBeInDoubtForHoursIsNotSetUntilTheClockIs() {
        start(() -> firesAfter(3 * HOUR), -48 * HOUR);
        send("ann", now());
        runSeconds(10);
        assertThat(problems()).anyMatch(problem -> problem.contains("Set the clock that is wrong"));

        setWorkersClocks(0);
        runSeconds(10);
        assertThat(problems()).isEmpty();
        assertThat(status().workers().stream().flatMap(worker -> worker.ranges().stream()))
                .anyMatch(range -> range.offset() == 1);
        assertThat(published).isEmpty();
    }

    @Test
    void stateThatIsWrittenWhileAClockHasAlwaysBeenAheadExpiresInTime() {
        start(
                () -> source().expiring(SEEN, Ttl.inProcessingTime(Duration.ofSeconds(10)))
                        .process((_, _, context) -> {
                            context.emit(OUT, context.state(SEEN).orElse(false) ? "seen" : "new", "");
                            context.state(SEEN).set(true);
                        }),
                HOUR);
        send("ann", now());
        runSeconds(30);
        send("ann", now());
        runSeconds(5);

        assertThat(published).doesNotContain("out seen");
        assertThat(problems()).anyMatch(problem -> problem.contains("3600 s ahead of the brokers'"));

        setWorkersClocks(0);
        runSeconds(15);
        assertThat(problems()).isEmpty();
        assertThat(published).as("both were taken once the clock was set").containsExactly("out new", "out seen");
        send("ann", now());
        runSeconds(2);
        assertThat(published).endsWith("out new");
    }

    @ParameterizedTest
    @ValueSource(longs = {HOUR, -HOUR})
    void noReadShowsWhatHasExpiredOnAWorkerWhoseClockWasAlwaysWrong(long skewMillis) {
        start(
                () -> source().expiring(SEEN, Ttl.inProcessingTime(Duration.ofSeconds(10)))
                        .answering((_, state) -> state.state(SEEN).orElse(false) ? new byte[1] : null)
                        .onFailure(OnFailure.DEAD_LETTER)
                        .process((_, _, context) -> context.state(SEEN).set(true)),
                0);
        send("ann", now());
        runSeconds(1);
        cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(skewMillis));
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        send("bob", now());
        runSeconds(30);

        assertThat(read("ann")).isInstanceOf(Result.Failed.class);
        assertThat(published).as("dead letters").isEmpty();

        setWorkersClocks(0);
        assertThat(((Result.Ok<ReadAnswer>) read("ann")).value().view()).isEmpty();
    }

    @Test
    void brokersThatAreSlowFromAWorkersStartBlockNoStateThatExpires() {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        roughnessMillis = 5_000;
        brokersSkewMillis = -roughnessMillis;
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);

        send("ann", now());
        runSeconds(20);

        assertThat(published).containsExactly("out ann");
    }

    @ParameterizedTest
    @ValueSource(longs = {2_000, -2_000})
    void aBrokersWrongClockDoesNotStopAWorkerThatRestarts(long skewMillis) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        cluster.kafka().grow(Cluster.TOPICS.journal(), SimKafka.BROKERS);
        brokersSkewMillis = skewMillis;
        send("ann", now());
        runSeconds(2);
        assertThat(published).containsExactly("out ann");

        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        send("bob", now());
        runSeconds(60);
        List<String> whileItIsWrong = List.copyOf(published);

        brokersSkewMillis = 0;
        runSeconds(10);
        assertThat(published).containsExactly("out ann", "out bob");
        assertThat(whileItIsWrong).contains("out bob");
    }

    @Test
    void theProbesOfClocksAreTrimmedFromJournalPartitionsThatNoTermHasUsed() {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        cluster.kafka().grow(Cluster.TOPICS.journal(), 16);
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        send("ann", now());
        runSeconds(120);

        Log.Extent last =
                cluster.kafka().partitions(Cluster.TOPICS.journal()).getLast().extent();
        assertThat(last.end()).isPositive();
        assertThat(last.start()).isEqualTo(last.end());
        assertThat(published).containsExactly("out ann");
    }

    @Test
    void soAreThoseBehindTheFenceOfAPartitionsLastTerm() {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        runSeconds(10);
        SimPartition last = cluster.kafka().partitions(Cluster.TOPICS.journal()).getLast();
        cluster.workers().forEach(Machine::kill);
        runSeconds(10);
        long fencedEnd = last.extent().end();
        cluster.boot(cluster.workers().getFirst());
        runSeconds(120);

        Log.Extent extent = last.extent();
        assertThat(extent.end()).isGreaterThan(fencedEnd);
        assertThat(extent.end() - extent.start()).as("records kept").isOne();
    }

    /** The worker restarts on a machine that is two hours ahead, with a broker that does not lead its journal. The third may be down. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneBrokerThatSharesAWorkersWrongClockDoesNotVouchForIt(boolean thirdAnswers) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        send("ann", now());
        runSeconds(2);
        String journal = Cluster.TOPICS.journal();
        cluster.kafka().grow(journal, 16);
        cluster.kafka().partitions(journal).getLast().stampByOwnClock(-2 * HOUR);
        if (!thirdAnswers) {
            cluster.kafka().partitions(journal).get(14).requireKeys();
        }

        cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(2 * HOUR));
        cluster.workers().forEach(Machine::kill);
        cluster.workers().forEach(cluster::boot);
        send("ann", now());
        runSeconds(60);
        assertThat(problems()).anyMatch(problem -> problem.contains("state expires by the time of day"));

        setWorkersClocks(0);
        send("bob", now());
        runSeconds(10);
        assertThat(published).containsExactly("out ann", "out bob");
    }

    /** The machine that the worker shares with its journal's broker is set two hours ahead, or was so when the worker started. */
    @ParameterizedTest
    @CsvSource({"false, true", "false, false", "true, true", "true, false"})
    void aWrongClockThatTheJournalsBrokerSharesExpiresNoStateAndFiresNoTimer(boolean restarts, boolean thirdAnswers) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        send("ann", now());
        runSeconds(2);
        cluster.kafka().grow(Cluster.TOPICS.journal(), 16);
        if (!thirdAnswers) {
            cluster.kafka().partitions(Cluster.TOPICS.journal()).get(14).requireKeys();
        }

        setSharedClock(2 * HOUR, restarts);
        runSeconds(5);
        send("ann", now());
        send("bob", now());
        runSeconds(30);
        if (restarts) {
            assertThat(published).containsExactly("out ann");
            assertThat(problems()).anyMatch(problem -> problem.contains("7200 s ahead of the brokers'"));
        } else {
            assertThat(published).containsExactly("out ann", "out bob");
        }

        setSharedClock(0, false);
        runSeconds(10);
        assertThat(published).containsExactly("out ann", "out bob");
        assertThat(problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClockThatTheJournalsBrokerSharesAndIsBehindShortensNoTimeToLive(boolean restarts) {
        start(TimeUnderFaultsTest::dropsRepeats, 0);
        cluster.kafka().grow(Cluster.TOPICS.journal(), 16);

        setSharedClock(-2 * HOUR, restarts);
        runSeconds(5);
        send("ann", now());
        runSeconds(20);
        setSharedClock(0, false);
        runSeconds(10);
        send("ann", now());
        runSeconds(10);

        assertThat(published).containsExactly("out ann");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrongClockThatTheJournalsBrokerSharesMakesNoEventLate(boolean restarts) {
        start(() -> timed(byField().idleAfter(Duration.ofSeconds(5))), 0);
        cluster.kafka().grow(Cluster.TOPICS.journal(), 16);

        setSharedClock(HOUR / 2, restarts);
        runSeconds(60);
        send("ann", now());
        runSeconds(2);

        assertThat(published).containsExactly("out ann");
    }

    /** Sets the clock of the workers, and of the broker that leads the partitions of the journal that are in use and its last. */
    private void setSharedClock(long skewMillis, boolean restarts) {
        List<SimPartition> journals = cluster.kafka().partitions(Cluster.TOPICS.journal());
        journals.subList(0, 13).forEach(partition -> partition.stampByOwnClock(-skewMillis));
        journals.getLast().stampByOwnClock(-skewMillis);
        setWorkersClocks(skewMillis);
        cluster.onWorkerStart((machine, _) -> machine.loop().setWallSkewMillis(skewMillis));
        if (restarts) {
            cluster.workers().forEach(Machine::kill);
            cluster.workers().forEach(cluster::boot);
        }
    }

    private static Job firesAfter(long millis) {
        return source().onFailure(OnFailure.DEAD_LETTER)
                .onTimer((key, _, context) -> context.emit(OUT, key, ""))
                .process((_, _, context) -> context.timers()
                        .set(Timer.inProcessingTime(context.timers().nowMillis() + millis)));
    }

    private static Job dropsRepeats() {
        return source().expiring(SEEN, Ttl.inProcessingTime(Duration.ofHours(1)))
                .onTimer((key, _, context) -> context.emit(OUT, "the timer of " + key, ""))
                .process((key, _, context) -> {
                    if (context.state(SEEN).get() == null) {
                        context.state(SEEN).set(true);
                        context.timers()
                                .set(Timer.inProcessingTime(context.timers().nowMillis() + HOUR));
                        context.emit(OUT, key, "");
                    }
                });
    }

    private Result<ReadAnswer> read(String key) {
        List<Result<ReadAnswer>> answers = new ArrayList<>();
        operator.client().read(Codecs.STRING.encode(key), false, answers::add);
        runSeconds(40);
        return answers.getFirst();
    }

    private void setWorkersClocks(long skewMillis) {
        cluster.workers().forEach(worker -> worker.loop().setWallSkewMillis(skewMillis));
    }
}
