package dev.tidewater.engine.time;

import dev.tidewater.engine.storage.checkpoint.PackedSteps;
import dev.tidewater.engine.storage.checkpoint.TurnStep;
import dev.tidewater.engine.wire.Field;
import dev.tidewater.engine.wire.Packed;
import dev.tidewater.engine.wire.WireFormat;
import java.util.List;

/**
 * What some ranges tell a stage on the way to a broadcast lookup. It is one record, so that no reader's checkpoint can lie between its parts.
 *
 * @param steps those below the watermarks that the stage may not have had yet
 * @param progress for each range, a time before which it will send no further turn with a new cut
 */
public record TurnMarks(List<TurnStep> steps, List<RangeWatermark> watermarks, List<RangeWatermark> progress) {
    public record Steps(
            @Field(1) @Packed(field = 1402, as = PackedSteps.class)
            List<TurnStep> steps) {
        public static final WireFormat<Steps> FORMAT = new WireFormat<>(Steps.class, 1);
    }
}
