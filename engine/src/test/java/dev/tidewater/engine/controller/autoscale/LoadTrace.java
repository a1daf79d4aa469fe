package dev.tidewater.engine.controller.autoscale;

import java.time.Duration;
import java.util.Random;

/** A day of made-up load for a fleet of about 200 workers, and a model of a job that follows a policy through it. */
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
    OUTAGE;

    static final int DAY = 86_400;
    static final LoadPolicy.Limits LIMITS = new LoadPolicy.Limits(100, 500, 15_000);

    private static final double BASE = 200 * LIMITS.eventsPerWorker();
    private static final double MAX_PER_WORKER = 1.5 * LIMITS.eventsPerWorker();
    private static final int SECONDS_TO_START_A_MACHINE = 120;

    /**
     * @param reversals growths that follow a shrink, and shrinks that follow a growth
     * @param secondsBehind for how long more than ten seconds of the usual input waited, or two batches
     */
    record Day(int rescales, int reversals, int secondsBehind, long meanWorkers, int mostWorkers, int lastWorkers) {}

    Day follow(LoadPolicy.Tuning tuning, long seed) {
        LoadPolicy policy = new LoadPolicy(LIMITS, Duration.ofMinutes(1), tuning);
        Random random = new Random(seed);
        int[] wanted = new int[DAY + 1];
        wanted[0] = 200;
        double drift = 0;
        long arrived = 0;
        long backlog = 0;
        long workerSeconds = 0;
        int rescales = 0;
        int reversals = 0;
        int direction = 0;
        int behind = 0;
        int most = 0;
        for (int second = 0; second < DAY; second++) {
            drift += -drift / 600 + random.nextGaussian() * 0.08 * Math.sqrt(2.0 / 600);
            double noise = Math.max(0, 1 + random.nextGaussian() * (this == NOISE ? 0.2 : 0.03));
            long events = Math.round(BASE * noise * (this == DRIFT ? 1 + drift : level(second)));
            int working = Math.min(wanted[second], wanted[Math.max(0, second - SECONDS_TO_START_A_MACHINE)]);
            arrived += events;
            backlog = Math.max(0, backlog + events - Math.round(working * MAX_PER_WORKER));
            behind += backlog > 10 * BASE * (this == BATCHES ? 8 : 1) ? 1 : 0;
            workerSeconds += wanted[second];
            long nanos = Duration.ofSeconds(second).toNanos();
            policy.observe(nanos, arrived, backlog);
            wanted[second + 1] = second % 5 == 0 ? policy.advise(nanos, wanted[second], 0) : wanted[second];
            int change = Integer.signum(wanted[second + 1] - wanted[second]);
            if (change != 0) {
                rescales++;
                reversals += change == -direction ? 1 : 0;
                direction = change;
            }
            most = Math.max(most, wanted[second]);
        }
        return new Day(rescales, reversals, behind, workerSeconds / DAY, most, wanted[DAY]);
    }

    private double level(int second) {
        double hour = second / 3600.0;
        int sinceNoon = second - DAY / 2;
        return switch (this) {
            case NOISE, DRIFT -> 1;
            case EVENING -> 1 + 0.6 * Math.clamp(2 * Math.min(hour - 17, 23 - hour), 0, 1);
            case STEP -> hour >= 17 && hour < 23 ? 1.6 : 1;
            case QUARTER_HOURS -> second % 900 < 10 ? 3 : 1;
            case HALF_HOURLY_SURGE -> second % 1800 >= 1500 ? 1.5 : 1;
            case BATCHES -> second % 40 == 0 ? 40 * STEP.level(second) : 0;
            case OUTAGE -> sinceNoon < 0 || sinceNoon >= 360 ? 1 : sinceNoon < 300 ? 0 : 6;
        };
    }
}
