package dev.tidewater.verify.sim;

import static dev.tidewater.verify.sim.StagedLookups.assertNone;
import static dev.tidewater.verify.sim.StagedResults.INPUT;
import static dev.tidewater.verify.sim.StagedResults.ROWS;
import static dev.tidewater.verify.sim.world.Timeline.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.Partition;
import dev.tidewater.engine.protocol.Gap;
import dev.tidewater.verify.sim.StagedLookups.Priced;
import dev.tidewater.verify.sim.cluster.Cluster;
import dev.tidewater.verify.sim.cluster.Machine;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A Kafka that is slow to answer makes windows wider, and no gap. The status names the gaps that there are. */
class SlowKafkaTicksTest {
    private enum Away {
        NOBODY,
        WORKERS,
        CONTROLLERS
    }

    private final StagedLookups job = new StagedLookups(StagedLookups.pricingEvents());

    @ParameterizedTest
    @CsvSource({
        "50, 700, NOBODY", "50, 700, WORKERS", "50, 700, CONTROLLERS",
        "110, 3000, NOBODY", "110, 3000, WORKERS", "110, 3000, CONTROLLERS",
        "110, 350, WORKERS", "300, 3000, WORKERS"
    })
    void aClockThatFallsBehindMissesNoChangeIfKafkaIsFarAway(long oneWayMillis, long behindMillis, Away away) {
        job.start();
        job.world.weather().slowness().moveBrokersAway(oneWayMillis * MILLIS);
        job.pass(10);

        sendWhileAway(away, behindMillis);

        assertNoMissAndNoGap();
    }

    /** The quota begins just as the workers leave. */
    @Test
    void norUnderARequestQuota() {
        job.start();
        Runnable lift = throttleTheControllers(300);

        sendWhileAway(Away.WORKERS, 3_000);
        lift.run();

        assertNoMissAndNoGap();
    }

    /** The short pauses have announced the quota, but say nothing of the long ones. */
    @Test
    void norIfItsPausesGrowAtOnce() {
        job.start();
        Runnable liftTheShort = throttleTheControllers(50);
        job.pass(5);
        liftTheShort.run();
        Runnable lift = throttleTheControllers(1_000);

        sendWhileAway(Away.WORKERS, 20_000);
        lift.run();

        assertNoMissAndNoGap();
    }

    @Test
    void norIfTheTicksMayNotBeReadForAMinute() {
        job.start();
        long untilMillis = job.nowMillis() + 75_000;
        job.cluster.tap((_, ports) -> LogTap.denying(
                ports,
                (method, arguments) -> method.startsWith("read")
                        && arguments[0] instanceof Partition partition
                        && partition.topic().equals(Cluster.TOPICS.ticks())
                        && job.nowMillis() < untilMillis));

        sendWhileAway(Away.WORKERS, 3_000);

        assertNoMissAndNoGap();
    }

    @Test
    void norDoesASoundSenderIfTheTablesClockRunsAhead() {
        job.start();
        job.world.weather().slowness().moveBrokersAway(110 * MILLIS);
        job.pass(10);

        job.whileTheWorkersAreAway(() -> {
            for (int round = 0; round < 20; round++) {
                job.write(job.only(ROWS), StagedLookups.PRICE, "" + job.nowMillis(), job.nowMillis() + 8_000);
                job.use("key");
                job.pass(1);
            }
            job.pass(20);
        });

        assertNoMissAndNoGap();
    }

    @ParameterizedTest
    @ValueSource(longs = {110, 300})
    void soundSendersGetNoLaterPricesFromWideWindows(long oneWayMillis) {
        job.start();
        job.world.weather().slowness().moveBrokersAway(oneWayMillis * MILLIS);
        job.pass(10);

        job.rounds(10);
        job.whileTheWorkersAreAway(() -> job.rounds(10));

        assertNone(job.mispriced(23));
    }

    @Test
    void norDoTheyUnderAQuotaIfAnotherSenderIsSlow() {
        job.start();
        Runnable lift = throttleTheControllers(300);
        job.whileTheWorkersAreAway(() -> job.rounds(20, () -> {
            job.use("sound");
            job.useByASlowClock("slow", 3_000);
        }));
        lift.run();
        job.pass(30);
        List<Priced> wrong = job.mispriced(43);

        KnownBug.expectFailure("OS2", "results with a later price", () -> assertNone(wrong));
    }

    @Test
    void theStatusNamesTheGapOfAFullStopForAWhile() {
        job.start();
        long stoppedMillis = job.nowMillis();
        assertThat(job.status().gaps()).isEmpty();

        job.whileAway(job.cluster.machines(), () -> job.rounds(20));

        Gap gap = job.status().gaps().getFirst();
        assertThat(gap.topic()).isEqualTo(INPUT);
        assertThat(gap.fromMillis().orElseThrow()).isBetween(stoppedMillis - 1_000, stoppedMillis + 20_000);
        assertThat(gap.untilMillis()).isBetween(gap.fromMillis().orElseThrow() + 20_000, job.nowMillis());
        assertThat(job.problems()).isEmpty();
        job.pass(16 * 60);
        assertThat(job.status().gaps()).isEmpty();
    }

    private Runnable throttleTheControllers(long pauseMillis) {
        Set<String> hosts =
                job.cluster.controllers().stream().map(Machine::host).collect(Collectors.toSet());
        return job.world.weather().slowness().throttle(hosts, pauseMillis * MILLIS);
    }

    /** Each event answers a change at once. */
    private void sendWhileAway(Away away, long behindMillis) {
        List<Machine> machines = switch (away) {
            case NOBODY -> List.of();
            case WORKERS -> job.cluster.workers();
            case CONTROLLERS -> job.cluster.controllers();
        };
        job.whileAway(machines, () -> {
            for (int round = 0; round < 20; round++) {
                job.setThePrice();
                job.passMillis(20);
                job.useByASlowClock("key", behindMillis);
                job.passMillis(1_010);
            }
        });
    }

    private void assertNoMissAndNoGap() {
        job.pass(30);
        assertThat(job.priced(23).stream().filter(Priced::hasMissedAChange)).isEmpty();
        assertThat(job.status().gaps()).isEmpty();
    }
}
