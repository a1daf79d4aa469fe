package dev.tidewater.bench.load;

import dev.tidewater.bench.check.Timeline;
import dev.tidewater.bench.oracle.Event;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A stream of events in one lane: when each is due, and what it is. Only the lane's sender thread calls it. */
record Feed(Pace pace, Source source) {
    /** Decides when events are sent. */
    interface Pace {
        long NOT_YET = -1;

        /** The time for which the next event was scheduled, if it has come. That event then counts as taken. */
        long takeDue(long nowMicros);

        /** Open loop: the schedule takes no notice of how the engine, or the sender, keeps up. */
        static Pace scheduled(long startMicros, LongToDoubleFunction eventsPerSecondAt) {
            return scheduled(startMicros, eventsPerSecondAt, 1);
        }

        /** Open loop too, in groups of events that are due at one moment. */
        static Pace scheduled(long startMicros, LongToDoubleFunction groupsPerSecondAt, int groupSize) {
            return new Pace() {
                private long taken;
                private double elapsedMicros;

                @Override
                public long takeDue(long nowMicros) {
                    long due = startMicros + (long) elapsedMicros;
                    if (due > nowMicros) {
                        return NOT_YET;
                    }
                    if (++taken % groupSize == 0) {
                        elapsedMicros += Timeline.MICROS_PER_SECOND / groupsPerSecondAt.applyAsDouble(due);
                    }
                    return due;
                }
            };
        }

        /** Closed loop: as fast as results come, with a bounded number of events unanswered. */
        static Pace windowed(Timeline timeline, long window) {
            return nowMicros -> timeline.sent() - timeline.answered() < window ? nowMicros : NOT_YET;
        }
    }

    /** Makes the events. */
    interface Source {
        /** Returns null once there are no more. */
        @Nullable
        Addressed next(long scheduledMicros);
    }

    /** An event for the meter at this index of the lane's ledger. */
    record Addressed(int index, Event event) {}
}
