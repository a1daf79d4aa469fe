package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static dev.tidewater.testkit.flow.Rig.topic;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.testkit.Disruption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OuterIntervalJoinsTest {
    @ParameterizedTest
    @CsvSource({
        "NONE, -9, 14, 300",
        "NONE, 0, 0, 300",
        "NONE, 3, 8, 300",
        "NONE, -8, -1, 300",
        "NONE, -8, 0, 300",
        "NONE, 0, 9, 300",
        "MOVE, -9, 14, 30",
        "CRASH, -9, 14, 30"
    })
    void aRecordWithoutAPartnerComesOnceAtTheEndOfItsIntervalAndLeavesNoState(
            Disruption disruption, long lower, long upper, int count) {
        List<Rig.Event> events = Rig.events(5, count, "left", "right");
        Rig rig = outerJoin(disruption, lower, upper);
        List<String> wanted = new ArrayList<>();
        for (Rig.Event event : events) {
            boolean isLeft = event.topic().equals("left");
            List<Rig.Event> partners = events.stream()
                    .filter(other ->
                            other.key().equals(event.key()) && !other.topic().equals(event.topic()))
                    .filter(other -> {
                        long after = isLeft ? other.time() - event.time() : event.time() - other.time();
                        return lower <= after && after <= upper;
                    })
                    .toList();
            if (partners.isEmpty()) {
                wanted.add(event.key() + " " + (isLeft ? event.value() + "+" : "+" + event.value()) + " "
                        + (event.time() + Math.max(0, isLeft ? upper : -lower)));
            } else if (isLeft) {
                partners.forEach(other -> wanted.add(event.key() + " " + event.value() + "+" + other.value() + " "
                        + Math.max(event.time(), other.time())));
            }
        }

        rig.send(events).watermark(Rig.END_OF_TIME);

        assertThat(rig.results()).containsExactlyInAnyOrderElementsOf(wanted);
        assertThat(rig.cells("j", "k1", "j.left-unmatched") + rig.cells("j", "k1", "j.right-unmatched"))
                .isZero();
    }

    @Test
    void aLeftJoinWaitsForBothWatermarksAndDropsALoneRightRecord() {
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> pipeline.from(topic("left"))
                        .byKey()
                        .leftIntervalJoin(
                                "j",
                                pipeline.from(topic("right")).byKey(),
                                ofMillis(0),
                                ofMillis(50),
                                (left, right) -> left + "+" + right.orElse(""))
                        .to(OUT));

        rig.send("left", "k", "a", 100).send("right", "other", "b", 100).send("left", "~", "~", 9_000);
        rig.watermark(149);
        assertThat(rig.results()).isEmpty();
        rig.watermark(150);

        assertThat(rig.results()).containsExactly("k a+");
    }

    @Test
    void anInstantMayHaveMoreLoneRecordsThanOneCallCouldEmit() {
        Rig rig = outerJoin(Disruption.NONE, 0, 10);
        String large = "x".repeat(20_000);

        rig.harness.atOnce(() -> IntStream.range(0, 600).forEach(i -> {
            rig.send("left", "lone", i + large, 100);
            rig.send("left", "matched", "l" + i, 100);
        }));
        rig.send("right", "matched", "r", 110).watermark(Rig.END_OF_TIME);

        List<String> results = rig.results();
        assertThat(results).hasSize(1_200).doesNotHaveDuplicates();
        assertThat(results).filteredOn(result -> result.startsWith("matched")).allMatch(it -> it.endsWith("+r 110"));
    }

    @Test
    void aRecordThatWaitsWhenAnUpgradeLengthensTheIntervalWaitsForTheNewOne() {
        AtomicLong intervalMillis = new AtomicLong(100);
        Rig rig = new Rig(Disruption.CRASH, leftJoinWithin(intervalMillis));
        rig.send("left", "paid", "order", 1_000)
                .send("left", "unpaid", "order", 1_000)
                .watermark(1_010);

        intervalMillis.set(400);
        rig.send("right", "other", "has the job upgraded", 1_050);
        assertThat(rig.watermark(1_200).results()).isEmpty();
        rig.send("right", "paid", "payment", 1_300).watermark(2_000);

        assertThat(rig.results()).containsExactly("paid order+payment", "unpaid order+");
    }

    @Test
    void oneThatWasReportedJustBeforeIsNotPairedAsWell() {
        AtomicLong intervalMillis = new AtomicLong(100);
        Rig rig = new Rig(Disruption.CRASH, leftJoinWithin(intervalMillis));
        rig.send("left", "k", "first", 1_000).send("left", "k", "second", 1_000).watermark(1_105);
        assertThat(rig.results()).containsExactly("k first+", "k second+");

        intervalMillis.set(400);
        rig.send("right", "other", "has the job upgraded", 1_110);
        rig.send("right", "k", "payment", 1_300).watermark(2_000);

        assertThat(rig.results()).noneMatch(result -> result.endsWith("payment"));
    }

    private static Consumer<Pipeline> leftJoinWithin(AtomicLong millis) {
        return pipeline -> pipeline.from(topic("left"))
                .byKey()
                .leftIntervalJoin(
                        "j",
                        pipeline.from(topic("right")).byKey(),
                        ofMillis(0),
                        ofMillis(millis.get()),
                        (left, right) -> left + "+" + right.orElse(""))
                .to(OUT);
    }

    private static Rig outerJoin(Disruption disruption, long lower, long upper) {
        return new Rig(disruption, 3, pipeline -> {
            Flow<String, String> joined = pipeline.from(topic("left"))
                    .byKey()
                    .outerIntervalJoin(
                            "j",
                            pipeline.from(topic("right")).byKey(),
                            ofMillis(lower),
                            ofMillis(upper),
                            (left, right) -> left.orElse("") + "+" + right.orElse(""));
            joined.byKey(Codecs.STRING)
                    .process(
                            "stamped",
                            (String _, String pair, Context context, Consumer<String> out) ->
                                    out.accept(pair + " " + context.timestampMillis()))
                    .to(OUT);
        });
    }
}
