package dev.tidewater.engine.worker.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import org.junit.jupiter.api.Test;

/** Times are in seconds. */
class InputOutagesTest {
    private final InputOutages outages = new InputOutages(3);

    private static SourceTime record(long stamp, long arrival) {
        return new SourceTime(1000 * stamp, 1000 * arrival - 50, 1000 * arrival, Stamper.SENDER);
    }

    private Stamper stamperOf(long stamp, long arrival) {
        return outages.stamperOf(record(stamp, arrival), WatermarkRule.NONE);
    }

    @Test
    void troubleExplainsWhatWasStampedUntilSendersHadRecovered() {
        assertThat(stamperOf(990, 1000)).isEqualTo(Stamper.SENDER);
        assertThat(stamperOf(1001, 1001)).isEqualTo(Stamper.SENDER);

        outages.onTrouble(1_100_000);

        assertThat(stamperOf(1090, 1105)).isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(1111, 1115)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void butNotWhatNoProducerKeepsForSoLong() {
        outages.onTrouble(1_100_000);

        assertThat(stamperOf(900, 1105)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void norStampsThatRanEarlyBeforeIt() {
        assertThat(stamperOf(990, 1000)).isEqualTo(Stamper.SENDER);

        outages.onTrouble(1_100_000);

        assertThat(stamperOf(1095, 1105)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void anElectionCountsFromTheArrivalOfItsFirstRecord() {
        outages.onLeaderEpoch(3, 900_000);
        outages.onLeaderEpoch(4, 1_000_000);

        assertThat(stamperOf(995, 1000)).isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(1050, 1060)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void aRangesFirstEpochIsNoElection() {
        InputOutages fresh = new InputOutages(Records.NO_EPOCH);
        fresh.onLeaderEpoch(4, 1_000_000);

        assertThat(fresh.stamperOf(record(995, 1000), WatermarkRule.NONE)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void theControllersTroubleExplainsOnlyTheRecordThatItComesWith() {
        assertThat(outages.stamperOf(record(995, 1000), 999_000)).isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(995, 1000)).isEqualTo(Stamper.SENDER);
    }
}
