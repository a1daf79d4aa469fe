package dev.tidewater.bench.load;

import dev.tidewater.bench.oracle.Event;
import dev.tidewater.bench.oracle.History;
import java.util.PrimitiveIterator;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The kinds of event stream that the metering job's load is made of, for one lane. */
final class Sources {
    private static final int ONE_BILL_IN = 10_000;
    private static final int ONE_ANOMALY_IN = 1_000;
    private static final long DAY_MILLIS = History.DAY_SLOTS * History.SLOT_MILLIS;

    private final int meters;
    private final int historySlots;
    private final Supplier<Draw> draw;
    private final MeterClock clock;
    private final RandomGenerator random;

    Sources(int meters, int historySlots, Supplier<Draw> draw, MeterClock clock, RandomGenerator random) {
        this.meters = meters;
        this.historySlots = historySlots;
        this.draw = draw;
        this.clock = clock;
        this.random = random;
    }

    /** Days of the history: one meter after another up to {@code agedFrom}, and from there one day after another. */
    Feed.Source history(int firstDay, int agedFrom, int days) {
        int freshDays = agedFrom - firstDay;
        long freshTurns = (long) meters * freshDays;
        PrimitiveIterator.OfLong turns =
                LongStream.range(0, (long) meters * (days - firstDay)).iterator();
        return _ -> {
            if (!turns.hasNext()) {
                return null;
            }
            long turn = turns.nextLong();
            long index = turn < freshTurns ? turn / freshDays : turn % meters;
            long day = firstDay + (turn < freshTurns ? turn % freshDays : turn / meters);
            return new Feed.Addressed((int) index, new Event.HistoryDay((int) day));
        };
    }

    /** One random meter's surge after another, for as long as {@code goesOnAt} holds for their scheduled time. */
    Feed.Source surges(Surge surge, LongPredicate goesOnAt) {
        int stepSlots = surge == Surge.PROFILES ? History.DAY_SLOTS : historySlots / (surge.events + 1);
        int spanSlots = stepSlots * surge.events;
        return new Feed.Source() {
            private long sent;
            private int index;
            private long firstTs;

            @Override
            public Feed.@Nullable Addressed next(long micros) {
                long place = sent++ % surge.events;
                if (place == 0) {
                    if (!goesOnAt.test(micros)) {
                        return null;
                    }
                    index = random.nextInt(meters);
                    int slotsAgo = random.nextInt(spanSlots, Math.max(spanSlots, historySlots) + 1);
                    firstTs = clock.millisAt(micros) - slotsAgo * History.SLOT_MILLIS;
                }
                long ts = firstTs + place * stepSlots * History.SLOT_MILLIS;
                Event event = switch (surge) {
                    case BILL -> new Event.Bill(clock.millisAt(micros));
                    case LATE_READINGS -> reading(ts);
                    case PROFILES ->
                        new Event.Profile(
                                ts, random.ints(History.DAY_SLOTS, 0, 10).toArray());
                };
                return new Feed.Addressed(index, event);
            }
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
            return new Feed.Addressed(draw.get().next(micros, random), event);
        };
    }

    /** One bill, or one reading, for a random meter in each of {@code count} equal parts of the lane. */
    Feed.Source sweep(int count, boolean bills) {
        PrimitiveIterator.OfLong turns = LongStream.range(0, count).iterator();
        return micros -> {
            if (!turns.hasNext()) {
                return null;
            }
            long ts = clock.millisAt(micros);
            long turn = turns.nextLong();
            long index = random.nextLong(turn * meters / count, (turn + 1) * meters / count);
            return new Feed.Addressed((int) index, bills ? new Event.Bill(ts) : reading(ts));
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
