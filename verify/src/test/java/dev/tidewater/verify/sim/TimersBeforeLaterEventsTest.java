package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.protocol.Command;
import dev.tidewater.verify.sim.world.Timeline;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * An order falls due each second. Every other one is paid just before that, and the rest 0.6 s too late. The job must report exactly the
 * latter, however late it comes to them.
 */
class TimersBeforeLaterEventsTest extends StagedSilences {
    private static final Output<String, Long> HOP = Output.internal("hop", Codecs.STRING, Codecs.LONG);
    private static final long PAYMENT = 0;
    private static final String MISSED = "could not find the following elements";

    private int orders;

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

        KnownBug.expectFailure("SX2", MISSED, this::assertOnlyTheLateOnesAreReported);
    }

    @Test
    void inABacklogOfMinutes() {
        beginWithOrders(240, 0);
        fallBehind(245);
        runSeconds(270);

        KnownBug.expectFailure("SX3", MISSED, this::assertOnlyTheLateOnesAreReported);
    }

    @Test
    void inALaterStageWhileOneOfItsSendersIsBehind() {
        beginWithOrders(20, 1);
        IntStream.range(0, 1_500).forEach(_ -> send(keysOf(0).getFirst(), ECHO));
        nanosPerFirstCall = 20 * Timeline.MILLIS;
        runSeconds(50);

        KnownBug.expectFailure("SX2a", MISSED, this::assertOnlyTheLateOnesAreReported);
    }

    private void fallBehind(int seconds) {
        nanosPerFirstCall = 20 * Timeline.MILLIS;
        IntStream.range(0, 50 * seconds).forEach(i -> send("other " + i % 50, ECHO));
    }

    private void assertOnlyTheLateOnesAreReported() {
        List<String> late = IntStream.range(0, orders)
                .filter(order -> order % 2 == 0)
                .mapToObj(order -> "unpaid order " + order)
                .toList();
        if (!late.containsAll(lines)) {
            throw new IllegalStateException("an order that was paid in time is among " + lines);
        }
        assertThat(lines).containsExactlyInAnyOrderElementsOf(late);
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
            world.timeline()
                    .after((dueInMillis + (order % 2 == 0 ? 600 : -50)) * Timeline.MILLIS, () -> send(key, PAYMENT));
        }
        // Others' records move the partitions' ends all the time.
        for (long millis = 0; millis < 1_000L * count; millis += 40) {
            String key = "other " + millis % 2_000;
            world.timeline().after(millis * Timeline.MILLIS, () -> send(key, PAYMENT));
        }
        runSeconds(1);
    }

    private Job deadlines(Stage.Builder<String, Long> stage, LongConsumer spend) {
        return stage.writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, "unpaid"))
                .process((_, value, context) -> {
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
