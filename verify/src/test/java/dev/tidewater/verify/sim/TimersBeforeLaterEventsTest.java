package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Service;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import dev.tidewater.verify.sim.world.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An order falls due each second. Every other one is paid just before that, and the rest 0.6 s too late. The job must report exactly the
 * latter, however late it comes to them.
 */
class TimersBeforeLaterEventsTest extends StagedSilences {
    private static final Output<String, Long> HOP = Output.internal("hop", Codecs.STRING, Codecs.LONG);
    private static final long PAYMENT = 0;
    private static final String MISSED = "the orders that were paid too late";
    private static final Service<String, Boolean> BANK = Service.of("bank", _ -> true);

    private int orders;
    private boolean asksAService;

    @Test
    void inCalm() {
        beginWithOrders(20, 0);
        runSeconds(25);

        assertOnlyTheLateOnesAreReported();
    }

    @Test
    void afterARescaleInABacklog() {
        beginWithOrders(20, 0);
        fallBehind(30);
        runSeconds(12);
        operator.client().command(new Command.Rescale(2), _ -> {});
        runSeconds(40);

        assertOnlyTheLateOnesAreReported();
    }

    @Test
    void inABacklogOfMinutes() {
        beginWithOrders(240, 0);
        fallBehind(245);
        runSeconds(270);

        assertOnlyTheLateOnesAreReported();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterTheWorkersWereAway(boolean isAPause) {
        beginWithOrders(20, 0);
        List<Runnable> returns = cluster.workers().stream()
                .map(worker -> isAPause ? worker.loop().pause() : kill(worker))
                .toList();
        runSeconds(25);
        returns.forEach(Runnable::run);
        runSeconds(15);

        assertOnlyTheLateOnesAreReported();
    }

    @Test
    void whileEventsAreStartedAheadOfOneThatWaitsForAService() {
        alsoPrepare = each -> new SteadyServices(each).answerAfter(Duration.ofMillis(100));
        beginWithOrders(20, 0);
        asksAService = true;
        awayFor(25);

        assertOnlyTheLateOnesAreReported();
    }

    /** An idle job's last tick is old, and the one that ends the quiet is written only after the record. */
    @Test
    void whenTheOnlyLaterEventComesJustAsAWorkerReturns() {
        startWith(0);
        send("ann", HEARTBEAT);

        // Each round meets the ticks at another phase.
        for (int round = 1; round <= 3; round++) {
            world.timeline().runFor(4_900 * Timeline.MILLIS);
            List<Runnable> resumes = pauseWorkers();
            world.timeline().runFor(830 * Timeline.MILLIS);
            send("ann", HEARTBEAT);
            resumes.forEach(Runnable::run);
        }
        runSeconds(2);

        assertThat(lines).containsExactly("silent ann", "silent ann", "silent ann");
    }

    /** The new leader's clock, and so the job's, is far ahead of the time of day. */
    @Test
    void withAControllerWhoseClockIsAhead() {
        beginWithOrders(30, 0);
        cluster.controllers().forEach(controller -> {
            controller.kill();
            cluster.boot(controller);
            controller.loop().setWallSkewMillis(600_000);
        });
        awayFor(35);

        assertNoneThatWasPaidInTimeIsReported();
        assertThat(lines).contains("unpaid order 20", "unpaid order 28");
    }

    /** The ticks show the old partitions' ends, but the payments go to another, of which the workers are slow to hear. */
    @Test
    void noneThatWasPaidInTimeIsReportedAfterAGrowth() {
        List<String> failing = new ArrayList<>();
        alsoPrepare = each -> each.tap((machine, ports) -> each.controllers().contains(machine)
                ? ports
                : LogTap.around(ports, (name, _) -> !failing.contains(name)));
        beginWithOrders(20, 0);
        failing.addAll(List.of("exists", "isAnnounced", "describeTopic"));
        cluster.kafka().grow("in", 4);
        runSeconds(25);
        failing.clear();
        runSeconds(10);
        operator.client().remedy(new Remedy.FollowInput("in", List.of(4)), true, _ -> {});
        runSeconds(10);

        assertNoneThatWasPaidInTimeIsReported();
        assertThat(status().ranges()).allMatch(range -> range.lag() == 0);
    }

    /** A job that had no ticks before may lack the right to them, or the topic. */
    @Test
    void eventsDoNotWaitForTicksThatKafkaRefuses() {
        alsoPrepare = each -> each.tap((_, ports) -> LogTap.denying(ports, (_, arguments) -> concernsTicks(arguments)));
        startWith(0);
        send("ann", HEARTBEAT);
        runSeconds(1);

        List<Runnable> resumes = pauseWorkers();
        runSeconds(6);
        send("ann", ECHO);
        resumes.forEach(Runnable::run);
        runSeconds(6);

        assertThat(lines).containsExactlyInAnyOrder("echo ann", "silent ann");
    }

    @Test
    void inALaterStageWhileOneOfItsSendersIsBehind() {
        beginWithOrders(20, 1);
        IntStream.range(0, 1_500).forEach(_ -> send(keysOf(0).getFirst(), ECHO));
        nanosPerFirstCall = 20 * Timeline.MILLIS;
        runSeconds(50);

        KnownBug.expectFailure("SX2a", MISSED, this::assertOnlyTheLateOnesAreReported);
    }

    private static boolean concernsTicks(Object[] arguments) {
        return arguments != null
                && arguments[0] instanceof Partition partition
                && partition.topic().equals(Cluster.TOPICS.ticks());
    }

    private List<Runnable> pauseWorkers() {
        return cluster.workers().stream().map(worker -> worker.loop().pause()).toList();
    }

    private Runnable kill(Machine worker) {
        worker.kill();
        return () -> cluster.boot(worker);
    }

    private void awayFor(int seconds) {
        List<Runnable> returns = cluster.workers().stream().map(this::kill).toList();
        runSeconds(seconds);
        returns.forEach(Runnable::run);
        runSeconds(20);
    }

    private void fallBehind(int seconds) {
        nanosPerFirstCall = 20 * Timeline.MILLIS;
        IntStream.range(0, 50 * seconds).forEach(i -> send("other " + i % 50, ECHO));
    }

    private void assertOnlyTheLateOnesAreReported() {
        assertNoneThatWasPaidInTimeIsReported();
        assertThat(lines).as(MISSED).containsExactlyInAnyOrderElementsOf(lateOnes());
    }

    private void assertNoneThatWasPaidInTimeIsReported() {
        assertThat(lines).isSubsetOf(lateOnes());
    }

    private List<String> lateOnes() {
        return IntStream.range(0, orders)
                .filter(order -> order % 2 == 0)
                .mapToObj(order -> "unpaid order " + order)
                .toList();
    }

    private void pay(String key) {
        produce(scenario.partitionOf(key, cluster.kafka().partitions("in").size()), key, PAYMENT, now());
    }

    private void beginWithOrders(int count, int earlierStages) {
        orders = count;
        jobs = spend -> earlierStages == 0
                ? deadlines(source.get(), spend)
                : source.get()
                        .writing(HOP)
                        .process((key, value, context) -> {
                            spend.accept(value == ECHO ? nanosPerFirstCall : 0);
                            context.emit(HOP, key, value);
                        })
                        .then(deadlines(Job.reading(HOP), _ -> {}));
        begin();
        for (int order = 0; order < count; order++) {
            String key = "order " + order;
            long dueInMillis = 3_000 + 1_000L * order;
            send(key, now() + dueInMillis);
            world.timeline().after((dueInMillis + (order % 2 == 0 ? 600 : -50)) * Timeline.MILLIS, () -> pay(key));
        }
        // Others' records move the partitions' ends all the time.
        for (long millis = 0; millis < 1_000L * count; millis += 40) {
            String key = "other " + millis % 2_000;
            world.timeline().after(millis * Timeline.MILLIS, () -> pay(key));
        }
        runSeconds(1);
    }

    private Job deadlines(Stage.Builder<String, Long> stage, LongConsumer spend) {
        return stage.writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, "unpaid"))
                .process((key, value, context) -> {
                    var _ = asksAService && context.call(BANK, key);
                    if (value == ECHO) {
                        spend.accept(nanosPerFirstCall);
                    } else if (value == PAYMENT) {
                        context.timers()
                                .cancel(Timer.inProcessingTime(
                                        context.state(DUE).orElse(0L)));
                    } else {
                        context.state(DUE).set(value);
                        context.timers().set(Timer.inProcessingTime(value));
                    }
                });
    }
}
