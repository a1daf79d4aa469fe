package dev.tidewater.engine.controller.savepoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Job;
import dev.tidewater.api.Output;
import dev.tidewater.api.Stage;
import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.Log;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.storage.schema.JobSchema;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stage behind a {@code keyBy} had two partitions. The first is saved with a lower watermark, as when it holds records for their turns. */
class StageStartTest {
    private static final Output<String, String> REKEYED = Output.internal("rekeyed", Codecs.STRING, Codecs.STRING);
    private static final Job JOB = Job.reading("in", Codecs.STRING, Codecs.STRING)
            .writing(REKEYED)
            .process((_, _, _) -> {})
            .then(Job.reading(REKEYED).process((_, _, _) -> {}));
    private static final Stage<?, ?> STAGE = JOB.stages().getLast();
    private static final SavepointId ID = new SavepointId("job-1");
    private static final Origin ORIGIN = new Origin(ID, JobSchema.of(JOB, List.of()), false, Assertions::fail);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aNumberOfPartitionsThatWouldMakeHeldRecordsLateIsRefused(int partitions) {
        StageStart start = startOn(partitions, partOf(0, 5, true), partOf(1, 9, false));

        assertThat(start.newParts(0, List.of()).getFirst().watermark()).isEqualTo(9);
        assertThat(start.obstacle(ORIGIN)).get().asString().contains("would be late", "a multiple of 2");
    }

    @Test
    void aMultipleKeepsTheirWatermark() {
        StageStart start = startOn(4, partOf(0, 5, true), partOf(1, 9, false));

        assertThat(start.obstacle(ORIGIN)).isEmpty();
        assertThat(start.newParts(2, List.of()).getFirst().watermark()).isEqualTo(5);
    }

    @Test
    void anyNumberWillDoIfNoHeldRecordIsBehindAnotherWatermark() {
        assertThat(startOn(3, partOf(0, 5, false), partOf(1, 9, true)).obstacle(ORIGIN))
                .isEmpty();
        assertThat(startOn(3, partOf(0, 9, true), partOf(1, 9, true)).obstacle(ORIGIN))
                .isEmpty();
    }

    private static StageStart startOn(int partitions, Checkpoint... saved) {
        Savepoint.Input input = new Savepoint.Input(STAGE.name(), STAGE.input(), true, saved.length);
        Savepoint savepoint = new Savepoint(ID, "job", "", 0, List.of(input), List.of(), List.of(saved));
        JobTopology layout = new JobTopology(
                "job", List.of(new JobTopology.Input(STAGE.name(), "to.rekeyed", partitions, true)), List.of());
        List<Log.Extent> extents = Collections.nCopies(partitions, new Log.Extent(0, 0));
        return new StageStart(savepoint, 0, STAGE, layout, StageStart.Mode.INTERNAL, extents, Optional.empty());
    }

    private static Checkpoint partOf(int partition, long watermark, boolean holdsRecords) {
        BroadcastPast.Turns turns = new BroadcastPast.Turns(TurnFloors.NONE, List.of(), holdsRecords, 0);
        return Checkpoint.empty(new Epoch(partition + 1L), Range.whole(partition), 0)
                .advancedTo(100, watermark)
                .withBroadcastPast(Optional.of(BroadcastPast.NONE.with(Optional.empty(), Optional.of(turns))));
    }
}
