package dev.tidewater.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import dev.tidewater.bench.oracle.Meter;
import dev.tidewater.bench.oracle.Usage;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

/** One meter is sent three events, the second with two notices, and a pretend engine answers rightly or wrongly. */
class LedgerTest {
    private static final History HISTORY = new History(1, 0, 0);
    private static final byte[] KEY = MeterKeys.key(7);
    private static final int PARTITION = MeterKeys.partition(7, 4);
    private static final Event FIRST = new Event.Reading(5000, 1, 230);
    private static final Event LATE_AND_LOW = new Event.Reading(4000, 2, 100);
    private static final Event THIRD = new Event.Reading(6000, 3, 230);
    private static final Event SAME_SUMS_AS_THIRD = new Event.Reading(6001, 3, 230);

    private final Findings findings = new Findings();
    private final Ledger ledger = new Ledger(new int[] {7}, 4, HISTORY, findings);
    private final Reads reads = ledger.watch(0);
    private long nowMicros = 10_000;

    LedgerTest() {
        Stream.of(FIRST, LATE_AND_LOW, THIRD).forEach(event -> ledger.sending(0, event, 0, 0));
    }

    @Test
    void oneResultMayCoverSeveralEvents() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late", "voltage");
        assertThat(settled()).isEmpty();
        assertThat(ledger.timeline().answered()).isEqualTo(3);
    }

    @Test
    void noticesMayComeBeforeTheirResult() {
        notices("late", "voltage");
        assertThat(ledger.timeline().answered()).isZero();
        usageAfter(FIRST);
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        assertThat(settled()).isEmpty();
    }

    @Test
    void anEventsLatencyRunsUntilItsLastNotice() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late");
        assertThat(ledger.timeline().answeredThrough(0)).isFalse();
        nowMicros = 900_000;
        notices("voltage");

        Histogram latencies = Timeline.newHistogram();
        ledger.timeline().addTo(latencies, new HashMap<>(), 0);
        assertThat(latencies.getCountBetweenValues(9_990, 10_010)).isEqualTo(2);
        assertThat(latencies.getCountBetweenValues(899_000, 901_000)).isEqualTo(1);
        assertThat(ledger.timeline().answeredThrough(0)).isTrue();
    }

    @Test
    void catchesALostEvent() {
        usageAfter(FIRST, THIRD);
        assertThat(findings.examples()).singleElement().asString().contains("expected Usage");
    }

    @Test
    void catchesALostLastEvent() {
        usageAfter(FIRST, LATE_AND_LOW);
        notices("late", "voltage");
        assertThat(settled()).singleElement().asString().contains("no result covers event 3");
    }

    @Test
    void catchesADoubledEvent() {
        usageAfter(FIRST, FIRST);
        assertThat(findings.examples()).singleElement().asString().contains("expected Usage");
    }

    @Test
    void catchesADoubledLastEvent() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD, THIRD);
        assertThat(findings.examples()).singleElement().asString().contains("only 3 were sent");
    }

    @Test
    void catchesSwappedEventsThatLeaveEverySumAlone() {
        usageAfter(FIRST, THIRD, LATE_AND_LOW);
        assertThat(findings.examples()).singleElement().asString().contains("expected Usage");
    }

    @Test
    void catchesAResultThatRepeatsOrGoesDown() {
        usageAfter(FIRST, LATE_AND_LOW);
        usageAfter(FIRST, LATE_AND_LOW);
        usageAfter(FIRST);
        assertThat(findings.examples()).hasSize(2).allMatch(finding -> finding.contains("came after one for 2"));
    }

    @Test
    void catchesAMissingNotice() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late");
        assertThat(settled()).singleElement().asString().contains("voltage", "never came");
    }

    @Test
    void catchesADoubledNoticeAfterTheResult() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late", "voltage", "voltage");
        assertThat(settled()).singleElement().asString().contains("came twice");
    }

    @Test
    void catchesADoubledNoticeBeforeTheResult() {
        notices("late", "voltage", "voltage");
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        assertThat(settled()).singleElement().asString().contains("came twice");
    }

    @Test
    void catchesNoticesOutOfOrder() {
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("voltage", "late");
        assertThat(settled()).hasSize(2);
    }

    @Test
    void catchesAResultInTheWrongPartition() {
        ledger.receivedUsage((PARTITION + 1) % 4, KEY, jsonAfter(FIRST), nowMicros);
        assertThat(findings.examples()).singleElement().asString().contains("belongs in that partition");
    }

    @Test
    void catchesAResultThatLacksAField() {
        byte[] json =
                new String(jsonAfter(FIRST), UTF_8).replace("\"spike\":0,", "").getBytes(UTF_8);
        ledger.receivedUsage(PARTITION, KEY, json, nowMicros);
        assertThat(findings.examples()).singleElement().asString().contains("its fields should be");
    }

    @Test
    void aReadMayBeAheadOfTheTopicButNotGoBack() {
        reads.notFound();
        reads.found(jsonAfter(FIRST, LATE_AND_LOW));
        reads.found(jsonAfter(FIRST));
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late", "voltage");
        assertThat(settled()).singleElement().asString().contains("showed 1 events after");
    }

    @Test
    void catchesAReadOfAStateThatNeverWas() {
        reads.found(jsonAfter(FIRST, LATE_AND_LOW, SAME_SUMS_AS_THIRD));
        usageAfter(FIRST, LATE_AND_LOW, THIRD);
        notices("late", "voltage");
        assertThat(settled()).singleElement().asString().contains("never in");
    }

    private List<String> settled() {
        ledger.settle();
        return findings.examples();
    }

    private void usageAfter(Event... applied) {
        ledger.receivedUsage(PARTITION, KEY, jsonAfter(applied), nowMicros);
    }

    private void notices(String... kinds) {
        for (String kind : kinds) {
            ledger.receivedNotice(
                    PARTITION, KEY, ("{\"event\":2,\"kind\":\"" + kind + "\"}").getBytes(UTF_8), nowMicros);
        }
    }

    private static byte[] jsonAfter(Event... applied) {
        Meter meter = new Meter(HISTORY, 7);
        Stream.of(applied).forEach(meter::apply);
        Usage usage = meter.usage();
        return """
                {"digest":"%016x","events":%d,"total_wh":%d,"day_wh":%d,"month_wh":%d,"late":%d,"spike":%d,"voltage":%d}
                """.formatted(
                        usage.digest(),
                        usage.events(),
                        usage.totalWh(),
                        usage.dayWh(),
                        usage.monthWh(),
                        usage.late(),
                        usage.spike(),
                        usage.voltage())
                .getBytes(UTF_8);
    }
}
