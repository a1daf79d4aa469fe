package dev.tidewater.testkit;

import static dev.tidewater.testkit.OperatedJob.timed;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Timer;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Either;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.ProcessFunction;
import dev.tidewater.api.flow.UpdatingWindowedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.protocol.CallSite;
import dev.tidewater.engine.protocol.Remedy;
import dev.tidewater.engine.protocol.RemedyAnswer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A skip of an operator's timer gives up one record or result, and what follows goes on. */
class SkipsInOperatorsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 700})
    void aJoinAsOfKeepsTheOtherRecordsAndTheChangeOfThatInstant(int others) {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("orders", 0))
                .byKey()
                .joinAsOf(
                        "priced", pipeline.table(timed("plans", 0)), (order, plan) -> sound(order) + plan.orElse("")));
        List<String> sound = IntStream.range(0, others).mapToObj(i -> "o" + i).toList();
        List<String> orders = new ArrayList<>(sound);
        orders.add(others / 2, "bad");
        job.send("plans", 0, " basic");
        job.send("plans", 10, " gold");
        job.send("plans", 99, "");
        job.send("orders", 10, orders.toArray(String[]::new));
        job.send("orders", 20, "last");
        job.send("orders", 99, "");

        job.skipWhatBlocks();

        orders.remove("bad");
        orders.add("last");
        assertThat(job.valuesIn("out"))
                .isEqualTo(orders.stream().map(order -> order + " gold").toList());
        assertThat(job.valuesIn("dead")).singleElement().asString().endsWith("bad");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachBadRecordTakesItsOwnSkipAndTheInstantsTimerComesAfterThem(boolean isChained) {
        OperatedJob job = ringing(isChained);
        job.send("in", 10, "a", "bad1", "bad2", "c");
        job.send("in", 99, "");

        job.skipWhatBlocks();
        assertThat(job.valuesIn("dead")).containsExactly("bad1");
        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("set@1", "a@10", "c@10", "rang@10");
        assertThat(job.valuesIn("dead")).containsExactly("bad1", "bad2");
    }

    @Test
    void anOuterJoinGivesUpOnlyTheLoneRecordThatFails() {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("orders", 0))
                .byKey()
                .leftIntervalJoin(
                        "paid",
                        pipeline.from(timed("payments", 0)).byKey(),
                        Duration.ZERO,
                        Duration.ofMillis(5),
                        (order, _) -> sound(order)));
        job.send("orders", 10, "a", "bad", "c");
        job.send("orders", 99, "");
        job.send("payments", 99, "");

        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("a", "c");
    }

    @Test
    void aRecordBeforeTheBadOneCanStillCancelTheSkippedTimer() {
        OperatedJob job = ringing(false);
        job.send("in", 10, "abort", "bad");
        job.send("in", 99, "");

        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("set@1", "abort@10");
    }

    @ParameterizedTest
    @CsvSource({"abad, abadc", "abadc, abad"})
    void aWindowThatCannotMergeGivesUpOnlyTheResultOfAHeldRecord(String refused, String given) {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("in", 1_000))
                .byKey()
                .connect(pipeline.from(timed("slow", 0)).byKey())
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .aggregate(
                        "all",
                        Aggregate.<Either<String, String>, String>of(
                                Codecs.STRING, () -> "", (soFar, next) -> soFar + next.fold(text -> text, _ -> "")))
                .map(update -> sound(update.value().equals(refused) ? "bad" : update.value())));
        job.send("in", 10, "a");
        job.send("in", 500, "");
        job.send("in", 20, "bad", "c");
        job.send("slow", 500, "");
        job.skipWhatBlocks();
        job.send("in", 30, "d");

        assertThat(job.valuesIn("out")).containsExactly("a", given, "abadcd");
    }

    @Test
    void aWindowGivesUpOnlyTheCorrectionThatItCannotMerge() {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("in", 1_000))
                .byKey()
                .connect(pipeline.from(timed("slow", 0)).byKey())
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .aggregate(
                        "all",
                        Aggregate.<Either<String, String>, String>of(
                                        Codecs.STRING,
                                        () -> "",
                                        (soFar, next) -> soFar + next.fold(text -> text, _ -> ""))
                                .merging((soFar, next) -> soFar + sound(next)))
                .map(update -> update.value()));
        job.send("in", 10, "a");
        job.send("in", 500, "");
        job.send("in", 20, "bad", "c");
        job.send("slow", 500, "");
        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("a", "ac");
        assertThat(job.valuesIn("dead")).containsExactly("bad");
    }

    @Test
    void theCorrectionsAfterASkippedOneDoNotShowLaterRecords() {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("in", 1_000))
                .byKey()
                .connect(pipeline.from(timed("slow", 0)).byKey())
                .window(Windows.tumbling(Duration.ofMillis(100)))
                .withUpdates()
                .aggregate(
                        "all",
                        Aggregate.<Either<String, String>, String>of(
                                Codecs.STRING, () -> "", (soFar, next) -> soFar + next.fold(text -> text, _ -> "")))
                .map(update -> update.revision() == 2 ? sound(update.value()) : update.value()));
        job.send("in", 10, "b");
        job.send("in", 500, "");
        job.send("in", 20, "ad", "c", "e");
        job.send("slow", 500, "");
        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("b", "bc", "badce");
    }

    @Test
    void anIntervalJoinPairsTheNextRecordFromItsFirstPartner() {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("left", 0))
                .byKey()
                .intervalJoin(
                        "paired",
                        pipeline.from(timed("right", 0)).byKey(),
                        Duration.ZERO,
                        Duration.ofMillis(20),
                        (left, right) -> left.equals("599") ? sound(right) : right));
        job.send("left", 1, IntStream.range(0, 600).mapToObj(String::valueOf).toArray(String[]::new));
        job.send("right", 10, "bad", "good");
        List.of("left", "right").forEach(topic -> job.send(topic, 99, ""));

        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).filteredOn("good"::equals).hasSize(600);
    }

    @Test
    void anErasureOfThatInstantStillTakesEffect() {
        OperatedJob job = new OperatedJob(pipeline -> pipeline.from(timed("in", 0))
                .byKey()
                .erasedBy(pipeline.table(timed("customers", 0)))
                .reduce("all", (soFar, value) -> soFar + sound(value)));
        job.send("in", 1, "old");
        job.send("in", 10, "bad");
        job.send("in", 20, "new");
        job.send("customers", 10, (String) null);
        List.of("in", "customers").forEach(topic -> job.send(topic, 99, ""));

        job.skipWhatBlocks();

        assertThat(job.valuesIn("out")).containsExactly("old", "new");
    }

    @Test
    void aWindowIsCorrectedAfterItsCloseWasSkipped() {
        OperatedJob job = billing(UnaryOperator.identity());
        job.send("in", 150, "0");

        job.skipWhatBlocks();
        job.send("in", 2, "100", "20");

        assertThat(job.valuesIn("out")).containsExactly("CORRECTION 1: none to 95", "CORRECTION 2: 95 to 115");
        assertThat(job.valuesIn("dead")).hasSize(1);
    }

    @Test
    void earlyResultsGoOnAfterOneWasSkipped() {
        OperatedJob job = billing(windows -> windows.earlyEvery(Duration.ofSeconds(1)));

        job.skipWhatBlocks();
        job.send("in", 2, "100", "20");

        assertThat(job.valuesIn("out")).containsExactly("EARLY 1: none to 115");
    }

    @Test
    void aSkipWaitsForTheLevelAtWhichItLosesNothingElse() {
        OperatedJob job = new OperatedJob(
                pipeline -> pipeline.from(timed("in", 0)).byKey().inTimeOrder().process("ring", new Ringing()),
                Optional.of(1));
        job.send("in", 10, "bad", "good");
        job.send("in", 99, "");

        job.skipWhatBlocks();
        assertThat(job.blocked()).isNotEmpty();
        job.client.remedy(new Remedy.RaiseFeatureLevel(Optional.empty()), true, _ -> {});
        job.nodes.pass(Duration.ofSeconds(10));

        assertThat(job.valuesIn("out")).containsExactly("good@10");
    }

    @Test
    void aForcedSkipOfATimerIsNotTakenTwice() {
        OperatedJob job = billing(windows -> windows.earlyEvery(Duration.ofSeconds(1)));
        CallSite site = job.blocked().getFirst();

        assertThat(job.skip(site, true)).isEqualTo(RemedyAnswer.Kind.APPLIED);
        assertThat(job.skip(site, true)).isEqualTo(RemedyAnswer.Kind.REFUSED);
    }

    /** Its first window begins with a negative sum, for which it throws. */
    private static OperatedJob billing(UnaryOperator<UpdatingWindowedFlow<String, String>> early) {
        OperatedJob job = new OperatedJob(pipeline -> early.apply(pipeline.from(timed("in", 1000))
                        .byKey()
                        .window(Windows.tumbling(Duration.ofMillis(100)))
                        .withUpdates())
                .aggregate("bill", Aggregate.sum(Long::parseLong))
                .map(bill -> sound(
                        bill.value() < 0
                                ? "bad"
                                : "%s %d: %s to %d"
                                        .formatted(
                                                bill.kind(),
                                                bill.revision(),
                                                bill.previous()
                                                        .map(String::valueOf)
                                                        .orElse("none"),
                                                bill.value()))));
        job.send("in", 1, "-5");
        return job;
    }

    /** It begins with a timer at 10 ms, whose empty tag sorts before that of the timer which releases records. */
    private static OperatedJob ringing(boolean isChained) {
        OperatedJob job = new OperatedJob(pipeline -> {
            KeyedFlow<String, String> in = pipeline.from(timed("in", 0)).byKey();
            return (isChained ? in.reduce("last", (_, value) -> value).chained() : in)
                    .inTimeOrder()
                    .process("ring", new Ringing());
        });
        job.send("in", 1, "set");
        return job;
    }

    private static final class Ringing implements ProcessFunction<String, String, String> {
        @Override
        public void process(String key, String value, Context context, Consumer<String> out) {
            out.accept(value + "@" + context.timestampMillis());
            if (sound(value).equals("set")) {
                context.timers().set(Timer.inEventTime(10));
            } else if (value.equals("abort")) {
                context.timers().cancel(Timer.inEventTime(10));
            }
        }

        @Override
        public void onTimer(String key, Timer timer, Context context, Consumer<String> out) {
            out.accept("rang@" + context.timestampMillis());
        }
    }

    private static String sound(String value) {
        if (value.startsWith("bad")) {
            throw new IllegalStateException("not this one");
        }
        return value;
    }
}
