package dev.tidewater.node.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.engine.protocol.TermCounters;
import org.junit.jupiter.api.Test;

/** A command reads what nodes of earlier builds say. */
class WorkerCountersTest {
    private static final String COUNTERS_OF_9D552CB60 = """
            {"events":0, "dead_letters":0, "commits":0, "journal_bytes":0, "snapshots":0, "merges":0, "misses":0,
             "first_touch_fetches":0, "commits_before_landing":0, "moved_bytes":0, "twin_reads":0,
             "stopping_misses":0, "cache_bytes":0, "disk_capacity_bytes":0, "store_only_bytes":0, "late_events":0}""";

    @Test
    void aWorkersCountersAreReadBack() {
        WorkerCounters counters = WorkerCounters.of(new TermCounters().toCounters(0, 0, 0));

        assertThat(Json.read(Json.write(counters), WorkerCounters.class)).isEqualTo(counters);
    }

    @Test
    void soAreThoseOfABuildThatHadFewer() {
        assertThatCode(() -> Json.read(COUNTERS_OF_9D552CB60.getBytes(UTF_8), WorkerCounters.class))
                .doesNotThrowAnyException();
    }
}
