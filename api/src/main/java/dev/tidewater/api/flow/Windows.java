package dev.tidewater.api.flow;

import java.time.Duration;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.Objects;

/** How event time is cut into windows. A window includes its start and not its end. */
public sealed interface Windows {
    /** Windows of one size, back to back, counted from the epoch. */
    static Fixed tumbling(Duration size) {
        return sliding(size, size);
    }

    /** Windows of one size, of which one starts every {@code slide}. Kafka Streams calls them hopping windows. */
    static Fixed sliding(Duration size, Duration slide) {
        return new Fixed(size, slide, Duration.ZERO);
    }

    /** Records less than a gap apart share a window, which runs from the first of them until a gap after the last. */
    static Windows session(Duration gap) {
        return new Session(gap);
    }

    /** From midnight to midnight in a time zone, so 23 or 25 hours when its clocks change. */
    static Windows days(ZoneId zone) {
        return new Calendar(ChronoUnit.DAYS, zone);
    }

    /** From Monday to Monday in a time zone. */
    static Windows weeks(ZoneId zone) {
        return new Calendar(ChronoUnit.WEEKS, zone);
    }

    /** The months of the calendar in a time zone. */
    static Windows months(ZoneId zone) {
        return new Calendar(ChronoUnit.MONTHS, zone);
    }

    /** Days, weeks or months in a time zone. */
    record Calendar(ChronoUnit unit, ZoneId zone) implements Windows {
        public Calendar {
            Objects.requireNonNull(zone, "zone");
            if (unit != ChronoUnit.DAYS && unit != ChronoUnit.WEEKS && unit != ChronoUnit.MONTHS) {
                throw new IllegalArgumentException("windows of the calendar are days, weeks or months, not " + unit);
            }
        }
    }

    /** Tumbling or sliding windows. */
    record Fixed(Duration size, Duration slide, Duration offset) implements Windows {
        public Fixed {
            Spans.millis("a window's offset", offset);
            if (Spans.positiveMillis("a window's size", size) < Spans.positiveMillis("a window's slide", slide)) {
                throw new IllegalArgumentException("windows of " + size + " that start every " + slide
                        + " would leave records out; filter those first, and use tumbling windows");
            }
        }

        /** Moves every window later, as for days that do not begin at midnight UTC. */
        public Fixed offsetBy(Duration newOffset) {
            return new Fixed(size, slide, newOffset);
        }
    }

    /** Session windows. */
    record Session(Duration gap) implements Windows {
        public Session {
            Spans.positiveMillis("a session's gap", gap);
        }
    }
}
