package dev.tidewater.engine.worker.order;

/** What a range is to do next, or why it can do nothing. */
public enum Next {
    /** Run the event at the head of the input. */
    EVENT,

    /** Fire {@link Sequencer#dueTimer}. */
    TIMER,

    /** The call whose turn it is has begun, and waits for state or for a service. */
    PARKED_CALL,

    /** A table that the next call may read has yet to catch up with it. */
    TABLE,

    /** No event is queued and no timer is due. */
    NO_INPUT;

    public boolean isCall() {
        return this == EVENT || this == TIMER;
    }
}
