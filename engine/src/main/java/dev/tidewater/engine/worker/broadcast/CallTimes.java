package dev.tidewater.engine.worker.broadcast;

/** The event times of a call that has ended. They are asked for only if its stage has a broadcast lookup or leads to one. */
public interface CallTimes {
    /** That of its event or its timer. */
    long ownMillis();

    /** Of the earliest timer that it has set, or the end of time. */
    long firstTimerMillis();
}
