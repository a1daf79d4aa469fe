package dev.tidewater.examples.metering;

import java.util.Map;
import java.util.SplittableRandom;

/** Made-up traffic that a new worker warms up on. It has every kind of event, with the rare ones made commoner. */
final class Samples {
    private static final int METERS = 4000;
    private static final int METERS_WITH_HISTORY = 40;
    private static final int DAYS = 35;
    private static final long DAY_MILLIS = Slot.PER_DAY * Slot.MILLIS;
    private static final long START = 20_000 * DAY_MILLIS;

    /** Each meter reports about five times a quarter hour. */
    private static final long MILLIS_PER_EVENT = Slot.MILLIS / (5 * METERS);

    private Samples() {}

    static Map.Entry<String, Event> number(long number) {
        SplittableRandom random = new SplittableRandom(number);
        if (number < METERS_WITH_HISTORY * DAYS) {
            long ts = START - (DAYS - number / METERS_WITH_HISTORY) * DAY_MILLIS;
            return of(
                    number % METERS_WITH_HISTORY,
                    new Event.Profile(ts, random.ints(Slot.PER_DAY, 100, 500).toArray()));
        }
        long meter = random.nextInt(random.nextInt(10) == 0 ? METERS_WITH_HISTORY : METERS);
        long now = START + number * MILLIS_PER_EVENT;
        int kind = random.nextInt(1000);
        if (kind == 0) {
            return of(meter, new Event.Bill(now));
        }
        long ts = kind < 10 ? now - random.nextLong(DAY_MILLIS) : now;
        return of(
                meter,
                new Event.Reading(
                        ts, random.nextInt(kind == 10 ? 5000 : 10), kind > 995 ? 195 + 20 * (kind - 996) : 230));
    }

    private static Map.Entry<String, Event> of(long meter, Event event) {
        return Map.entry("meter-" + meter, event);
    }
}
