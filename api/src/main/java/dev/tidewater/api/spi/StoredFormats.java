package dev.tidewater.api.spi;

import dev.tidewater.api.Context;

/** A context that knows which formats of the operators' state every node of its job can read. A job has no need of this. */
public interface StoredFormats {
    /** Whether a window's cell may say that the timer of its next early result is set. */
    boolean notesEarlyTimers();

    static boolean notesEarlyTimers(Context context) {
        return context instanceof StoredFormats formats && formats.notesEarlyTimers();
    }
}
