package dev.tidewater.engine.worker.broadcast;

import java.util.function.BooleanSupplier;

/** Ends a call whose version of a broadcast table has to be read again. Its range waits, and then makes the call anew. */
public final class AwaitsRowsException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient BooleanSupplier isOver;

    AwaitsRowsException(String topic, BooleanSupplier isOver) {
        super("an earlier version of the broadcast table " + topic + " is being read again", null, false, false);
        this.isOver = isOver;
    }

    /** Whether the call may be made again. That version is read only for as long as somebody asks this. */
    public boolean isOver() {
        return isOver.getAsBoolean();
    }
}
