package dev.tidewater.verify.sim.world;

/**
 * What every part of one run shares.
 *
 * @param raisesLevel whether the job starts at feature level 0, and is raised in the storm
 */
public record World(Timeline timeline, Dice dice, Weather weather, Coverage coverage, boolean raisesLevel) {
    public static final long LONGEST_DELAY_NANOS = 8 * Timeline.SECONDS;

    public static World create(Dice dice) {
        return create(dice, false);
    }

    public static World create(Dice dice, boolean raisesLevel) {
        Coverage coverage = new Coverage();
        return new World(new Timeline(), dice, new Weather(dice, coverage), coverage, raisesLevel);
    }

    /** The time that one hop takes on a healthy network. It varies enough to reorder what is sent together. */
    public long hopNanos() {
        return dice.uniform(50 * Timeline.MICROS, dice.chance(0.05) ? 8 * Timeline.MILLIS : Timeline.MILLIS);
    }

    /** A delay that may outlast any timeout. */
    public long longDelayNanos() {
        return dice.spread(10 * Timeline.MILLIS, LONGEST_DELAY_NANOS);
    }
}
