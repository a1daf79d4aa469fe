package dev.tidewater.engine.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.port.TopicId;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.savepoint.Savepoint;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendedPartitionsTest {
    private static final JobTopology CREATED = topology(input("a", 2), input("b", 3));

    /** Stage a gained a partition, then stage c was added, and then a gained another. */
    private static final JobTopology GROWN = topology(input("a", 4, 5, 7), input("b", 3), input("c", 1, 6));

    @Test
    void appendingPartitionsAndStagesRenumbersNothing() {
        assertThat(namesOf(CREATED)).containsExactly("a0", "a1", "b0", "b1", "b2");
        assertThat(namesOf(GROWN)).containsExactly("a0", "a1", "b0", "b1", "b2", "a2", "c0", "a3");
    }

    @Test
    void aStageKnowsItsOwnIdsAndNoOthers() {
        assertThat(GROWN.partitionsOf(0)).containsExactly(0, 1, 5, 7);
        assertThat(GROWN.partitionOf(2, 0)).isEqualTo(6);
        assertThat(IntStream.range(0, 8).map(GROWN.ids().ofStage(0)::indexOf))
                .containsExactly(0, 1, -1, -1, -1, 2, -1, 3);
    }

    @Test
    void theTableIsReadBackFromItsBytes() {
        WireFormat<JobTopology> format = new WireFormat<>(JobTopology.class, 1);

        assertThat(format.decode(format.encode(GROWN))).isEqualTo(GROWN);
    }

    @Test
    void anIdCannotBeGivenTwiceOrLeftOut() {
        assertThatThrownBy(() -> topology(input("a", 3, 2), input("b", 3))).hasMessageContaining("cannot have id 2");
        assertThatThrownBy(() -> topology(input("a", 3, 6), input("b", 3))).hasMessageContaining("cannot have id 6");
    }

    @Test
    void aSavepointKeepsEachPartWithItsKafkaPartition() {
        List<Checkpoint> cut = IntStream.range(0, 8)
                .mapToObj(id -> Checkpoint.empty(new Epoch(1), Range.whole(id), 100 + id))
                .toList();
        List<Savepoint.Input> inputs = GROWN.inputs().stream()
                .map(input -> new Savepoint.Input(input.stage(), input.topic(), false, input.partitions()))
                .toList();

        Savepoint saved = new Savepoint(
                new SavepointId("job-1"), "job", "", 0, inputs, List.of(), Savepoint.renumber(cut, GROWN.ids()));

        assertThat(saved.gap()).isEmpty();
        assertThat(saved.partsOf(0, 3)).map(Checkpoint::offset).containsExactly(107L);
        assertThat(saved.partsOf(1, 0)).map(Checkpoint::offset).containsExactly(102L);
        assertThat(saved.placeOf(saved.partsOf(2, 0).getFirst())).isEqualTo(new Savepoint.Place(inputs.get(2), 0));
    }

    private static List<String> namesOf(JobTopology topology) {
        return IntStream.range(0, topology.inputPartitions())
                .mapToObj(topology::locate)
                .map(partition -> partition.topic() + partition.index())
                .toList();
    }

    private static JobTopology topology(JobTopology.Input... inputs) {
        return new JobTopology("job", List.of(inputs), List.of());
    }

    private static JobTopology.Input input(String name, int partitions, Integer... appendedIds) {
        return new JobTopology.Input(
                name, name, partitions, false, InputState.of(TopicId.UNKNOWN), List.of(appendedIds));
    }
}
