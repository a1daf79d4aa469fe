package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.port.OutputRecords.Entry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One range reads two partitions. An event is its own time, and is a result unless it is late. */
class LateAfterAGrowthTest extends StagedRows {
    LateAfterAGrowthTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO).lateTo("late"))
                .writing(COUNTS)
                .process((key, millis, context) -> context.emit(COUNTS, key, Long.parseLong(millis))));
    }

    @Test
    void anEventIsLateByItsOwnPartitionHoweverFarBehindTheOtherIs() {
        startOneWorker();
        cluster.kafka().grow(INPUT, 2);
        pass(30);
        send(keyIn(0, 2), "500");
        send(keyIn(0, 2), "100");
        pass(5);

        assertHealthyWith(500L);
        assertThat(lateRecords()).singleElement().asString().contains("the watermark was 499");
    }

    @ParameterizedTest
    @ValueSource(strings = {"calm", "backlog", "restarts"})
    void theSameEventsAreLateInEveryRun(String run) {
        startOneWorker();
        cluster.kafka().grow(INPUT, 2);
        pass(30);
        if (run.equals("backlog")) {
            cluster.workers().forEach(worker -> worker.kill());
        }
        long[] times = {500, 200, 300, 250, 600, 900, 550, 700, 650, 950};
        for (int i = 0; i < times.length; i++) {
            send(keyIn(i % 2, 2), "" + times[i]);
            pass(20);
            if (run.equals("restarts")) {
                restart(cluster.workers());
            }
        }
        cluster.workers().forEach(cluster::boot);
        pass(60);

        assertThat(counts()).containsExactlyInAnyOrder(500L, 200L, 250L, 600L, 900L, 650L, 950L);
        assertThat(lateRecords()).hasSize(3);
    }

    private List<String> lateRecords() {
        List<String> late = new ArrayList<>();
        cluster.kafka()
                .partitions("late")
                .forEach(partition -> partition.showRecords((_, record) -> late.add(headersOf(record))));
        return late;
    }

    private static String headersOf(Entry record) {
        return record.headers().stream()
                .map(header -> new String(header.bytes(), StandardCharsets.UTF_8))
                .toList()
                .toString();
    }
}
