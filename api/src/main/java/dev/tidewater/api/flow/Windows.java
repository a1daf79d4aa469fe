package dev.tidewater.api.flow;

import java.time.Duration;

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
