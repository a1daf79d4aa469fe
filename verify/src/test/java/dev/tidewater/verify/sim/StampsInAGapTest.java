package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedCounts.INPUT;
import static dev.tidewater.verify.sim.StagedLookups.PRICE;
import static dev.tidewater.verify.sim.StagedLookups.assertNone;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.StagedResults.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.Flow;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Windows;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.verify.sim.StagedLookups.Priced;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No node runs for a while, and one sender's timestamps are not those of its arrivals. It must miss no change, and cost no other its prices. */
class StampsInAGapTest {
    private static final long BEFORE_THE_STOP = 8_000;
    private static final long BEFORE_THE_JOB = 86_400_000;
    private static final long AFTER_THE_STOP = -600_000;

    @ParameterizedTest
    @CsvSource({
        "false, 20, " + BEFORE_THE_STOP,
        "true, 20, " + BEFORE_THE_STOP,
        "true, 6, " + BEFORE_THE_STOP,
        "false, 20, " + BEFORE_THE_JOB,
        "true, 20, " + BEFORE_THE_JOB
    })
    void aStragglerLeavesLaterWindowsTheirPrices(boolean isBehindAKeyBy, int rounds, long ageMillis) {
        StagedLookups job = pricingWindows(isBehindAKeyBy);
        job.whileAway(job.cluster.machines(), () -> {
            job.rounds(2);
            sendStraggler(job, ageMillis);
            job.rounds(rounds);
        });

        assertNone(mispricedWindows(job, rounds + 4));
    }

    @Test
    void soDoesOneThatRaisesTheWatermark() {
        StagedLookups job = pricingWindows(false);
        job.rounds(10, () -> {});
        job.whileAway(job.cluster.machines(), () -> {
            sendStraggler(job, BEFORE_THE_STOP);
            job.rounds(20);
        });
        List<Priced> wrong = mispricedWindows(job, 23).stream().skip(1).toList();

        KnownBug.expectFailure("KN4h", "results with a later price", () -> assertNone(wrong));
    }

    @ParameterizedTest
    @ValueSource(longs = {BEFORE_THE_STOP, BEFORE_THE_JOB, AFTER_THE_STOP})
    void behindAKeyByItLeavesEventsTheirPricesAndMissesNoChangeItself(long ageMillis) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> StagedLookups.events(pipeline)
                .keyBy(event -> event.endsWith("straggler") ? "straggler" : "all", TEXT, TEXT)
                .reduce("latest", (_, event) -> event)));
        job.cluster.kafka().grow(INPUT, 2);
        job.start();
        Runnable inTurn = () -> job.use(job.keyIn((int) (job.nowMillis() / 1_000 % 2), 2));
        long[] sentMillis = new long[1];
        job.whileAway(job.cluster.machines(), () -> {
            job.rounds(2, inTurn);
            job.rounds(1, () -> {
                sentMillis[0] = job.nowMillis();
                job.write(job.partitionOf(INPUT, "s"), "s", sentMillis[0] + " straggler", sentMillis[0] - ageMillis);
            });
            job.rounds(20, inTurn);
        });

        assertNone(job.mispriced(26).stream()
                .filter(result -> result.dueMillis() != sentMillis[0] || result.hasMissedAChange())
                .toList());
    }

    /** The table's writer is 300 ms fast, and one of two senders 300 ms slow. It sends just after each change. */
    @Test
    void twoSmallErrorsThatAddUpHideNoChange() {
        StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());
        job.start();
        Runnable round = () -> {
            job.write(job.only(ROWS), PRICE, "" + job.nowMillis(), job.nowMillis() + 300);
            job.passMillis(20);
            job.useByASlowClock("slow", 300);
            job.passMillis(480);
            job.use("sound");
            job.passMillis(500);
        };
        IntStream.range(0, 100).forEach(_ -> round.run());
        job.whileAway(job.cluster.machines(), () -> IntStream.range(0, 10).forEach(_ -> round.run()));

        assertNone(job.mispriced(223));
    }

    private static StagedLookups pricingWindows(boolean isBehindAKeyBy) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> {
            Flow<String, String> events = StagedLookups.timedEvents(pipeline);
            KeyedFlow<String, String> keyed = isBehindAKeyBy ? events.keyBy(_ -> "all", TEXT, TEXT) : events.byKey();
            return keyed.window(Windows.tumbling(Duration.ofSeconds(1)))
                    .aggregate("window", Aggregate.count())
                    .map(window -> "" + (window.endMillis() + StagedLookups.HALF_A_ROUND_MILLIS));
        }));
        job.start();
        return job;
    }

    private static void sendStraggler(StagedLookups job, long ageMillis) {
        long stampMillis = job.nowMillis() - ageMillis;
        job.write(job.only(INPUT), "straggler", "" + stampMillis, stampMillis);
    }

    /** The backlog's first event closes a window of some rounds before. */
    private static List<Priced> mispricedWindows(StagedLookups job, int windows) {
        List<Priced> ofTheGap = job.priced(windows).stream().skip(3).toList();
        assertThat(ofTheGap).isNotEmpty();
        return ofTheGap.stream()
                .filter(window -> window.isLater() || window.hasMissedAChange())
                .toList();
    }
}
