package dev.tidewater.api.spi;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.MapSpec;

/** A context that knows which formats of the operators' state every node of its job can read. A job has no need of this. */
public interface StoredFormats {
    /** Where windows list the late records that they hold. It is in no schema, so that a job declares the same states at every feature level. */
    MapSpec<byte[], byte[]> HELD = new MapSpec<>("\u0001held", Codecs.BYTES, Codecs.BYTES);

    /** Whether a window's cell may say that the timer of its next early result is set. */
    boolean notesEarlyTimers();

    /** Whether a window may hold a late record whatever its aggregate, and may use {@link #HELD}. */
    default boolean holdsEveryCorrection() {
        return false;
    }

    /** Whether a sliding window may store {@link PaneSpans}. */
    default boolean keepsPaneSpans() {
        return false;
    }

    static boolean keepsPaneSpans(Context context) {
        return context instanceof StoredFormats formats && formats.keepsPaneSpans();
    }

    static boolean holdsEveryCorrection(Context context) {
        return context instanceof StoredFormats formats && formats.holdsEveryCorrection();
    }

    static boolean notesEarlyTimers(Context context) {
        return context instanceof StoredFormats formats && formats.notesEarlyTimers();
    }
}
