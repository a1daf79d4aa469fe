package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.RangeStatus;
import dev.tidewater.engine.protocol.Wait;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers in processing time take their place among the events. */
class TimersAfterInputTest extends StagedSilences {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aTimerThatFellDueInAStopWaitsForTheEventsThatCancelIt(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        cluster.workers().forEach(Machine::kill);
        beatFor(25);
        cluster.workers().forEach(cluster::boot);
        beatFor(15);

        assertOnlyARealSilenceIsReported();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPauseOfTheWholeJobIsNotTakenForAnOutageOfItsInput(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        List<Runnable> resumes = cluster.machines().stream()
                .map(machine -> machine.loop().pause())
                .toList();
        beatFor(60);
        resumes.forEach(Runnable::run);
        beatFor(15);

        assertOnlyARealSilenceIsReported();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aTimerWaitsForABacklogOfOtherKeysHoweverLongThatTakes(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        nanosPerFirstCall = 5 * Timeline.MILLIS;
        IntStream.range(0, 12_000).forEach(i -> send("other " + i % 50, ECHO));
        beatFor(45);
        assertThat(linesWith("echo").size()).as("the backlog is still there").isBetween(1_000, 11_000);
        nanosPerFirstCall = 0;
        beatFor(10);

        assertOnlyARealSilenceIsReported();
    }

    /** The earlier stages keep up, so their marks are read while the heartbeats before them still wait behind the backlog. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTimerWaitsForTheBacklogBeforeAMarkThatHasBeenRead(int earlierStages) {
        startWith(earlierStages);
        beatFor(2);

        nanosPerLastCall = 5 * Timeline.MILLIS;
        IntStream.range(0, 4_000).forEach(i -> send("other " + i % 50, ECHO));
        beatFor(12);
        assertThat(linesWith("echo").size()).as("the backlog is still there").isBetween(500, 3_500);
        nanosPerLastCall = 0;
        beatFor(10);

        assertOnlyARealSilenceIsReported();
    }

    /** The worker stalls in the middle of a call, between reading the time and setting the timer. */
    @Test
    void aTimerThatFellDueWhileItsCallStalledStillWaitsForTheEventsThatCancelIt() {
        Service<String, Boolean> stall = Service.of("stall", _ -> {
            cluster.workers()
                    .forEach(worker -> world.timeline()
                            .after(200 * Timeline.MILLIS, worker.loop().pause()));
            return true;
        });
        jobs = _ -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, "silent"))
                .process((key, wish, context) -> {
                    if (wish == HEARTBEAT) {
                        context.state(DUE).set(context.timers().nowMillis() + 100);
                        var _ = context.call(stall, key);
                        context.timers()
                                .set(Timer.inProcessingTime(context.state(DUE).orElse(0L)));
                    } else {
                        context.timers()
                                .cancel(Timer.inProcessingTime(
                                        context.state(DUE).orElse(0L)));
                    }
                });
        begin();

        send("cancelled", HEARTBEAT);
        send("cancelled", ECHO);
        send("left", HEARTBEAT);
        runSeconds(5);

        assertThat(linesWith("silent")).containsExactly("silent left");
    }

