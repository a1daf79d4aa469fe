package dev.tidewater.engine.protocol;

import dev.tidewater.engine.port.OutputMark;
import dev.tidewater.engine.storage.savepoint.SavepointId;
import dev.tidewater.engine.wire.Field;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * How far a job has been stopped, for a savepoint or for a change of its graph. It is in the control log and in every assignment, so it binds every later owner.
 *
 * @param savepoint a change of the graph makes up an id, which tells one attempt from another
 * @param stages how many stages, from the first on, process nothing and send no marks
 * @param isFinal whether the savepoint may have a manifest, so that another job may have taken over
 * @param outputs where each ended when the stop became final. It is logged so that every leader writes the same manifest
 * @param ahead later stages that a change of the graph has stopped before their turn. It needs {@link Feature#CLOSING_CUTS}
 * @param limit keeps the sources that have yet to stop from passing those that have. It needs {@link Feature#COMMON_TURN}
 */
public record Stop(
        @Field(1) SavepointId savepoint,
        @Field(2) int stages,
        @Field(3) boolean isFinal,
        @Field(170) List<OutputMark> outputs,
        @Field(100) List<Integer> ahead,
        @Field(1461) Optional<Limit> limit) {

    /** These stages give no call a turn that is due later. */
    public record Limit(
            @Field(1) List<Integer> stages, @Field(2) long dueMillis) {}

    public Stop(SavepointId savepoint, int stages, boolean isFinal) {
        this(savepoint, stages, isFinal, List.of(), List.of(), Optional.empty());
    }

    public Stop withNextStage() {
        return with(stages);
    }

    /** With this stage stopped too. */
    public Stop with(int stage) {
        TreeSet<Integer> later = new TreeSet<>(ahead);
        later.add(stage);
        int inTurn = stages;
        while (later.remove(inTurn)) {
            inTurn++;
        }
        return new Stop(savepoint, inTurn, false, List.of(), List.copyOf(later), limit);
    }

    public Stop limitedBy(Optional<Limit> next) {
        return new Stop(savepoint, stages, isFinal, outputs, ahead, next);
    }

    public boolean covers(int stage) {
        return stage < stages || ahead.contains(stage);
    }

    public Stop asFinal(List<OutputMark> marks) {
        return new Stop(savepoint, stages, true, marks, ahead, limit);
    }

    /** Whether this is the same stop, and has come at least as far. */
    public boolean includes(Stop other) {
        return savepoint.equals(other.savepoint)
                && stages >= other.stages
                && limit.equals(other.limit)
                && other.ahead.stream().allMatch(this::covers);
    }
}
