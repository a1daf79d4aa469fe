package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.api.flow.Table;
import dev.tidewater.engine.port.OutputRecords.Entry;
import dev.tidewater.engine.protocol.Command;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new job joins a backlog, as of its times, with a table that was written in key order. Each key has two versions of its row. */
class VersionLoadTest extends StagedCounts {
    private static final String ROWS = "rows";
    private static final int KEYS = 50;

    private final AtomicBoolean stopsHalfway;

    VersionLoadTest() {
        AtomicBoolean stops = new AtomicBoolean(true);
        super(joining(stops));
        this.stopsHalfway = stops;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void everyRecordFindsItsVersionThoughTheLoadIsRescaledAndKilledHalfway(int featureLevel) {
        cluster.pinFeatureLevel(featureLevel);
        for (int key = 0; key < KEYS; key++) {
            produce(ROWS, key, key, 1_000);
            produce(ROWS, key, KEYS + key, 3_000);
            if (key == 0) {
                produce(ROWS, KEYS, -1, 9_000);
            }
        }
        for (long millis : List.of(2_000L, 4_000L, 9_000L)) {
            for (int key = 0; key < KEYS; key++) {
                produce(INPUT, key, 0, millis);
            }
        }
        startOneWorker();
        assertThat(problems()).anyMatch(problem -> problem.contains("halfway"));

        cluster.ensureWorkers(4);
        pass(10);
        operator.client().command(new Command.Rescale(4), _ -> {});
        pass(20);
        restart(cluster.machines());
        stopsHalfway.set(false);
        pass(60);

        assertThat(problems()).isEmpty();
        assertThat(counts())
                .containsExactlyInAnyOrderElementsOf(
                        LongStream.range(0, 2 * KEYS).boxed().toList());
    }

    private void produce(String topic, int key, long value, long millis) {
        Entry record = new Entry(Codecs.STRING.encode("k" + key), Codecs.LONG.encode(value), List.of());
        only(topic).produce(List.of(record), world.timeline().wallMillis() - 10_000 + millis, 0);
    }

    private static Job joining(AtomicBoolean stopsHalfway) {
        Pipeline pipeline = new Pipeline();
        Table<String, Long> table = pipeline.from(topic(ROWS))
                .filter(row -> {
                    if (row == KEYS / 2 && stopsHalfway.get()) {
                        throw new IllegalStateException("halfway");
                    }
                    return true;
                })
                .byKey()
                .asTable();
        pipeline.from(topic(INPUT))
                .byKey()
                .joinAsOf("joined", table, (_, row) -> row.orElse(-1L))
                .to(COUNTS);
        return pipeline.job();
    }

    private static Stage.Builder<String, Long> topic(String name) {
        return Job.reading(name, Codecs.STRING, Codecs.LONG)
                .eventTime(EventTime.<Long>ofRecords(Duration.ZERO).lateTo("late"));
    }
}
