package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.EventTime;
import dev.tidewater.api.Job;
import dev.tidewater.api.Stage;
import dev.tidewater.api.flow.Aggregate;
import dev.tidewater.api.flow.KeyedFlow;
import dev.tidewater.api.flow.Pipeline;
import dev.tidewater.verify.sim.cluster.Machine;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A key's change is late in a partition that is at the time 500. The table's topic then grows while no node runs, so the key's next
 * change is on time in its new partition. An event is its own time, and so is a row.
 */
class PulledChangesTest {
    private static final long NO_ROW = -1;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLateChangeCountsJustBeforeTheNext(boolean isTimedByField) {
        assertThat(joining(isTimedByField).resultsAt(List.of(200, 300, 800), row(100), row(300)))
                .containsExactly(NO_ROW, 300L, 300L);
    }

    @Test
    void itNeverCountsFromBeforeItsOwnTime() {
        assertThat(joining(false).resultsAt(List.of(350, 400), row(400), row(300)))
                .containsExactly(300L, 400L);
    }

    @Test
    void itStaysWhereItIsIfTheNextComesAfterIt() {
        assertThat(joining(false).resultsAt(List.of(499, 500, 600), row(100), row(600)))
                .containsExactly(NO_ROW, 100L, 600L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateDeletionDoesNotUndoTheNextRow(boolean isTimedByField) {
        assertThat(joining(isTimedByField).resultsAt(List.of(200, 800), deletion(100), row(300)))
                .containsExactly(NO_ROW, 300L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateRowDoesNotOutliveTheNextDeletion(boolean isTimedByField) {
        assertThat(joining(isTimedByField).resultsAt(List.of(800), row(100), deletion(300)))
                .containsExactly(NO_ROW);
    }

    @Test
    void aLateErasureSparesWhatComesAfterTheKeysNextRow() {
        assertThat(counting().resultsAt(List.of(50, 200, 400, 800), deletion(100), row(300)))
                .containsExactly(1L, 2L, 1L, 2L);
    }

    @Test
    void otherwiseItTakesEffectAtItsOwnPartitionsWatermark() {
        assertThat(counting().resultsAt(List.of(50, 200, 400, 800), deletion(100), row(900)))
                .containsExactly(1L, 2L, 3L, 1L);
    }

    private record Change(@Nullable Integer row, int millis) {}

    private static Change row(int millis) {
        return new Change(millis, millis);
    }

    private static Change deletion(int millis) {
        return new Change(null, millis);
    }

    private static Outage joining(boolean isTimedByField) {
        Pipeline pipeline = new Pipeline();
        events(pipeline)
                .joinAsOf(
                        "joined",
                        pipeline.table(timed(StagedRows.ROWS, isTimedByField)),
                        (_, row) -> row.map(Long::parseLong).orElse(NO_ROW))
                .to(StagedCounts.COUNTS);
        return new Outage(pipeline.job());
    }

    private static Outage counting() {
        Pipeline pipeline = new Pipeline();
        events(pipeline)
                .erasedBy(pipeline.table(timed(StagedRows.ROWS, false)))
                .aggregate("count", Aggregate.count())
                .to(StagedCounts.COUNTS);
        return new Outage(pipeline.job());
    }

    private static KeyedFlow<String, String> events(Pipeline pipeline) {
        return pipeline.from(timed(StagedCounts.INPUT, true)).byKey();
    }

    private static Stage.Builder<String, String> timed(String topic, boolean isByField) {
        EventTime<String> time =
                isByField ? EventTime.of(Long::parseLong, Duration.ZERO) : EventTime.ofRecords(Duration.ZERO);
        return Job.reading(topic, Codecs.STRING, Codecs.STRING).eventTime(time.lateTo("late"));
    }

    private static final class Outage extends StagedRows {
        Outage(Job job) {
            super(job);
        }

        List<Long> resultsAt(List<Integer> times, Change late, Change next) {
            String moved = keyIn(1, 2);
            startOneWorker();
            cluster.machines().forEach(Machine::kill);
            write(ROWS, keyIn(0, 2), 500, 500);
            write(ROWS, moved, late.row(), late.millis());
            cluster.kafka().grow(ROWS, 2);
            write(ROWS, moved, next.row(), next.millis());
            cluster.machines().forEach(cluster::boot);
            pass(60);
            restart(cluster.workers());
            times.forEach(millis -> send(moved, "" + millis));
            write(ROWS, keyIn(0, 2), 9_000, 9_000);
            write(ROWS, moved, 9_000, 9_000);
            send("nobody", "9000");
            pass(60);
            assertThat(problems()).isEmpty();
            return counts();
        }
    }
}
