package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.KnownBug;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A join by foreign key sends a change of a price to the many customers that refer to it. A result is a customer's price. */
class LargeChangeTest extends StagedCounts {
    private static final String PRICES = "prices";

    /** They make ten pages. */
    private static final int CUSTOMERS = 5_000;

    LargeChangeTest() {
        super(joining());
    }

    @Test
    void aChangeOfAnotherRowDoesNotWaitForTheLastPage() {
        startOneWorker();
        write(PRICES, List.of(row("usual", "1"), row("rare", "2")));
        write(
                INPUT,
                IntStream.range(0, CUSTOMERS)
                        .mapToObj(number -> row("customer" + number, "usual"))
                        .toList());
        write(INPUT, List.of(row("loner", "rare")));
        assertThat(counts()).hasSize(CUSTOMERS + 1);

        write(PRICES, List.of(row("usual", "3"), row("rare", "4")));

        List<Long> changes = counts().stream().skip(CUSTOMERS + 1).toList();
        assertThat(changes).hasSize(CUSTOMERS + 1).containsOnly(3L, 4L).containsOnlyOnce(4L);
        KnownBug.expectFailure(
                "FK1",
                "the results before",
                () -> assertThat(changes.indexOf(4L))
                        .as("the results before the rare price's")
                        .isLessThan(CUSTOMERS / 2));
    }

    private void write(String topic, List<Entry> rows) {
        only(topic).produce(rows, world.timeline().wallMillis(), 0);
        pass(5);
    }

    private static Entry row(String key, String value) {
        return new Entry(Codecs.STRING.encode(key), Codecs.STRING.encode(value), List.of());
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        Table<String, String> prices = pipeline.table(Job.reading(PRICES, Codecs.STRING, Codecs.STRING));
        pipeline.table(Job.reading(INPUT, Codecs.STRING, Codecs.STRING))
                .join("priced", prices, tariff -> tariff, (_, price) -> Long.parseLong(price), Codecs.LONG)
                .to(COUNTS);
        return pipeline.job();
    }
}
