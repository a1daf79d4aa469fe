package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.engine.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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

        assertThat(counts()).startsWith(500L);
        KnownBug.expectFailure("TW6", "100L", () -> assertHealthyWith(500L));
    }
}