    @Test
    void aTimerWaitsForWhatTheOverdueTimersOfEarlierStagesSend() {
        Output<String, Long> beats = Output.internal("beats", Codecs.STRING, Codecs.LONG);
        jobs = spend -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .writing(beats)
                .onTimer((key, _, context) -> {
                    spend.accept(10 * Timeline.MILLIS);
                    context.emit(beats, key, HEARTBEAT);
                    onEvent(key, REPEAT_WITH_A_DELAY, context);
                })
                .process(StagedSilences::onEvent)
                .then(Job.reading(beats).writing(OUT).onTimer(this::onTimer).process(StagedSilences::onEvent));
        begin();
        IntStream.range(0, DEVICES).forEach(device -> send("device " + device, REPEAT_WITH_A_DELAY));
        runSeconds(3);

        cluster.workers().forEach(Machine::kill);
        runSeconds(25);
        cluster.workers().forEach(cluster::boot);
        runSeconds(15);

        assertThat(status().ranges()).allMatch(range -> range.lag() >= 0 && range.offset() > 0);
        assertThat(lines).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void inAJobThatKeepsUpATimerGoesBeforeAnEventThatComesJustAfterIt(int earlierStages) {
        startWith(earlierStages);
        send("ann", HEARTBEAT);
        world.timeline().runFor((QUIET_MILLIS + 250) * Timeline.MILLIS);
        send("ann", HEARTBEAT);
        runSeconds(1);

        assertThat(lines).containsExactly("silent ann");
    }

    @Test
    void aLaterStagesTimersFireWhileThereIsNoController() {
        startWith(2);
        send("ann", HEARTBEAT);
        runSeconds(1);

        cluster.controllers().forEach(Machine::kill);
        runSeconds(5);

        assertThat(lines).containsExactly("silent ann");
    }

    @Test
    void anEarlierStageThatIsBlockedHoldsTimersAndTheStatusSaysSo() {
        startWith(1);
        beatFor(2);

        isFirstStageBroken = true;
        beatFor(60);
        assertThat(status().ranges()).extracting(RangeStatus::waitsFor).contains(Optional.of(Wait.EARLIER_STAGE));
        isFirstStageBroken = false;
        beatFor(10);

        assertOnlyARealSilenceIsReported();
    }

    @Test
    void aTimerThatWasDueWhenSetFiresBeforeItsKeysNextEventEvenOnANewOwner() {
        startWith(0);
        send("ann", HEARTBEAT);
        runSeconds(1);
        brokenTimer = "at once";
        send("ann", TIMER_AT_ONCE);
        // Kafka has it before the timer is set, so that a timer which waited for the input would come second.
        send("ann", ECHO);
        runSeconds(1);
        cluster.workers().forEach(Machine::kill);
        brokenTimer = "";
        runSeconds(10);
        send("ann", TIMER_AT_ONCE);
        send("ann", ECHO);

        cluster.workers().forEach(cluster::boot);
        runSeconds(15);

        assertThat(lines).containsExactly("at once ann", "echo ann", "silent ann", "at once ann", "echo ann");
    }

    /** The time of day moves on within a turn, or each call takes a whole turn. */
    @ParameterizedTest
    @ValueSource(longs = {200_000, 2_000_000})
    void aTimerThatIsSetForThePresentFiresBeforeAnEventThatWasReadEarlier(long nanosPerCall) {
        startWith(0);
        nanosPerFirstCall = nanosPerCall;

        for (int device = 0; device < DEVICES; device++) {
            for (long wish : List.of(HEARTBEAT, TIMER_AT_ONCE, ECHO, TIMER_AT_ONCE, ECHO)) {
                send("device " + device, wish);
            }
        }
        runSeconds(3);

        for (int device = 0; device < DEVICES; device++) {
            String key = " device " + device;
            assertThat(lines.stream().filter(line -> line.endsWith(key)))
                    .containsExactly("at once" + key, "echo" + key, "at once" + key, "echo" + key);
        }
    }

    /** Simulated time stands still in a step, so the call moves the clocks on. Its timer is then later than the turn in which the next event runs. */
    @Test
    void aTimerForAPresentThatBeganWithinTheTurnFiresBeforeItsKeysNextEvent() {
        jobs = _ -> Job.reading("in", Codecs.STRING, Codecs.LONG)
                .writing(OUT)
                .onTimer(this::onTimer)
                .process((key, wish, context) -> {
                    if (wish == TIMER_AT_ONCE) {
                        long beganMillis = context.timers().nowMillis();
                        brokersSkewMillis += 5;
                        cluster.workers().forEach(worker -> worker.loop().setWallSkewMillis(brokersSkewMillis));
                        assertThat(context.timers().nowMillis()).isGreaterThan(beganMillis);
                    }
                    onEvent(key, wish, context);
                });
        begin();
        // No later call has to wait for its key to be loaded.
        send("ann", ECHO);
        runSeconds(1);
        lines.clear();

        // One batch, so that they are read together.
        List<Entry> batch = Stream.of(TIMER_AT_ONCE, ECHO, TIMER_AT_ONCE, ECHO)
                .map(wish -> new Entry(Codecs.STRING.encode("ann"), Codecs.LONG.encode(wish), List.of()))
                .toList();
        var _ = cluster.kafka()
                .partitions("in")
                .get(scenario.partitionOf("ann"))
                .produce(batch, now(), 0);
        runSeconds(1);

        assertThat(lines).containsExactly("at once ann", "echo ann", "at once ann", "echo ann");
    }

    @Test
    void aTimerThatIsPassedByOneThatWasDueWhenSetIsNotDeletedWithIt() {
        startWith(1);
        send("ann", HEARTBEAT);
        runSeconds(1);
        Runnable mend = cluster.kafka().takeOffline("in");
        runSeconds(6);
        send("ann", TIMER_AT_ONCE);
        send("ann", ECHO);
        brokenTimer = "silent";
        mend.run();
        runSeconds(5);
        assertThat(lines).containsExactly("at once ann", "echo ann");

        cluster.workers().forEach(Machine::kill);
        brokenTimer = "";
        cluster.workers().forEach(cluster::boot);
        runSeconds(15);

        assertThat(lines).containsExactly("at once ann", "echo ann", "silent ann");
    }

    @ParameterizedTest
    @ValueSource(longs = {REPEAT_WITH_A_DELAY, REPEAT_AT_A_RATE})
    void timersThatNeedMoreThanAWholeWorkerStarveNoEvent(long kind) {
        startWith(0);
        IntStream.range(0, 600).forEach(key -> send("key " + key, kind));
        runSeconds(2);

        nanosPerTimer = 2 * Timeline.MILLIS;
        for (int tenth = 0; tenth < 300; tenth++) {
            send("key " + tenth, ECHO);
            world.timeline().runFor(100 * Timeline.MILLIS);
        }

        assertThat(linesWith("echo").size()).isGreaterThan(200);
    }

    @Test
    void belowItsLevelTimersKeepTheirOldOrderAndARunningRangeTakesUpTheNewOne() {
        pinnedLevel = OptionalInt.of(2);
        startWith(1);
        send("ann", HEARTBEAT);
        runSeconds(1);
        Runnable mend = cluster.kafka().takeOffline("in");
        runSeconds(6);
        assertThat(lines).containsExactly("silent ann");
        mend.run();
        lines.clear();
        beatFor(3);

        cluster.raiseFeatureLevel(operator.client());
        beatFor(10);
        mend = cluster.kafka().takeOffline("in");
        beatFor(10);
        mend.run();
        beatFor(3);

        assertOnlyARealSilenceIsReported();
    }
}
