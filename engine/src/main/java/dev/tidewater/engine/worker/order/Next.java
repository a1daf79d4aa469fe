package dev.tidewater.engine.worker.order;

import dev.tidewater.engine.protocol.Wait;
import java.util.List;
import java.util.stream.Stream;

/** What a range is to do next, or why it can do nothing. Every answer exists once, so giving one allocates nothing. */
public sealed interface Next {
    enum Call implements Next {
        /** Run the event at the head of the input. */
        EVENT,

        /** Fire {@link Sequencer#dueTimer}. */
        TIMER
    }

    /** No event is queued and no timer is due. */
    record Idle() implements Next {
        public static final Idle INSTANCE = new Idle();
    }

    record Waiting(Wait reason) implements Next {
        private static final List<Waiting> ALL =
                Stream.of(Wait.values()).map(Waiting::new).toList();

        @SuppressWarnings("EnumOrdinal") // Only an index into the list above.
        public static Waiting of(Wait reason) {
            return ALL.get(reason.ordinal());
        }
    }
}
