package dev.tidewater.engine.controller.savepoints;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.protocol.JobTopology;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestorationTest {
    private static final int ODD = 12_345;
    private static final int HALF = Keys.HASH_LIMIT / 2;
    private static final List<Checkpoint> PARTS = List.of(
            part(0, 0, ODD, 70),
            part(0, ODD, Keys.HASH_LIMIT, 50),
            part(1, 0, HALF, 9),
            part(1, HALF, Keys.HASH_LIMIT, 8));

    @Test
    void aPartitionThatGainsTimersIsJoinedIfItCutsAGrainAndEachKeyKeepsItsOffset() {
        List<Checkpoint> starts = Restoration.cutBetweenGrains(PARTS, layout(true)::hasTimers, _ -> false);

        assertThat(starts.getFirst().range()).isEqualTo(Range.whole(0));
        assertThat(starts.getFirst().offsetOf(ODD - 1)).isEqualTo(70);
        assertThat(starts.getFirst().offsetOf(ODD)).isEqualTo(50);
        assertThat(starts.subList(1, starts.size())).isEqualTo(PARTS.subList(2, 4));
    }

    @Test
    void withoutTimersTheCutsStay() {
        assertThat(Restoration.cutBetweenGrains(PARTS, layout(false)::hasTimers, _ -> false))
                .isEqualTo(PARTS);
    }

    @Test
    void aPartitionThatMustStayWholeIsJoinedWhereverItWasCut() {
        List<Checkpoint> starts = Restoration.cutBetweenGrains(PARTS, _ -> false, partition -> partition == 1);

        assertThat(starts).hasSize(3).startsWith(PARTS.get(0), PARTS.get(1));
        assertThat(starts.getLast().range()).isEqualTo(Range.whole(1));
        assertThat(starts.getLast().offsetOf(HALF - 1)).isEqualTo(9);
        assertThat(starts.getLast().offsetOf(HALF)).isEqualTo(8);
    }

    private static JobTopology layout(boolean timers) {
        return new JobTopology("job", List.of(new JobTopology.Input("in", "in", 2, timers)), List.of());
    }

    private static Checkpoint part(int partition, int from, int until, long offset) {
        return Checkpoint.empty(new Epoch(1), new Range(partition, new Slice(from, until)), offset);
    }
}
