package dev.tidewater.testkit.flow;

import static dev.tidewater.testkit.flow.Rig.OUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.UpdatingWindowedFlow;
import dev.tidewater.api.flow.WindowUpdate;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.testkit.Disruption;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Windows of the calendar, and windows with early results and corrections. */
class WindowUpdatesTest {
    private static final long ALLOWED = 300;
    private static final Windows HUNDREDS = Windows.tumbling(Duration.ofMillis(100));

    @ParameterizedTest
    @CsvSource({
        // The clocks go forward, and back.
        "DAYS, Europe/Berlin, 2026-03-29T21:59:59.999Z, 2026-03-28T23:00:00Z, 2026-03-29T22:00:00Z",
        "DAYS, Europe/Berlin, 2026-10-24T22:00:00Z, 2026-10-24T22:00:00Z, 2026-10-25T23:00:00Z",
        // A day with no midnight, a day that was skipped, and an hour that showed the old date again.
        "DAYS, America/Sao_Paulo, 2018-11-04T12:00:00Z, 2018-11-04T03:00:00Z, 2018-11-05T02:00:00Z",
        "DAYS, Pacific/Apia, 2011-12-30T09:00:00Z, 2011-12-29T10:00:00Z, 2011-12-30T10:00:00Z",
        "DAYS, America/St_Johns, 2006-10-29T03:00:00Z, 2006-10-29T02:30:00Z, 2006-10-30T03:30:00Z",
        "WEEKS, Asia/Kolkata, 2026-01-04T18:29:00Z, 2025-12-28T18:30:00Z, 2026-01-04T18:30:00Z",
        "MONTHS, America/New_York, 2024-03-01T04:59:00Z, 2024-02-01T05:00:00Z, 2024-03-01T05:00:00Z",
        "MONTHS, America/New_York, 2024-03-01T05:00:00Z, 2024-03-01T05:00:00Z, 2024-04-01T04:00:00Z"
    })
    void aWindowOfTheCalendarFollowsItsZonesClocks(
            ChronoUnit unit, ZoneId zone, Instant at, Instant start, Instant end) {
        Rig rig = new Rig(
                Disruption.MOVE,
                pipeline -> pipeline.from(Rig.topic("left"))
                        .byKey()
                        .window(new Windows.Calendar(unit, zone))
                        .aggregate("w", Aggregate.count())
                        .map(window -> window.startMillis() + " " + window.endMillis() + " " + window.value())
                        .to(OUT));

        rig.send("left", "ann", "", at.toEpochMilli()).watermark(end.toEpochMilli() - 2);
        assertThat(rig.results()).isEmpty();
        rig.watermark(end.toEpochMilli() - 1);

        assertThat(rig.results()).containsExactly("ann " + start.toEpochMilli() + " " + end.toEpochMilli() + " 1");
    }

    @ParameterizedTest
    @EnumSource
    void aWindowReportsEarlyThenClosesAndIsCorrectedUntilItsLatenessIsOver(Disruption disruption) {
        Rig rig = counting(disruption, UpdatingWindowedFlow::earlyOnEachRecord);

        rig.send("left", "ann", "", 10).send("left", "ann", "", 20).watermark(99 + ALLOWED - 1);
        rig.send("left", "ann", "", 99).send("left", "ann", "", 98);
        assertThat(rig.results())
                .containsExactly(
                        "ann 0 EARLY #1 0>1", "ann 0 EARLY #2 1>2", "ann 0 CLOSED #3 2>2", "ann 0 CORRECTION #4 2>3");
        assertThat(rig.harness.takeRejects("late")).hasSize(1);

        rig.watermark(99 + ALLOWED).send("left", "ann", "", 99);
        assertThat(rig.results()).isEmpty();
        assertThat(rig.harness.takeRejects("late")).hasSize(1);
        assertThat(rig.cells("left", "ann", "w.updates-100-100-late-" + ALLOWED))
                .isZero();
    }

    @ParameterizedTest
    @EnumSource
    void aWindowWhoseRecordsAreAllLateStillClosesOnce(Disruption disruption) {
        Rig rig = counting(disruption, UnaryOperator.identity()).watermark(200);

        rig.harness.atOnce(() -> rig.send("left", "ann", "", 10).send("left", "ann", "", 20));

        assertThat(rig.results()).containsExactly("ann 0 CLOSED #1 0>1", "ann 0 CORRECTION #2 1>2");
    }

    @ParameterizedTest
    @EnumSource
    void earlyResultsComeAtTheirIntervalAndOnlyIfTheWindowHasChanged(Disruption disruption) {
        Rig rig = counting(disruption, windows -> windows.earlyEvery(Duration.ofSeconds(1)));

        rig.send("left", "ann", "", 10).harness.advance(Duration.ofMillis(999));
        assertThat(rig.send("left", "ann", "", 11).results()).isEmpty();
        rig.harness.advance(Duration.ofMillis(1));
        rig.harness.advance(Duration.ofSeconds(5));
        assertThat(rig.results()).containsExactly("ann 0 EARLY #1 0>2");

        rig.send("left", "ann", "", 12).send("left", "ann", "", 13).watermark(99);
        rig.harness.advance(Duration.ofSeconds(5));
        assertThat(rig.results()).containsExactly("ann 0 CLOSED #2 2>4");
    }

