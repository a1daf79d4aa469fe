package dev.tidewater.engine.controller.autoscale;

import dev.tidewater.engine.port.InputLog;
import java.time.Duration;
import java.util.Random;

/** A day of made-up load that needs about 40 workers, and a {@link ModelFleet} that follows a policy through it. */
enum LoadTrace {
    /** Each second is off by 20%, independently. */
    NOISE,
    /** The level drifts by about 8%, over ten minutes or so. */
    DRIFT,
    /** 60% more from 17:00 to 23:00, with ramps of half an hour. */
    EVENING,
    /** 60% more from 17:00 to 23:00, all at once. */
    STEP,
    /** Three times the load for the first ten seconds of each quarter hour. */
    QUARTER_HOURS,
    /** 50% more for five minutes of each half hour. */
    HALF_HOURLY_SURGE,
    /** As {@link #STEP}, from senders that flush every 40 s. */
    BATCHES,
    /** Nothing for five minutes at noon, and then all of it within one. */
    HELD_BACK,
    /**
     * Half the load until 06:00, and then as {@link #STEP}. Kafka is down from 10:00 to 10:30, and its senders come back 40 s later
     * with the last five minutes. From 13:00 to 15:00 a release makes calls three times as dear.
     */
    BAD_DAY;

    static final int DAY = 86_400;
    static final int USUAL_WORKERS = 40;
    static final LoadPolicy.Limits LIMITS = new LoadPolicy.Limits(10, 200);

    private static final long EVENTS_PER_WORKER = 7_500;
    private static final double BASE = USUAL_WORKERS * EVENTS_PER_WORKER;
    private static final int SECONDS_TO_START_A_MACHINE = 120;
    private static final int OUTAGE_START = 36_000;
    private static final int OUTAGE_END = OUTAGE_START + 1800;

    /**
     * @param reversals growths that follow a shrink, and shrinks that follow a growth
     * @param secondsBehind for how long more than ten seconds of the usual input waited, or two batches
     * @param longestShortfall in seconds, in which it wanted under 85% of the workers of a perfect forecast
     * @param harmfulShrinks those made while it was behind, or during the outage or before its senders were back
     * @param cost its worker-hours over those of a perfect forecast, which keeps its workers 70% busy in every second
     */
    record Day(
            int rescales,
            int reversals,
            int secondsBehind,
            int longestShortfall,
            int harmfulShrinks,
            double cost,
            int mostWorkers,
            int lastWorkers) {}

    Day follow(LoadPolicy.Tuning tuning, long seed) {
        LoadPolicy policy = new LoadPolicy(LIMITS, ModelFleet.WINDOW, InputLog.KAFKA_RECONNECT_TIME, tuning);
        ModelFleet fleet = new ModelFleet(USUAL_WORKERS);
        Random random = new Random(seed);
        int[] wanted = new int[DAY + 1];
        wanted[0] = USUAL_WORKERS;
        Tally tally = new Tally();
        double drift = 0;
        for (int second = 0; second < DAY; second++) {
            drift += -drift / 600 + random.nextGaussian() * 0.08 * Math.sqrt(2.0 / 600);
            double noise = Math.max(0, 1 + random.nextGaussian() * (this == NOISE ? 0.2 : 0.03));
            double events = BASE * noise * (this == DRIFT ? 1 + drift : sent(second));
            double secondsPerEvent = dearness(second) * LoadPolicy.BUSY_SHARE / EVENTS_PER_WORKER;
            int working = Math.min(wanted[second], wanted[Math.max(0, second - SECONDS_TO_START_A_MACHINE)]);
            long nanos = Duration.ofSeconds(second).toNanos();
            policy.observe(nanos, fleet.step(nanos, working, events, secondsPerEvent, !isOutage(second, 0)));
            wanted[second + 1] =
                    isOutage(second, 0) ? wanted[second] : policy.advise(nanos, wanted[second], working, 0);
            double perfect = Math.ceil(USUAL_WORKERS * dearness(second) * (this == DRIFT ? 1 + drift : level(second)));
            boolean isBehind = fleet.waiting() > 10 * BASE * (this == BATCHES ? 8 : 1);
            tally.add(wanted[second], wanted[second + 1], perfect, isBehind, isOutage(second, 40));
        }
        return tally.of(wanted[DAY]);
    }

    private boolean isOutage(int second, int secondsMore) {
        return this == BAD_DAY && second >= OUTAGE_START && second < OUTAGE_END + secondsMore;
    }

    private double dearness(int second) {
        return this == BAD_DAY && second >= 13 * 3600 && second < 15 * 3600 ? 3 : 1;
    }

    /** The level, as senders' habits and troubles make it arrive. */
    private double sent(int second) {
        int sinceNoon = second - DAY / 2;
        return switch (this) {
            case QUARTER_HOURS -> second % 900 < 10 ? 3 : 1;
            case BATCHES -> second % 40 == 0 ? 40 * level(second) : 0;
            case HELD_BACK -> sinceNoon < 0 || sinceNoon >= 360 ? 1 : sinceNoon < 300 ? 0 : 6;
            case BAD_DAY -> isOutage(second, 40) ? 0 : isOutage(second, 70) ? 11 : level(second);
            default -> level(second);
        };
    }

    private double level(int second) {
        double hour = second / 3600.0;
        return switch (this) {
            case NOISE, DRIFT, QUARTER_HOURS, HELD_BACK -> 1;
            case EVENING -> 1 + 0.6 * Math.clamp(2 * Math.min(hour - 17, 23 - hour), 0, 1);
            case STEP, BATCHES -> hour >= 17 && hour < 23 ? 1.6 : 1;
            case HALF_HOURLY_SURGE -> second % 1800 >= 1500 ? 1.5 : 1;
            case BAD_DAY -> hour < 6 ? 0.5 : STEP.level(second);
        };
    }

    private static final class Tally {
        private int rescales;
        private int reversals;
        private int direction;
        private int behind;
        private int shortfall;
        private int longestShortfall;
        private int harmfulShrinks;
        private int most;
        private double workerSeconds;
        private double perfectSeconds;

        void add(int wanted, int next, double perfect, boolean isBehind, boolean isBlind) {
            int change = Integer.signum(next - wanted);
            if (change != 0) {
                rescales++;
                reversals += change == -direction ? 1 : 0;
                direction = change;
            }
            harmfulShrinks += change < 0 && (isBehind || isBlind) ? 1 : 0;
            behind += isBehind ? 1 : 0;
            shortfall = wanted < 0.85 * perfect ? shortfall + 1 : 0;
            longestShortfall = Math.max(longestShortfall, shortfall);
            most = Math.max(most, wanted);
            workerSeconds += wanted;
            perfectSeconds += perfect;
        }

        Day of(int last) {
            return new Day(
                    rescales,
                    reversals,
                    behind,
                    longestShortfall,
                    harmfulShrinks,
                    workerSeconds / perfectSeconds,
                    most,
                    last);
        }
    }
}
