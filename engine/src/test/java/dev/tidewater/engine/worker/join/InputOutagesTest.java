package dev.tidewater.engine.worker.join;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.port.Records;
import dev.tidewater.engine.time.SourceTime;
import dev.tidewater.engine.time.Stamper;
import dev.tidewater.engine.time.WatermarkRule;
import org.junit.jupiter.api.Test;

/** Times are in seconds, and a record's offset is the time of its arrival. */
class InputOutagesTest {
    private static final int SENDER = 7;

    private final InputOutages outages = new InputOutages();
    private Elections elections = new Elections(3, 0);

    private static SourceTime record(long stamp, long arrival) {
        return new SourceTime(1000 * stamp, 1000 * arrival - 50, 1000 * arrival, Stamper.SENDER);
    }

    private Stamper stamperOf(long stamp, long arrival) {
        return outages.stamperOf(record(stamp, arrival), WatermarkRule.NONE, elections.excusedUntil(SENDER, arrival));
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
        elections.onLeaderEpoch(3, 900_000);
        elections.onLeaderEpoch(4, 1_000_000);

        assertThat(stamperOf(995, 1000)).isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(1050, 1060)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void itDoesNotExplainWhatAProducerSendsOnceItHasFoundTheNewLeader() {
        elections.onLeaderEpoch(4, 1_000_000);
        elections.onTimely(SENDER + 1, 1001, 4, 1_001_000);
        elections.onTimely(SENDER, 1025, 4, 1_025_000);

        assertThat(stamperOf(1015, 1020)).isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(1026, 1030)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void aRangesFirstEpochIsNoElection() {
        elections = new Elections(Records.NO_EPOCH, 0);
        elections.onLeaderEpoch(4, 1_000_000);

        assertThat(stamperOf(995, 1000)).isEqualTo(Stamper.SENDER);
    }

    @Test
    void theControllersTroubleExplainsOnlyTheRecordThatItComesWith() {
        assertThat(outages.stamperOf(record(995, 1000), 999_000, Long.MIN_VALUE))
                .isEqualTo(Stamper.HELD_UP);
        assertThat(stamperOf(995, 1000)).isEqualTo(Stamper.SENDER);
    }
}
