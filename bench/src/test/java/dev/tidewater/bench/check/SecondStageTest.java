package dev.tidewater.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.Mix;
import org.junit.jupiter.api.Test;

class SecondStageTest {
    private static final byte[] KEY = "m0000000".getBytes(UTF_8);
    private static final long HOUR = 3_600_000;

    private final Findings findings = new Findings();
    private final SecondStage stage = new SecondStage(10, 1, findings);
    private final Timeline timeline = new Timeline(1);

    @Test
    void aReadingIsAnsweredOnceBothStagesCoverIt() {
        Sent reading = send(0, HOUR, 5);

        stage.receivedTotals(0, KEY, totals(1, 0, 5, hash(0, HOUR, 5)), 0);
        assertThat(timeline.answered()).isZero();
        timeline.noteAnswered(0, reading, 0);

        assertThat(timeline.answered()).isOne();
        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void twoMetersMayBeCoveredInEitherOrder() {
        send(0, HOUR, 5);
        send(1, HOUR, 7);

        stage.receivedTotals(0, KEY, totals(0, 1, 7, hash(0, HOUR, 7)), 0);
        stage.receivedTotals(0, KEY, totals(1, 1, 12, hash(0, HOUR, 5) ^ hash(0, HOUR, 7)), 0);
        stage.settle();

        assertThat(findings.examples()).isEmpty();
    }

    @Test
    void swappedReadingsOfOneMeterAreWrong() {
        send(0, HOUR, 5);
        send(0, HOUR + 1, 7);

        stage.receivedTotals(0, KEY, totals(2, 0, 12, hash(hash(0, HOUR + 1, 7), HOUR, 5)), 0);

        assertThat(findings.examples()).singleElement().asString().contains("expected 12 Wh");
    }

    @Test
    void aRepeatedResultAndADoubledReadingAreWrong() {
        send(0, HOUR, 5);

        stage.receivedTotals(0, KEY, totals(1, 0, 5, hash(0, HOUR, 5)), 0);
        stage.receivedTotals(0, KEY, totals(1, 0, 5, hash(0, HOUR, 5)), 0);
        stage.receivedTotals(0, KEY, totals(2, 0, 10, 0), 0);

        assertThat(findings.examples())
                .hasSize(2)
                .anyMatch(it -> it.contains("came twice"))
                .anyMatch(it -> it.contains("more than were sent"));
    }

    @Test
    void anHourThatClosesTooSoonIsMissedAtTheEnd() {
        send(0, HOUR, 5);
        stage.receivedHour(0, KEY, "{\"start\":3600000,\"readings\":1,\"total_wh\":5}".getBytes(UTF_8));
        assertThat(findings.examples()).isEmpty();
        send(1, HOUR + 1, 7);

        stage.expectHoursBefore(2 * HOUR);
        stage.settle();

        assertThat(stage.hasAllHours()).isFalse();
        assertThat(findings.examples()).anyMatch(it -> it.contains("the hour from 3600000 has no result"));
    }

    private Sent send(int meter, long ts, int wh) {
        Sent sent = new Sent(new Event.Reading(ts, wh, 230), 0, 2);
        stage.sending(meter, sent, 0, timeline);
        return sent;
    }

    private static long hash(long before, long ts, int wh) {
        return Mix.mix(Mix.mix(before, ts), wh);
    }

    private static byte[] totals(int first, int second, int wh, long digest) {
        return "{\"readings\":[%d,%d,0,0,0,0,0,0,0,0],\"total_wh\":%d,\"digest\":\"%016x\"}"
                .formatted(first, second, wh, digest)
                .getBytes(UTF_8);
    }
}
