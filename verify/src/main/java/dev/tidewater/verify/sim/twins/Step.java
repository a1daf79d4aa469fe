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
    ERASED_WINDOW,
    /** A window with updates whose aggregate cannot merge. Behind {@link #PASS} it is chained, and its records have no codec. */
    UNMERGED_WINDOW,
    /** A function that changes nothing. It gives a re-key its stage, and might have had state. */
    PASS,
    /** A function that says whether its event is late. */
    LATENESS_FLAG,
    /** A function that builds tumbling windows from timers in event time. */
    WINDOW_BY_TIMERS,
    /** A function that builds sessions from timers in event time, which it keeps cancelling. */
    SESSION_BY_TIMERS,
    /** A function that reads and writes a value and a map, which both have a time to live in event time. */
    EXPIRING_STATE,
    /** A function that passes its records on, and reports a key that falls silent by a timer in processing time. */
    WATCHDOG,
    /** A function that passes each record on at once, and again by a timer in event time. Only a recipe that is drawn for it has it. */
    REMINDER;

    static final String NO_ROW = "none";

    /** The start of a record that is dropped behind the next lookup. It must not change which rows the others see. */
    static final String ALARM = "alarm:";

    static final Duration WINDOW = Duration.ofSeconds(2);
    static final Duration SLIDE = Duration.ofMillis(500);
    static final Duration GAP = Duration.ofMillis(600);
    static final Duration LIFETIME = Duration.ofMillis(1_500);
    static final Duration SILENCE = Duration.ofSeconds(2);

    private static final String AGAIN = "@again";

    boolean givesUpdates() {
        return this == UPDATING_WINDOW || this == ERASED_WINDOW || this == UNMERGED_WINDOW;
    }

    /** The topic that it reads beside the uses. A broadcast table has no watermark, and does not count. */
    Optional<String> otherInput() {
        return switch (this) {
            case JOIN -> Optional.of(Script.PLANS);
            case JOIN_AS_OF -> Optional.of(Script.RATES);
            case INTERVAL_JOIN -> Optional.of(Script.PAYMENTS);
            case ERASED_REDUCE, ERASED_WINDOW -> Optional.of(Script.CUSTOMERS);
            default -> Optional.empty();
        };
    }

    boolean waitsForTheWatermark() {
        return switch (this) {
            case REKEY, BROADCAST_LOOKUP, JOIN, REDUCE, PASS, LATENESS_FLAG, EXPIRING_STATE, WATCHDOG -> false;
            default -> true;
        };
    }

    boolean holdsEveryRecord() {
        return waitsForTheWatermark() && this != REMINDER;
    }

    static String newKeyOf(String text) {
        return "k" + amountOf(text) % 5;
    }

    static long amountOf(String text) {
        return text.hashCode() & 0xffff;
    }

    static String joined(String text, Optional<String> row) {
        return text + "+" + row.orElse(NO_ROW);
    }

    /** Its result depends on the order of all the key's records. */
    static String reduced(String soFar, String text) {
        return text + "^" + amountOf(soFar);
    }

    static String reminded(String text) {
        return text + AGAIN;
    }

    static boolean isReminder(String text) {
        return text.contains(AGAIN);
    }

    static String flagged(String text, boolean isLate) {
        return text + (isLate ? "!late" : "!on-time");
    }

    /** The entry of the expiring map that a record of this time counts in. */
    static long slotOf(long millis) {
        return millis / WINDOW.toMillis();
    }

    static String recalled(String text, Optional<String> previous, long countInSlot) {
        return text + "~" + previous.map(Step::amountOf).orElse(-1L) + "~" + countInSlot;
    }

    static String total(long startMillis, long sum) {
        return startMillis + "=" + sum;
    }
}
