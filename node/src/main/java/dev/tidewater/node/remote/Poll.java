package dev.tidewater.node.remote;

import dev.tidewater.node.problem.ProblemException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Paces a loop that waits for a condition, and gives it a deadline. */
public final class Poll {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final long deadlineNanos;

    public Poll(Duration patience) {
        this.deadlineNanos = System.nanoTime() + patience.toNanos();
    }

    /** Returns whether the condition came true in time. */
    public static boolean until(Duration patience, BooleanSupplier condition) {
        Poll poll = new Poll(patience);
        while (!condition.getAsBoolean()) {
            if (!poll.again()) {
                return false;
            }
        }
        return true;
    }

    /** Repeats a call until a node can answer it. If none can in time, it throws the last failure. */
    public static <T> T whileUnavailable(Duration patience, Supplier<T> call) {
        Poll poll = new Poll(patience);
        while (true) {
            try {
                return call.get();
            } catch (UnavailableException e) {
                if (!poll.again()) {
                    throw e;
                }
            }
        }
    }

    /** Pauses, and returns whether there is time for another try. */
    public boolean again() {
        pause();
        return System.nanoTime() - deadlineNanos < 0;
    }

    public static void pause() {
        LockSupport.parkNanos(INTERVAL.toNanos());
        if (Thread.currentThread().isInterrupted()) {
            throw new ProblemException("interrupted while waiting");
        }
    }
}
