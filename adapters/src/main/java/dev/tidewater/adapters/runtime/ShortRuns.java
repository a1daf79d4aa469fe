package dev.tidewater.adapters.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Tells whether a coroutine has run for less time than it would take to suspend it, which is mostly the look for {@link HeldMonitors}.
 * Coroutines are timed only while that is often asked, so the calls of a worker that seldom misses read no clock. It is for one thread.
 */
final class ShortRuns {
    /** On a busy worker, to suspend and resume takes about this long. See journal/decisions/a-miss-in-a-move.md. */
    private static final long SUSPENSION_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final int TIMED_AFTER_A_QUESTION = 1024;

    /** With a worker's JVM options, a lambda that captures is allocated by a native call. */
    private final class Timed implements BooleanSupplier {
        private final long startNanos = nanos.getAsLong();

        @Override
        public boolean getAsBoolean() {
            timeTheNext();
            return nanos.getAsLong() - startNanos < SUSPENSION_NANOS;
        }
    }

    private final LongSupplier nanos;
    private final BooleanSupplier untimed = this::denyUntimed;
    private int toBeTimed;

    ShortRuns(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Gives what says whether a run that begins now is still short. */
    BooleanSupplier begin() {
        if (toBeTimed == 0) {
            return untimed;
        }
        toBeTimed--;
        return new Timed();
    }

    private boolean denyUntimed() {
        timeTheNext();
        return false;
    }

    private void timeTheNext() {
        toBeTimed = TIMED_AFTER_A_QUESTION;
    }
}
