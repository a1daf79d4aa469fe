package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedChange.BILLS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.controller.starts.InputStarts;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.port.Ports;
import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.problem.UpgradeProblem;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two inputs meet under one key before a broadcast lookup, so records wait there for their turns. A change of the graph moves the audit of
 * each record from one of the two stages to the other. A record that passed the old sender and the new receiver would have no audit, or two.
 */
class HeldThroughAChangeTest {
    private static final String SLOW = "slow";
    private static final String FAST = "fast";
    private static final BroadcastTable<String, String> RATES =
            new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING);

    /** The first code throws on it. */
    private static final String POISON = "poison";

    private final List<String> audits = new ArrayList<>();
    private final List<String> fares = new ArrayList<>();
    private StagedChange job;
    private int rate;

    /** What the leader has asked of the workers about turns. */
    private final List<Message.Call> calls = new ArrayList<>();

    private boolean isMended;
    private boolean isBehind;
    private boolean losesStops;
    private boolean hasLostAStop;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void behindABlockedSenderEachRecordGoesWhollyThroughOneGraph(boolean auditsFirst) {
        start(3, graph(auditsFirst, false));
        send(SLOW, POISON);
        holdFiveTrips();

        change(graph(!auditsFirst, true));

        assertThat(billsOf("audit")).containsExactlyInAnyOrderElementsOf(audits);
        assertThat(billsOf("fare")).hasSameSizeAs(fares);
    }

    @Test
    void theChangeWaitsForASlowSenderWhoseBacklogHasTheRowsOfItsOwnTime() {
        start(4, graph(false, false));
        Runnable mend = fallBehind("early");
        holdFiveTrips();

        offer(graph(true, true));
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_WAITING, "the same version of the broadcast tables");
        job.world.timeline().runFor(60 * SECONDS);
        assertThat(job.hasChanged()).isFalse();
        mend.run();

        awaitChange();
        assertAllIsRight();
    }

    @Test
    void whileTheTableIsQuietItWaitsForNobody() {
        start(4, graph(false, false));
        Runnable mend = fallBehind("early");

        change(graph(true, true));

        mend.run();
        job.world.timeline().runFor(30 * SECONDS);
        assertAllIsRight();
    }

    @Test
    void aSenderThatHearsOfTheStopLateTakesNoLaterRecordMeanwhile() {
        Runnable mend = partWaysBeforeTheStop(() -> {});

        job.world.timeline().runFor(5 * SECONDS);
        assertThat(job.hasChanged()).isTrue();
        mend.run();

        awaitChange();
        assertAllIsRight();
    }

    @Test
    void ifItHasLostItsLimitTheChangeIsCalledOff() {
        Runnable mend = partWaysBeforeTheStop(() -> job.liftLimitOf(calls.getLast()));

        job.world.timeline().runFor(5 * SECONDS);
        assertThat(job.hasChanged()).isFalse();
        mend.run();

        awaitChange();
        assertAllIsRight();
    }

    @Test
    void belowLevelFourNoWorkerIsAskedAboutTurns() throws IOException {
        start(3, graph(false, false));

        var _ = save(false);
        change(graph(true, true));

        assertThat(calls).isEmpty();
        assertAllIsRight();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavepointGivesASlowSenderTimeAndThenHasNoRecordInFlight(boolean stops) throws IOException {
        start(4, graph(false, false));
        Runnable mend = fallBehind("early");
        holdFiveTrips();
        job.world.timeline().after(SECONDS, mend);

        assertThat(save(stops).parts()).noneMatch(HeldThroughAChangeTest::holdsRecords);

        assertAllIsRight();
    }

    @Test
    void aSavepointDoesNotWaitLongAndTheJobGoesOn() throws IOException {
        start(4, graph(false, false));
        Runnable mend = fallBehind("early");
        holdFiveTrips();

        Savepoint saved = save(false);

        mend.run();
        job.world.timeline().runFor(30 * SECONDS);
        assertAllIsRight();
        KnownBug.expectFailure(
                "HL2",
                "mayHoldRecords=true",
                () -> assertThat(saved.parts()).noneMatch(HeldThroughAChangeTest::holdsRecords));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theChangeWaitsForABlockedSenderTooWhoseBacklogHasTheRowsOfItsOwnTime(boolean auditsFirst) {
        start(4, graph(auditsFirst, false));
        send(SLOW, POISON);
        holdFiveTrips();

        offer(graph(!auditsFirst, true));
        job.awaitProblem(UpgradeProblem.GRAPH_CHANGE_WAITING, "with the graph that it has");
        job.world.timeline().runFor(60 * SECONDS);
        assertThat(job.hasChanged()).isFalse();
        isMended = true;

        awaitChange();
        assertAllIsRight();
    }

    @Test
    void whileTheTableIsQuietTheNewGraphMayBeTheCure() {
        start(4, graph(true, false));
        send(SLOW, POISON);
        send(FAST, "trip");
        job.world.timeline().runFor(10 * SECONDS);

        change(graph(false, true));

        assertAllIsRight();
    }

    /** They wait for the slow input. */
    private void holdFiveTrips() {
        for (int i = 0; i < 5; i++) {
            raiseRate();
            send(FAST, "trip" + i);
        }
        job.world.timeline().runFor(5 * SECONDS);
        assertThat(billsOf("fare")).as("the fares while the records are held").hasSize(2);
    }

    private void start(int level, Job first) {
        job = new StagedChange(first, first);
        job.cluster.pinFeatureLevel(level);
        job.cluster.tap((_, ports) -> NetworkTap.around(withSlowInput(ports), this::passes));
        job.start(2);
        raiseRate();
        job.world.timeline().runFor(10 * SECONDS);
        send(SLOW, "first");
        send(FAST, "second");
        job.await("the first fares", () -> billsOf("fare").size() == 2);
    }

    /** No read of the slow input is answered until the answer is run. */
    private Runnable fallBehind(String trip) {
        send(SLOW, trip);
        isBehind = true;
        return () -> isBehind = false;
    }

    @SuppressWarnings("unchecked")
    private Ports withSlowInput(Ports ports) {
        return LogTap.through(ports, (_, method, arguments) -> {
            if (method.getName().equals("readOn")
                    && ((Partition) arguments[0]).topic().equals(SLOW)) {
                Consumer<Result<Records>> then = (Consumer<Result<Records>>) arguments[4];
                arguments[4] = (Consumer<Result<Records>>) answer -> unlessBehind(ports, () -> then.accept(answer));
            }
            return method.invoke(ports.log(), arguments);
        });
    }

    private void unlessBehind(Ports ports, Runnable action) {
        if (isBehind) {
            ports.loop().schedule(100 * MILLIS, () -> unlessBehind(ports, action));
        } else {
            action.run();
        }
    }

    /** Once the inputs are at one turn, and before the workers hear of the stop, the fast input gets a later record than the slow one. */
    private Runnable partWaysBeforeTheStop(Runnable first) {
        start(4, graph(false, false));
        losesStops = true;
        offer(graph(true, true));
        assertThat(job.world.timeline().runUntil(() -> hasLostAStop, 120 * SECONDS))
                .isTrue();
        first.run();
        Runnable mend = fallBehind("early");
        raiseRate();
        send(FAST, "late");
        job.world.timeline().runFor(500 * MILLIS);
        losesStops = false;
        return mend;
    }

    private boolean passes(Message message) {
        if (message instanceof Message.Call call && call.request() instanceof Request.ReachTurn) {
            calls.add(call);
        }
        boolean isLost = losesStops
                && message instanceof Message.Assignment assignment
                && assignment.stop().isPresent();
        hasLostAStop |= isLost;
        return !isLost;
    }

    private Savepoint save(boolean stops) throws IOException {
        job.operator.client().save("", stops, _ -> {});
        job.world.timeline().runFor(30 * SECONDS);
        return new Catalog(job.cluster.store().connect("operator"))
                .list()
                .getFirst()
                .manifest()
                .orElseThrow();
    }

    private static boolean holdsRecords(Checkpoint part) {
        return part.broadcastPast().filter(BroadcastPast::mayHoldRecords).isPresent();
    }

    private void change(Job next) {
        offer(next);
        awaitChange();
    }

    private void offer(Job next) {
        job.offer(next, List.of(), InputStarts.NONE, List.of("new1", "new2"));
    }

    private void awaitChange() {
        job.await("the change", job::hasChanged);
        job.world.timeline().runFor(30 * SECONDS);
    }

    private void assertAllIsRight() {
        assertThat(billsOf("audit")).containsExactlyInAnyOrderElementsOf(audits);
        assertThat(billsOf("fare")).containsExactlyInAnyOrderElementsOf(fares);
    }

    /** No record is sent so near to it that either rate would be right. */
    private void raiseRate() {
        job.world.timeline().runFor(500 * MILLIS);
        job.send(RATES.topic(), "rate", "" + ++rate);
        job.world.timeline().runFor(10 * MILLIS);
    }

    private void send(String topic, String trip) {
        audits.add("audit " + trip);
        fares.add("fare " + trip + " " + rate);
        job.send(topic, "key", trip);
    }

    private List<String> billsOf(String kind) {
        return job.bills.stream().filter(bill -> bill.startsWith(kind)).toList();
    }

    private Job graph(boolean auditsFirst, boolean isNew) {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> slow = tripsIn(SLOW, pipeline, isNew);
        Flow<String, String> fast = tripsIn(FAST, pipeline, isNew);
        Flow<String, String> arrived = together(slow)
                .connect(together(fast))
                .process(
                        "priced",
                        (_, trip, _, out) -> out.accept(
                                switch (trip) {
                                    case Either.Left<String, String>(String text) -> text;
                                    case Either.Right<String, String>(String text) -> text;
                                }));
        arrived.join(RATES, _ -> "rate", (trip, row) -> "fare " + trip + " " + row.orElse("none"))
                .to(BILLS);
        for (Flow<String, String> audited : auditsFirst ? List.of(slow, fast) : List.of(arrived)) {
            audited.map(trip -> "audit " + trip).to(BILLS);
        }
        if (isNew) {
            together(fast)
                    .aggregate("extra", Aggregate.count())
                    .map(count -> "count " + count)
                    .to(BILLS);
        }
        return pipeline.job();
    }

    private Flow<String, String> tripsIn(String topic, Pipeline pipeline, boolean isNew) {
        return pipeline.from(Job.reading(topic, Codecs.STRING, Codecs.STRING)).map(trip -> {
            if (trip.equals(POISON) && !isNew && !isMended) {
                throw new IllegalStateException("a bug");
            }
            return trip;
        });
    }

    private static KeyedFlow<String, String> together(Flow<String, String> trips) {
        return trips.keyBy(_ -> "all", Codecs.STRING, Codecs.STRING);
    }
}
