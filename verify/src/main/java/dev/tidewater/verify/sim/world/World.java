package dev.tidewater.verify.sim.world;

/** What every part of one run shares. */
public record World(
        Timeline timeline, Dice dice, Weather weather, Coverage coverage, LevelChange levelChange, BrokerSize brokers) {
    public static final long LONGEST_DELAY_NANOS = 8 * Timeline.SECONDS;

    public static World create(Dice dice) {
        return create(dice, LevelChange.NONE);
    }

    public static World create(Dice dice, LevelChange levelChange) {
        return create(dice, levelChange, BrokerSize.USUAL);
    }

    public static World create(Dice dice, LevelChange levelChange, BrokerSize brokers) {
        Coverage coverage = new Coverage();
        return new World(new Timeline(), dice, new Weather(dice, coverage), coverage, levelChange, brokers);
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
