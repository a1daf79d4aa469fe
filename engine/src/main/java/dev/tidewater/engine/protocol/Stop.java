package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * How far a job has been stopped, for a savepoint or for a change of its graph. It is in the control log and in every assignment, so it binds every later owner.
 *
 * @param savepoint a change of the graph makes up an id, which tells one attempt from another
 * @param stages how many stages, from the first on, process nothing and send no marks
 * @param isFinal whether the savepoint may have a manifest, so that another job may have taken over
 * @param outputs where each ended when the stop became final. It is logged so that every leader writes the same manifest
 */
public record Stop(
        @Field(1) SavepointId savepoint,
        @Field(2) int stages,
        @Field(3) boolean isFinal,
        @Field(170) List<OutputMark> outputs) {
    public Stop(SavepointId savepoint, int stages, boolean isFinal) {
        this(savepoint, stages, isFinal, List.of());
    }

    public Stop withNextStage() {
        return new Stop(savepoint, stages + 1, false);
    }

    public Stop asFinal(List<OutputMark> marks) {
        return new Stop(savepoint, stages, true, marks);
    }

    /** Whether this is the same stop, and has come at least as far. */
    public boolean includes(Stop other) {
        return savepoint.equals(other.savepoint) && stages >= other.stages;
    }
}
