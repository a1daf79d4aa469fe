package dev.tidewater.engine.port;

import java.time.Duration;

/** The engine's thread and its clocks. */
public interface Loop {
    /** Time for measuring intervals. It never goes back, and any thread may ask. */
    long nanos();

    /** The same, for intervals that a job has chosen. A test kit keeps these under the test's control. */
    default long jobNanos() {
        return nanos();
    }

    /**
     * How much of {@link #nanos} it has had nothing to do. The rest includes its waits for a core and for the collector, so
     * this also shows what other threads leave it.
     */
    default long idleNanos() {
        return nanos();
    }

    /** How much of {@link #nanos} it has run on a core. Only the loop's own thread may ask. */
    default long cpuNanos() {
        return nanos() - idleNanos();
    }

    /** The processor time of the machine's other processes. It stands still where that is not known. Only the loop's own thread may ask. */
    default long outsideCpuNanos() {
        return 0;
    }

    /** Must be called on the engine's thread. */
    default ProcessorTime processorTime() {
        return ProcessorTime.UNKNOWN;
    }

    /** Time of day. It may jump. */
    long wallMillis();

    /** How long ago the time of day was a multiple of a period, so that machines can act together. It is 0 if they need not. */
    default long phaseNanos(long periodNanos) {
        return 0;
    }

    /**
     * Runs an action after a delay, and after the answers and messages that are already waiting. Actions that fall due
     * at the same time run in the order scheduled.
     */
    void schedule(long delayNanos, Runnable action);

    default void schedule(Duration delay, Runnable action) {
        schedule(delay.toNanos(), action);
    }

    /** Prepares code to be run on this thread in several turns. */
    default Coroutine coroutine(Runnable code) {
        return Coroutine.plain(code);
    }
}
