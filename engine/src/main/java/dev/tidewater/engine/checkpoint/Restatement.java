package dev.tidewater.engine.checkpoint;

import java.util.List;

/**
 * All that a term holds as of one commit.
 *
 * @param runsSettledBelow the term will never add a run with a lower number to a lineage
 */
public record Restatement(List<Checkpoint> checkpoints, long runsSettledBelow) {
    public static final Restatement NONE = new Restatement(List.of(), 0);
}
