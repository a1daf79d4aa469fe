package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.api.Timer;
import dev.tidewater.api.Ttl;
import dev.tidewater.api.ValueSpec;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.Windows;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What an upgrade has given up never shows again. */
class AbandonedStateTest {
    private static final Output<String, String> OUT = Output.appends("out", Codecs.STRING, Codecs.STRING);
    private static final ValueSpec<String> PLAN = new ValueSpec<>("plan", Codecs.STRING);

    /** It is named as the states of the operator are, so the names alone do not show that the timers are left over. */
    private static final ValueSpec<String> NAMESAKE = new ValueSpec<>("silence.due", Codecs.STRING);

    private static final List<String> OF_TIME_ORDER =
            List.of("silence.waiting", "silence.waiting-counts", "silence.waiting-sorted");

    private final AtomicReference<Supplier<Job>> code = new AtomicReference<>();

    @Test
    void aFunctionIsNotGivenTheTimersOfTheTimeOrderThatWasBeforeIt() {
        assertThat(afterTimeOrderGivesWayTo(() -> silence(false))).isEmpty();
    }

    @Test
    void aPlainStageIsNotGivenTheTimersOfTheOperatorThatItReplaced() {
        assertThat(afterTimeOrderGivesWayTo(() -> timed().writing(OUT)
                        .onTimer((key, _, context) -> context.emit(OUT, key, "a timer"))
                        .process((_, _, _) -> {})))
                .isEmpty();
    }

    @Test
    void norIfItKeepsAStateThatIsNamedAfterThatOperator() {
        assertThat(afterTimeOrderGivesWayTo(() -> timed().keeping(NAMESAKE)
                        .writing(OUT)
                        .onTimer((key, _, context) -> context.emit(OUT, key, "a timer"))
                        .process((_, _, _) -> {})))
                .isEmpty();
    }

    @Test
    void aSlidingWindowIsNotClosedTwiceByTheTimerOfAnEarlierOperatorOfItsName() {
        JobHarness harness = start(() -> silence(true));
        send(harness, "1999");
        OF_TIME_ORDER.forEach(harness::abandonState);
        code.set(() -> {
            Pipeline pipeline = new Pipeline();
            pipeline.from(timed().keeping(NAMESAKE))
                    .byKey()
                    .window(Windows.sliding(Duration.ofSeconds(2), Duration.ofSeconds(1)))
                    .aggregate("silence", Aggregate.count())
                    .map(window -> window.startMillis() + ": " + window.value())
                    .to(OUT);
            return pipeline.job();
        });

        List.of("500", "1500", "20000").forEach(millis -> send(harness, millis));

        assertThat(results(harness)).containsExactly("-1000: 1", "0: 2", "1000: 1");
    }

    @Test
    void aFunctionIsNotGivenTheTimersOfATimeToLiveThatWasTakenAway() {
        JobHarness harness = start(() -> plans(true));
        send(harness, "gold");

        harness.abandonState("plan.ttl");
        code.set(() -> plans(false));
        harness.advance(Duration.ofDays(5));

        assertThat(results(harness)).containsExactly("nothing>gold");
    }

    @Test
    void aStateThatWasAbandonedCannotBeDeclaredAgain() {
        JobHarness harness = start(() -> plans(false));
        send(harness, "gold");
        harness.abandonState("plan");
        code.set(() -> plans(true));
        send(harness, "cancelled");
        assertThat(results(harness)).containsExactly("nothing>gold", "nothing>cancelled");

        harness.abandonState("plan.ttl");
        code.set(() -> plans(false));

        assertThatThrownBy(() -> send(harness, "basic")).hasMessageContaining("'plan', which was given up");
    }

    private List<String> afterTimeOrderGivesWayTo(Supplier<Job> next) {
        JobHarness harness = start(() -> silence(true));
        send(harness, "1000");
        OF_TIME_ORDER.forEach(harness::abandonState);
        harness.abandonState(NAMESAKE.name());
        code.set(next);
        send(harness, "10000");
        return results(harness);
    }

    private JobHarness start(Supplier<Job> first) {
        code.set(first);
        return JobHarness.start(() -> code.get().get(), Disruption.MOVE, 1);
    }

    private static void send(JobHarness harness, String value) {
        harness.input("in", Codecs.STRING, Codecs.STRING).send("ann", value);
    }

    private static List<String> results(JobHarness harness) {
        return harness.take(OUT).stream().map(Map.Entry::getValue).toList();
    }

    private static Stage.Builder<String, String> timed() {
        return Job.reading("in", Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ofSeconds(5))
                        .lateTo("late"));
    }

    private static Job silence(boolean inTimeOrder) {
        Pipeline pipeline = new Pipeline();
        KeyedFlow<String, String> orders =
                pipeline.from(timed().keeping(NAMESAKE)).byKey();
        (inTimeOrder ? orders.inTimeOrder() : orders)
                .process("silence", new ProcessFunction<String, String, String>() {
                    @Override
                    public void process(String key, String value, Context context, Consumer<String> out) {}

                    @Override
                    public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
                        out.accept("a timer");
                    }
                })
                .to(OUT);
        return pipeline.job();
    }

    private static Job plans(boolean expires) {
        Stage.Builder<String, String> stage = Job.reading("in", Codecs.STRING, Codecs.STRING);
        return (expires ? stage.expiring(PLAN, Ttl.inProcessingTime(Duration.ofDays(1))) : stage.keeping(PLAN))
                .writing(OUT)
                .onTimer((key, _, context) -> context.emit(OUT, key, "a timer"))
                .process((key, next, context) -> {
                    context.emit(OUT, key, context.state(PLAN).orElse("nothing") + ">" + next);
                    context.state(PLAN).set(next);
                });
    }
}
