package dev.tidewater.engine.controller.log;

import dev.tidewater.engine.port.LateCopy;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * What a restatement of the control log holds of {@link LateCopies}.
 *
 * @param awaited if they fill a record, more may follow the restatement
 * @param found where some were written, until an operator has seen that
 * @param accepted a worker reports a repeat for as long as it lives
 */
public record LoggedRepeats(
        @Field(1) List<LateCopy> awaited,
        @Field(2) List<LateCopy.Repeat> found,
        @Field(3) List<LateCopy.Repeat> accepted) {
    static final LoggedRepeats NONE = new LoggedRepeats(List.of(), List.of(), List.of());
}
