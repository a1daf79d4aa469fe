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
import dev.tidewater.engine.storage.savepoint.SavepointId;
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
    void soItDoesAfterARestore() {
        StagedLookups job = pricingWindows(true);
        SavepointId saved = job.saveAndLoseTheJob();
        job.rounds(2);
        sendStraggler(job, 120_000);
        job.rounds(20);

        job.restore(saved, false);

        job.pass(30);
        assertNone(mispricedWindows(job, 24));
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

    /** The table's writer has always been fast, or the worker, or one of two senders slow. That one sends just after each change. */
    @ParameterizedTest
    @CsvSource({
        "300, 300, 0, false",
        "300, 300, 0, true",
        "300, 0, 0, true",
        "0, 300, 300, false",
        "0, 300, 700, true",
        "300, 0, 700, false",
        "900, 0, 700, true",
        "1500, 0, 700, false",
        "1500, 300, 0, true"
    })
    void smallErrorsThatAddUpHideNoChange(
            long writerAheadMillis, long senderBehindMillis, long workerAheadMillis, boolean isBehindAKeyBy) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline -> isBehindAKeyBy
                ? StagedLookups.events(pipeline)
                        .keyBy(event -> event, TEXT, TEXT)
                        .reduce("latest", (_, event) -> event)
                : StagedLookups.events(pipeline)));
        job.cluster.tap((machine, ports) -> {
            machine.loop().setWallSkewMillis(machine.workerId() == null ? 0 : workerAheadMillis);
            return ports;
        });
        job.start();
        Runnable round = () -> {
            job.write(job.only(ROWS), PRICE, "" + job.nowMillis(), job.nowMillis() + writerAheadMillis);
            job.passMillis(20);
            job.useByASlowClock("slow", senderBehindMillis);
            job.passMillis(480);
            job.use("sound");
            job.passMillis(500);
        };
        IntStream.range(0, 100).forEach(_ -> round.run());
        job.whileAway(job.cluster.machines(), () -> IntStream.range(0, 10).forEach(_ -> round.run()));

        assertNone(job.mispriced(223));
    }

    @Test
    void twoPartitionsEventsHaveTheirPricesBehindAKeyBy() {
        assertNone(mispricedOnAWorkerThatIsBehindBy(0));
    }

    @Test
    void alsoOnAWorkerWhoseClockIsSlow() {
        List<Priced> wrong = mispricedOnAWorkerThatIsBehindBy(60_000);

        KnownBug.expectFailure("WC1", "results with a later price", () -> assertNone(wrong));
    }

    private static List<Priced> mispricedOnAWorkerThatIsBehindBy(long behindMillis) {
        StagedLookups job = new StagedLookups(StagedLookups.pricing(pipeline ->
                StagedLookups.events(pipeline).keyBy(_ -> "all", TEXT, TEXT).reduce("latest", (_, event) -> event)));
        job.cluster.kafka().grow(INPUT, 2);
        job.start();
        job.cluster.tap((machine, ports) -> {
            machine.loop().setWallSkewMillis(machine.workerId() == null ? 0 : -behindMillis);
            return ports;
        });

        job.whileAway(
                job.cluster.machines(),
                () -> job.rounds(20, () -> job.use(job.keyIn((int) (job.nowMillis() / 1_000 % 2), 2))));

        return job.mispriced(23);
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
