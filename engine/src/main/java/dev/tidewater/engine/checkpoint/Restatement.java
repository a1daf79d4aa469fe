package dev.tidewater.engine.checkpoint;

import dev.tidewater.engine.wire.Field;
import java.util.List;

/**
 * All that a term holds as of one commit.
 *
 * @param runsSettledBelow the term will never add a run with a lower number to a lineage
 */
public record Restatement(
        @Field(1) List<Checkpoint> checkpoints, @Field(2) long runsSettledBelow) {
    public static final Restatement NONE = new Restatement(List.of(), 0);
}
