package dev.tidewater.node.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Counter;
import dev.tidewater.api.Gauge;
import dev.tidewater.engine.protocol.MetricChanges;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JobMetricsTest {
    private static final Counter BILLS = Counter.of("bills", "Bills that were sent.");

    private final MetricChanges metrics = new MetricChanges();

    @Test
    void labelsAndOddValuesMakeAScrapeThatPrometheusCanRead() throws IOException {
        metrics.count(BILLS.labelled("tariff", "\"night\"\n"), 2);
        metrics.count(BILLS, Long.MAX_VALUE);
        metrics.count(BILLS, 1);
        metrics.count(Counter.of("bills", "Declared again.").labelled("tariff", "\"night\"\n"), 3);
        metrics.set(Gauge.of("price", "The latest price."), Double.NaN);

        assertThat(scrape().lines())
                .contains(
                        "tidewater_user_bills_total{tariff=\"\\\"night\\\"\\n\"} 5.0",
                        "tidewater_user_bills_total 9.223372036854776E18",
                        "tidewater_user_price NaN",
                        "tidewater_worker_omits_user_metrics 0.0");
    }

    @Test
    void aGaugeWithACountersNameIsLeftOutAndThatShows() throws IOException {
        metrics.count(BILLS, 1);
        metrics.set(Gauge.of("bills", ""), 7);

        assertThat(scrape())
                .contains("tidewater_user_bills_total 1.0", "tidewater_worker_omits_user_metrics 1.0")
                .doesNotContain("7.0");
    }

    @Test
    void aLabelForEachKeyCannotFillTheHeap() throws IOException {
        for (int key = 0; key < 5_000; key++) {
            metrics.count(BILLS.labelled("key", "k" + key), 1);
        }

        assertThat(scrape().lines().filter(line -> line.startsWith("tidewater_user_")))
                .hasSize(MetricChanges.MAX_SERIES);
        assertThat(scrape()).contains("tidewater_worker_omits_user_metrics 1.0");
    }

    private String scrape() throws IOException {
        Sheet sheet = new Sheet();
        JobMetrics.write(metrics.copy(), sheet);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, sheet.finish());
        return text.toString(StandardCharsets.UTF_8);
    }
}
