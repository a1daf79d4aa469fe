package dev.tidewater.engine.worker.task;

/** Whether a range's operators hold records back, for a table or for the watermark. */
public enum Holding {
    NONE,
    SOME,

    /** Its timers, which tell, are being loaded. */
    UNKNOWN
}
