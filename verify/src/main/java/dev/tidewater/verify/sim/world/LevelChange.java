package dev.tidewater.verify.sim.world;

/** What becomes of the job's feature level in one run. */
public enum LevelChange {
    /** The job has the latest level all along. */
    NONE,

    /** The controllers pin it at 0, and an operator raises it in the storm. */
    RAISE,

    /** The job starts on an older build of Tidewater. An operator replaces that and raises the level in the storm. */
    ROLLOUT;

    public static LevelChange ofSeed(long seed) {
        return switch ((int) (seed % 10)) {
            case 4 -> RAISE;
            case 9 -> ROLLOUT;
            default -> NONE;
        };
    }
}
