package dev.tidewater.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.bench.query.Balances;
import dev.tidewater.bench.query.Query;
import dev.tidewater.bench.query.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class DueResultsTest {
    private final Findings findings = new Findings();
    private final DueResults results = new DueResults(oneAccount(), 1, findings);

    @Test
    void latencyRunsFromWhenTheCauseWasScheduledNotSent() {
        results.sending(oneAccount().event(0), 0, 1_000_000, 1_900_000);
        results.received(resultOf(0), 2_000_000);
        results.settle();

        Histogram latencies = Timeline.newHistogram();
        results.timeline().addTo(latencies, new HashMap<>(), 1);
        assertThat(latencies.getMaxValue()).isBetween(1_000_000L, 1_001_000L);
        assertThat(findings.count()).isZero();
    }

    @Test
    void aRepeatedResultIsWrong() {
        send(0);
        results.received(resultOf(0), 1);
        results.received(resultOf(0), 2);

        assertThat(findings.count()).isOne();
    }

    @Test
    void aResultThatComesBeforeItsCauseIsWrong() {
        send(0);
        results.received(resultOf(1), 1);

        assertThat(findings.count()).isOne();
    }

    @Test
    void aResultThatNeverComesIsWrong() {
        send(0);
        send(1);
        results.received(resultOf(1), 1);
        results.settle();

        assertThat(findings.examples()).singleElement().asString().contains("never came");
    }

    private void send(int number) {
        results.sending(oneAccount().event(number), 0, 0, 0);
    }

    private static Query oneAccount() {
        return new Balances(1, 1, account -> account);
    }

    private static Row resultOf(int number) {
        Query query = oneAccount();
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i <= number; i++) {
            query.apply(query.event(i), 0, rows::add);
        }
        return rows.getLast();
    }
}
