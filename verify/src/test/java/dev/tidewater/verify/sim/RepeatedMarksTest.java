package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.verify.sim.cluster.Cluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The input never counts as idle, so its watermark stands still after the last event. A reader that has just moved still needs it. */
class RepeatedMarksTest extends StagedCounts {
    private static final Output<String, String> SECOND = Output.internal("second", Codecs.STRING, Codecs.STRING);

    RepeatedMarksTest() {
        super(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                .eventTime(EventTime.<String>ofRecords(Duration.ofSeconds(1)).lateTo("late"))
                .writing(SECOND)
                .process((key, value, context) -> context.emit(SECOND, key, value))
                .then(Job.reading(SECOND).writing(COUNTS).process((key, _, context) -> context.emit(COUNTS, key, 1L))));
    }

    @Test
    void aWatermarkThatStandsStillIsRepeatedEverySecond() {
        startOneWorker();
        send("key", "count");
        pass(2);
        long before = recordsBetweenStages();

        pass(8);

        assertThat(recordsBetweenStages() - before).isGreaterThanOrEqualTo(8);
    }

    private long recordsBetweenStages() {
        return only(Cluster.TOPICS.inputOf(cluster.job().stages().getLast())).writtenEnd();
    }
}
