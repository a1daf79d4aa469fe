package dev.tidewater.engine.time;

import java.util.Optional;

/** Processing time, as a job's calls see it. */
public interface TimeOfDay {
    /** Timers fire and state expires by this. Where the time is in doubt, it is the earliest that it can be. */
    long nowMillis();

    /** A time to live counts from this. Where the time is in doubt, it is the latest that it can be. */
    default long latestMillis() {
        return nowMillis();
    }

    /** No one wrong clock can make this too late. */
    default long lowestMillis() {
        return nowMillis();
    }

    /** How far the latest time was beyond the earliest at the last reading of either. */
    default long doubtMillis() {
        return 0;
    }

    /** Why nobody can say when state expires, if that is so. Either guess could give a wrong answer. */
    default Optional<String> objectionToExpiry() {
        return Optional.empty();
    }
}
