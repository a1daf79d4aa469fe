package dev.tidewater.engine.protocol;

import dev.tidewater.engine.wire.Case;

/** Whether a worker wants ranges. */
public enum Readiness {
    /** Its code is still being compiled, or its broadcast tables read. It gets ranges only if the job cannot wait. */
    @Case(1)
    WARMING,
    @Case(2)
    WARM,
    /** It has been asked to exit, and waits for others to take its ranges. */
    @Case(3)
    STOPPING
}
