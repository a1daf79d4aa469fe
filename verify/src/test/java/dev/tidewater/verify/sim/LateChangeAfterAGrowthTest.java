package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.flow.Pipeline;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A table of a join as of event time gains a partition. Its changes have their records' times, and an event is its own time. */
class LateChangeAfterAGrowthTest extends StagedRows {
    private static final long NO_ROW = -1;

    LateChangeAfterAGrowthTest() {
        super(joining());
    }

    @Test
    void aLateChangeDoesNotReplaceTheOneThatItsKeySentNextToANewPartition() {
        startOneWorker();
        cluster.workers().forEach(worker -> worker.kill());
        write(ROWS, keyIn(0, 2), 0, 500);
        write(ROWS, keyIn(1, 2), 1, 100);
        growTheTable();
        write(ROWS, keyIn(1, 2), 2, 300);
        cluster.workers().forEach(cluster::boot);
        send(keyIn(1, 2), "800");
        closeAll();

        assertHealthyWith(2L);
    }

    @Test
    void aLateChangeCountsFromTheSameTimeHoweverFarBehindTheOtherPartitionIs() {
        List<Long> ahead = joinedAfterALateChange(true);
        List<Long> behind = new LateChangeAfterAGrowthTest().joinedAfterALateChange(false);

        assertThat(ahead).containsExactly(NO_ROW);
        assertThat(behind).isEqualTo(ahead);
    }

    private List<Long> joinedAfterALateChange(boolean isOtherAhead) {
        startOneWorker();
        growTheTable();
        if (isOtherAhead) {
            write(ROWS, keyIn(1, 2), 0, 600);
        }
        write(ROWS, keyIn(0, 2), 0, 500);
        pass(5);
        write(ROWS, keyIn(0, 2), 1, 100);
        pass(5);
        if (!isOtherAhead) {
            write(ROWS, keyIn(1, 2), 0, 600);
        }
        send(keyIn(0, 2), "200");
        closeAll();
        return counts();
    }

    private void growTheTable() {
        cluster.kafka().grow(ROWS, 2);
        pass(30);
    }

    private void closeAll() {
        write(ROWS, keyIn(0, 2), 9, 9_000);
        write(ROWS, keyIn(1, 2), 9, 9_000);
        send("nobody", "9000");
        pass(40);
    }

    private static Job joining() {
        Pipeline pipeline = new Pipeline();
        pipeline.from(Job.reading(INPUT, Codecs.STRING, Codecs.STRING)
                        .eventTime(EventTime.<String>of(Long::parseLong, Duration.ZERO)
                                .lateTo("late")))
                .byKey()
                .joinAsOf(
                        "joined",
                        pipeline.table(Job.reading(ROWS, Codecs.STRING, Codecs.STRING)
                                .eventTime(EventTime.<String>ofRecords(Duration.ZERO)
                                        .lateTo("late"))),
                        (_, row) -> row.map(Long::parseLong).orElse(NO_ROW))
                .to(COUNTS);
        return pipeline.job();
    }
}
