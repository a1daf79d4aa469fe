package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedChange.BILLS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static dev.tidewater.verify.sim.world.Timeline.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BroadcastTable;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.engine.protocol.Message;
import dev.tidewater.engine.protocol.Request;
import dev.tidewater.engine.protocol.Settings;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.savepoint.Catalog;
import dev.tidewater.verify.sim.cluster.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trips and changes of their rate keep coming, so at any moment some trips wait for their turns. A savepoint must have none of them. */
class SavepointAtACommonTurnTest {
    private static final List<String> INPUTS = List.of("trips", "others");
    private static final BroadcastTable<String, String> RATES =
            new BroadcastTable<>("rates", Codecs.STRING, Codecs.STRING);
    private static final long TIMEOUT_NANOS = Settings.DEFAULTS.failureTimeout().toNanos();

    private final List<Message.Call> turnCalls = new ArrayList<>();
    private StagedChange job;
    private int trips;
    private Predicate<Message> isLost = _ -> false;
    private boolean hasLostOne;

    @Test
    void aLeaderThatDiesInTheCutStopsTheJobForOnlyOneTimeout() {
        start(twoInputs());
        saveUntil(false, SavepointAtACommonTurnTest::isPause);

        job.cluster.controllers().forEach(Machine::kill);
        job.world.timeline().runFor(TIMEOUT_NANOS);
        int before = job.bills.size();
        job.world.timeline().runFor(TIMEOUT_NANOS / 2);

        assertThat(job.bills.size()).isGreaterThan(before);
    }

