package dev.tidewater.engine.wire;

import java.util.Optional;

/**
 * The feature levels that one build of Tidewater can run a job at, both ends included. Level 0 is the formats of commit f82a90be,
 * level 1 those of d85756c7, level 2 those of 9d552cb60, and level 3 those of 47b3386f1. A build reads the data of lower levels too,
 * and raises such a job to its lowest before it processes.
 */
public record FeatureLevels(@Field(1) int min, @Field(2) int max) {
    public static final FeatureLevels OF_THIS_BUILD = new FeatureLevels(1, 4);

    public boolean includes(int level) {
        return min <= level && level <= max;
    }

    /** Why a node with these levels must stay out of a job at that level, and what to do, if it must. */
    public Optional<String> obstacleAt(int level) {
        if (includes(level)) {
            return Optional.empty();
        }
        return Optional.of(
                "its build of Tidewater supports feature %s, but the job is at level %d. Start it with a build that supports level %d"
                        .formatted(this, level, level));
    }

    @Override
    public String toString() {
        return min == max ? "level " + min : "levels " + min + " to " + max;
    }
}
