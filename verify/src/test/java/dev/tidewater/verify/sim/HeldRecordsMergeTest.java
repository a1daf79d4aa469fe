package dev.tidewater.verify.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.engine.keyspace.Epoch;
import dev.tidewater.engine.keyspace.Keys;
import dev.tidewater.engine.keyspace.Range;
import dev.tidewater.engine.keyspace.Slice;
import dev.tidewater.engine.storage.checkpoint.BroadcastPast;
import dev.tidewater.engine.storage.checkpoint.Checkpoint;
import dev.tidewater.engine.storage.checkpoint.TurnFloors;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A range that holds records for their turns is merged with one whose watermark is higher. A run meets that only for a moment. */
class HeldRecordsMergeTest {
    private static final Range WHOLE = Range.whole(3);
    private static final int MIDDLE = 1000;

    @ParameterizedTest
    @ValueSource(longs = {110, 120, 130})
    void noHeldRecordBecomesLateAndNoKeysWatermarkFalls(long holdersOffset) {
        BroadcastPast.Turns holding = new BroadcastPast.Turns(TurnFloors.NONE, List.of(), true, 0);
        Checkpoint holder = partOf(new Slice(0, MIDDLE))
                .advancedTo(holdersOffset, 5)
                .withBroadcastPast(Optional.of(BroadcastPast.NONE.with(Optional.empty(), Optional.of(holding))));
        Checkpoint other = partOf(new Slice(MIDDLE, Keys.HASH_LIMIT)).advancedTo(120, 9);

        Checkpoint merged = Checkpoint.inherit(new Epoch(2), WHOLE, List.of(holder, other));

        Checkpoint later = merged.advancedTo(140, 5);
        for (Checkpoint each : List.of(
                merged, later, merged.withOffsets(_ -> 0), Checkpoint.inherit(new Epoch(3), WHOLE, List.of(later)))) {
            assertThat(each.watermark()).isEqualTo(5);
            assertThat(each.watermarkOf(MIDDLE - 1)).isEqualTo(5);
            assertThat(each.watermarkOf(MIDDLE)).isEqualTo(9);
        }
        assertThat(merged.advancedTo(140, 9).source().leads()).isEmpty();
    }

    private static Checkpoint partOf(Slice slice) {
        return Checkpoint.empty(new Epoch(1), new Range(WHOLE.partition(), slice), 0);
    }
}
