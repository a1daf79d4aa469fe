package dev.tidewater.engine.protocol;

import dev.tidewater.api.Job;

/** A join cannot order its two sides without {@link Feature#ALIGNED_JOINS}, so a job with one processes nothing below that level. */
public final class JoinLevel {
    public static final String REASON = "a join that falls behind at feature level 0 gives events the wrong rows";

    private JoinLevel() {}

    /** The lowest feature level at which a job may process its input. */
    public static int lowestFor(Job job) {
        boolean hasJoin = job.stages().stream().anyMatch(stage -> stage.tableLookup() != null);
        return hasJoin ? Feature.ALIGNED_JOINS.level() : 0;
    }
}
