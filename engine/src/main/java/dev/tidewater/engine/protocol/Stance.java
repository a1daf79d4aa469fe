package dev.tidewater.engine.protocol;

/** Whether a worker wants ranges. */
public enum Stance {
    /** Its code is still being compiled. It gets ranges only if the job cannot wait. */
    WARMING,
    WARM,
    /** It has been asked to exit, and waits for others to take its ranges. */
    STOPPING
}
