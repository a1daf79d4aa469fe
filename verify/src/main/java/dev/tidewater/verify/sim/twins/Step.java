package dev.tidewater.verify.sim.twins;

import java.time.Duration;
import java.util.Optional;

/** An operator that a {@link Recipe} can have. */
public enum Step {
    REKEY,
    BROADCAST_LOOKUP,
    JOIN,
    JOIN_AS_OF,
    INTERVAL_JOIN,
    REDUCE,
    REDUCE_IN_TIME_ORDER,
    ERASED_REDUCE,
    TUMBLING_WINDOW,
    SLIDING_WINDOW,
    SESSION,
    UPDATING_WINDOW,
    ERASED_WINDOW;

    static final Duration WINDOW = Duration.ofSeconds(2);
    static final Duration SLIDE = Duration.ofMillis(500);
    static final Duration GAP = Duration.ofMillis(600);

    boolean givesUpdates() {
        return this == UPDATING_WINDOW || this == ERASED_WINDOW;
    }

    boolean waitsForTheWatermark() {
        return this != REKEY && this != BROADCAST_LOOKUP && this != JOIN && this != REDUCE;
    }

    static String newKeyOf(String text) {
        return "k" + amountOf(text) % 5;
    }

    static long amountOf(String text) {
        return text.hashCode() & 0xffff;
    }

    static String joined(String text, Optional<String> row) {
        return text + "+" + row.orElse("none");
    }

    /** Its result depends on the order of all the key's records. */
    static String reduced(String soFar, String text) {
        return text + "^" + amountOf(soFar);
    }

    static String total(long startMillis, long sum) {
        return startMillis + "=" + sum;
    }
}