    @Test
    void thePreviousValueSurvivesAnAggregateThatChangesItsArgument() {
        Aggregate<String, byte[]> inPlace = Aggregate.of(Codecs.BYTES, () -> new byte[1], (count, _) -> {
            count[0]++;
            return count;
        });
        Rig rig = new Rig(
                Disruption.NONE,
                pipeline -> late(pipeline)
                        .window(HUNDREDS)
                        .withUpdates()
                        .earlyOnEachRecord()
                        .aggregate("w", inPlace)
                        .map(update -> update.previous().orElse(new byte[1])[0] + ">" + update.value()[0]++)
                        .to(OUT));

        rig.harness.atOnce(
                () -> rig.send("left", "ann", "", 1).send("left", "ann", "", 2).send("left", "ann", "", 3));

        assertThat(rig.results()).containsExactly("ann 0>1", "ann 1>2", "ann 2>3");
    }

    @ParameterizedTest
    @EnumSource
    void behindAReKeyTheLastResultOfEachSlidingWindowIsThatOfABatch(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                3,
                pipeline -> Rig.byLetter(pipeline.from(Rig.topic("left", ALLOWED)))
                        .window(Windows.sliding(Duration.ofMillis(100), Duration.ofMillis(50)))
                        .withUpdates()
                        .aggregate("w", Aggregate.count())
                        .map(update -> update.startMillis() + "=" + update.value() + "=" + update.kind())
                        .to(OUT));
        Random random = new Random(1);
        Map<String, String> expected = new HashMap<>();
        for (int round = 0; round < 8; round++) {
            List<Rig.Event> events = new ArrayList<>();
            for (int i = 0; i < 30; i++) {
                long time = 1_000 + 120L * round - random.nextLong(ALLOWED);
                Rig.Event event =
                        new Rig.Event("left", "k" + random.nextInt(9), random.nextBoolean() ? "a" : "b", time);
                events.add(event);
                for (long start : List.of(time / 50 * 50, time / 50 * 50 - 50)) {
                    expected.merge(event.letter() + " " + start, "1", (sum, _) -> "" + (Long.parseLong(sum) + 1));
                }
            }
            rig.harness.atOnce(() -> rig.send(events));
        }

        List<String> results = rig.watermark(Rig.END_OF_TIME).results();

        Map<String, String> last = new HashMap<>();
        results.forEach(result -> last.put(result.split("=", -1)[0], result.split("=", -1)[1]));
        assertThat(last).isEqualTo(expected);
        assertThat(results).filteredOn(result -> result.endsWith("CLOSED")).hasSize(expected.size());
        assertThat(results).anyMatch(result -> result.endsWith("CORRECTION"));
    }

    @ParameterizedTest
    @EnumSource
    void aLateRecordIsJoinedWithTheRowOfItsTime(Disruption disruption) {
        Rig rig = new Rig(
                disruption,
                pipeline -> late(pipeline)
                        .joinAsOf("j", pipeline.table(Rig.topic("right")), (use, row) -> use + " " + row.orElse("none"))
                        .to(OUT));
        rig.send("right", "ann", "basic", 10).send("right", "ann", "gold", 50).send("right", "ann", null, 90);
        rig.watermark(200);

        List.of(9, 10, 49, 50, 90).forEach(time -> rig.send("left", "ann", "at" + time, time));

        assertThat(rig.results())
                .containsExactly("ann at9 none", "ann at10 basic", "ann at49 basic", "ann at50 gold", "ann at90 none");
        assertThat(rig.watermark(90 + ALLOWED).cells("j", "ann", "j.earlier-rows-late-" + ALLOWED))
                .isZero();
    }

    @Test
    void anOperatorThatWouldGetLateRecordsWrongIsRefused() {
        List<Consumer<Pipeline>> jobs = List.of(
                pipeline -> late(pipeline).window(HUNDREDS).aggregate("w", Aggregate.count()),
                pipeline ->
                        late(pipeline).window(Windows.days(ZoneId.of("UTC"))).aggregate("w", Aggregate.count()),
                pipeline -> late(pipeline).inTimeOrder().reduce("w", String::concat),
                pipeline -> late(pipeline)
                        .reduce("first", String::concat)
                        .byKey()
                        .window(Windows.session(Duration.ofSeconds(1)))
                        .reduce("w", String::concat),
                pipeline -> pipeline.from(Rig.topic("right"))
                        .byKey()
                        .intervalJoin("w", late(pipeline), Duration.ZERO, Duration.ZERO, String::concat),
                pipeline -> pipeline.from(Rig.topic("right"))
                        .byKey()
                        .joinAsOf("w", late(pipeline).asTable(), (a, _) -> a));

        assertThat(jobs)
                .allSatisfy(job -> assertThatThrownBy(() -> Rig.job(job))
                        .hasMessageContainingAll("operator w", "allowingLateness"));
    }

    private static Rig counting(Disruption disruption, UnaryOperator<UpdatingWindowedFlow<String, String>> options) {
        return new Rig(
                disruption,
                pipeline -> options.apply(late(pipeline).window(HUNDREDS).withUpdates())
                        .aggregate("w", Aggregate.count())
                        .map(WindowUpdatesTest::describe)
                        .to(OUT));
    }

    private static String describe(WindowUpdate<String, Long> update) {
        return "%d %s #%d %d>%d"
                .formatted(
                        update.startMillis(),
                        update.kind(),
                        update.revision(),
                        update.previous().orElse(0L),
                        update.value());
    }

    private static KeyedFlow<String, String> late(Pipeline pipeline) {
        return pipeline.from(Rig.topic("left", ALLOWED)).byKey();
    }
}
