package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import java.util.PrimitiveIterator;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The kinds of event stream that the metering job's load is made of, for one lane. */
final class Sources {
    private static final int ONE_BILL_IN = 10_000;
    private static final int ONE_ANOMALY_IN = 1_000;
    private static final long DAY_MILLIS = History.DAY_SLOTS * History.SLOT_MILLIS;

    private final int meters;
    private final Draw draw;
    private final MeterClock clock;
    private final RandomGenerator random;

    Sources(int meters, Draw draw, MeterClock clock, RandomGenerator random) {
        this.meters = meters;
        this.draw = draw;
        this.clock = clock;
        this.random = random;
    }

    /** Each meter's whole history, one meter after another. */
    Feed.Source history(int days) {
        PrimitiveIterator.OfLong turns =
                LongStream.range(0, (long) meters * days).iterator();
        return _ -> {
            if (!turns.hasNext()) {
                return null;
            }
            long turn = turns.nextLong();
            return new Feed.Addressed((int) (turn / days), new Event.HistoryDay((int) (turn % days)));
        };
    }

    /** Readings and the odd bill, for as long as {@code goesOnAt} holds for their scheduled time. */
    Feed.Source live(LongPredicate goesOnAt) {
        return micros -> {
            if (!goesOnAt.test(micros)) {
                return null;
            }
            long ts = clock.millisAt(micros);
            Event event = random.nextInt(ONE_BILL_IN) == 0 ? new Event.Bill(ts) : reading(ts);
            return new Feed.Addressed(draw.next(micros, random), event);
        };
    }

    /** One bill, or one reading, for each of {@code count} meters spread evenly over the lane. */
    Feed.Source sweep(int count, boolean bills) {
        PrimitiveIterator.OfLong turns = LongStream.range(0, count).iterator();
        return micros -> {
            if (!turns.hasNext()) {
                return null;
            }
            long ts = clock.millisAt(micros);
            return new Feed.Addressed(
                    (int) (turns.nextLong() * meters / count), bills ? new Event.Bill(ts) : reading(ts));
        };
    }

    private Event reading(long ts) {
        long lateMillis = random.nextInt(ONE_ANOMALY_IN) == 0 ? random.nextLong(1, DAY_MILLIS + 1) : 0;
        int volts = random.nextInt(220, 241);
        if (random.nextInt(ONE_ANOMALY_IN) == 0) {
            volts += random.nextBoolean() ? 40 : -40;
        }
        return new Event.Reading(ts - lateMillis, random.nextInt(10), volts);
    }
}