    @Test
    void aCutIsMadeAgainIfTheSourcesHaveLostTheirLimit() throws IOException {
        start(twoInputs());
        saveUntil(
                false, message -> message instanceof Message.Call call && call.request() instanceof Request.RenewLimit);

        job.liftLimitOf(turnCalls.getLast());

        assertThat(savedRangesThatHoldRecords()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aNewLeaderCompletesAStop(int stoppedStages) throws IOException {
        start(twoInputs());
        saveUntil(true, message -> isCutOfAStop(message, stoppedStages));

        job.cluster.controllers().forEach(Machine::kill);
        job.world.timeline().runFor(2 * TIMEOUT_NANOS);
        job.cluster.controllers().forEach(job.cluster::boot);

        assertThat(savedRangesThatHoldRecords()).isZero();
    }

    @Test
    void soDoNewWorkers() throws IOException {
        start(twoInputs());
        saveUntil(true, message -> isCutOfAStop(message, 1));

        job.cluster.workers().forEach(Machine::kill);
        job.cluster.workers().forEach(job.cluster::boot);

        assertThat(savedRangesThatHoldRecords()).isZero();
    }

    @Test
    void aStopThatIsGivenUpLiftsItsLimit() {
        start(twoInputs());
        saveUntil(true, message -> isCutOfAStop(message, 1));
        isLost = message -> isCutOfAStop(message, 1);

        job.world.timeline().runFor(40 * TIMEOUT_NANOS);

        assertThat(job.bills.size()).isGreaterThan(trips - 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theFaresMayBeTheTableOfAJoin(boolean stops) throws IOException {
        Pipeline pipeline = new Pipeline();
        Flow<String, String> fares =
                priced(together(INPUTS.getFirst(), pipeline).reduce("last", (_, trip) -> trip));
        pipeline.from(Job.reading(INPUTS.getLast(), Codecs.STRING, Codecs.STRING))
                .byKey()
                .join("asked", fares.byKey(Codecs.STRING).asTable(), (question, _) -> question)
                .to(BILLS);
        start(pipeline.job());

        job.operator.client().save("", stops, _ -> {});

        assertThat(savedRangesThatHoldRecords()).isZero();
    }

    /** Nothing lags, but the new owner of the quiet input gives its senders time to reconnect, and the trips wait for that. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSavepointOutwaitsAQuietPartitionAfterAnOutage(boolean stops) throws IOException {
        Pipeline pipeline = new Pipeline();
        EventTime<String> idling = EventTime.<String>ofRecords(Duration.ZERO).idleAfter(Duration.ofSeconds(10));
        List<KeyedFlow<String, String>> inputs = Stream.of(INPUTS.getFirst(), "quiet")
                .map(topic -> pipeline.from(
                                Job.reading(topic, Codecs.STRING, Codecs.STRING).eventTime(idling))
                        .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING))
                .toList();
        pipeline.from(Job.reading(INPUTS.getLast(), Codecs.STRING, Codecs.STRING))
                .to(Output.appends("rest", Codecs.STRING, Codecs.STRING));
        priced(inputs.getFirst().connect(inputs.getLast()).process("met", new WithATimer()))
                .to(BILLS);
        start(pipeline.job());
        job.send("quiet", "key", "trip");
        job.world.timeline().runFor(60 * SECONDS);
        job.cluster.workers().forEach(Machine::kill);
        job.world.timeline().runFor(60 * SECONDS);
        job.cluster.workers().forEach(job.cluster::boot);
        job.world.timeline().runFor(10 * SECONDS);
        assertThat(job.bills.size()).as("the bills in the wait").isLessThan(trips / 2 - 100);

        job.operator.client().save("", stops, _ -> {});
        job.world.timeline().runFor(20 * SECONDS);

        assertThat(savedRangesThatHoldRecords()).isZero();
    }

    private record WithATimer() implements ProcessFunction<String, Either<String, String>, String> {
        @Override
        public void process(String key, Either<String, String> trip, Context context, Consumer<String> out) {
            context.timers().set(Timer.inEventTime(context.timestampMillis() + 1));
            out.accept("trip");
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {}
    }

    private void start(Job code) {
        job = new StagedChange(code, code);
        job.cluster.pinFeatureLevel(4);
        job.cluster.tap((_, ports) -> NetworkTap.around(ports, this::passes));
        job.start(2);
        sendFromNowOn();
        job.world.timeline().runFor(10 * SECONDS);
        assertThat(job.bills).isNotEmpty();
    }

    private void sendFromNowOn() {
        job.send(RATES.topic(), "rate", "" + trips);
        INPUTS.forEach(topic -> job.send(topic, "key" + trips % 7, "trip" + trips++));
        job.world.timeline().after(50 * MILLIS, this::sendFromNowOn);
    }

    /** That message is lost. */
    private void saveUntil(boolean stops, Predicate<Message> awaited) {
        isLost = awaited;
        job.operator.client().save("", stops, _ -> {});
        assertThat(job.world.timeline().runUntil(() -> hasLostOne, 60 * SECONDS))
                .isTrue();
        isLost = _ -> false;
    }

    private boolean passes(Message message) {
        if (message instanceof Message.Call call && call.request() instanceof Request.ReachTurn) {
            turnCalls.add(call);
        }
        boolean loses = isLost.test(message);
        hasLostOne |= loses;
        return !loses;
    }

    private static boolean isPause(Message message) {
        return message instanceof Message.Call call && call.request() instanceof Request.Cut cut && cut.pause();
    }

    private static boolean isCutOfAStop(Message message, int stoppedStages) {
        return message instanceof Message.Call call
                && call.request() instanceof Request.Cut cut
                && cut.stop().filter(stop -> stop.stages() == stoppedStages).isPresent();
    }

    private long savedRangesThatHoldRecords() throws IOException {
        job.world.timeline().runFor(40 * SECONDS);
        return new Catalog(job.cluster.store().connect("operator"))
                .list().getFirst().manifest().orElseThrow().parts().stream()
                        .flatMap(part -> part.broadcastPast().stream())
                        .filter(BroadcastPast::mayHoldRecords)
                        .count();
    }

    private static Job twoInputs() {
        Pipeline pipeline = new Pipeline();
        priced(together(INPUTS.getFirst(), pipeline)
                        .connect(together(INPUTS.getLast(), pipeline))
                        .process("met", (_, _, _, out) -> out.accept("trip")))
                .to(BILLS);
        return pipeline.job();
    }

    private static Flow<String, String> priced(Flow<String, String> trips) {
        return trips.join(RATES, _ -> "rate", (trip, rate) -> trip + " " + rate.orElse("none"));
    }

    private static KeyedFlow<String, String> together(String topic, Pipeline pipeline) {
        return pipeline.from(Job.reading(topic, Codecs.STRING, Codecs.STRING))
                .keyBy(_ -> "all", Codecs.STRING, Codecs.STRING);
    }
}
