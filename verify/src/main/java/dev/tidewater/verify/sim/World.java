package dev.tidewater.verify.sim;

/** What every part of one run shares. */
record World(Timeline timeline, Dice dice, Weather weather, Coverage coverage) {
    static final long LONGEST_DELAY_NANOS = 8 * Timeline.SECONDS;

    static World create(Dice dice) {
        Coverage coverage = new Coverage();
        return new World(new Timeline(), dice, new Weather(dice, coverage), coverage);
    }

    /** The time that one hop takes on a healthy network. It varies enough to reorder what is sent together. */
    long hopNanos() {
        return dice.nanos(50 * Timeline.MICROS, dice.chance(0.05) ? 8 * Timeline.MILLIS : Timeline.MILLIS);
    }

    /** A delay that may outlast any timeout. */
    long longDelayNanos() {
        return dice.spread(10 * Timeline.MILLIS, LONGEST_DELAY_NANOS);
    }
}
