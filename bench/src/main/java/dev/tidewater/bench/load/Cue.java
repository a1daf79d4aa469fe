package dev.tidewater.bench.load;

import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** A change to the load that every shard makes. Rates and counts are those of the whole run; times are wall-clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.MINIMAL_CLASS)
public sealed interface Cue {
    /** The meters' clock reads the start of the first quarter hour after the history at this moment. */
    record StartClock(long micros) implements Cue {}

    /** The meters' clock is set forward, so that a quarter hour begins at this moment. */
    record QuarterHour(long micros) implements Cue {}

    /** The meters' clock runs so many times as fast as real time, until {@link Calm}. */
    record FastClock(long startMicros, int speed) implements Cue {}

    /** From this moment, live traffic is open loop at this rate. */
    record Live(long startMicros, double eventsPerSecond) implements Cue {}

    /** From now on, live traffic comes as fast as it takes to keep this many events unanswered. */
    record Backlog(long events) implements Cue {}

    /** On top of the live traffic, so many meters get one bill or reading each, evenly over this time. */
    record Sweep(int meters, boolean bills, long startMicros, long lengthMillis) implements Cue {}

    /** On top of the live traffic, so many meters a second each send a surge, until {@link Calm}. */
    record Surges(Surge surge, long startMicros, double metersPerSecond) implements Cue {}

    /** Live events are spread over the meters as this {@link Traffic} says, until {@link Calm}. */
    record Redraw(String traffic) implements Cue {}

    /** Only the run's usual live traffic goes on. */
    record Calm() implements Cue {}

    /** The input has got so many partitions. The lanes learn that one after another, this far apart. */
    record Spread(int partitions, long startMicros, long apartMicros) implements Cue {}

    /** Live traffic stops. */
    record Stop() implements Cue {}

    /** Live traffic stops for good, and each shard goes on to its last checks. */
    record End() implements Cue {}

    /** The one cue that the other shards give: this one has come so far. */
    record Ready(int shard, Milestone milestone) implements Cue {}

    enum Milestone {
        /** The shard could send its history. All begin together, or the job would see a load that is uneven. */
        CONNECTED,
        HISTORY_IS_IN
    }
}
