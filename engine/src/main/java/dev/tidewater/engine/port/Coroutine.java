package dev.tidewater.engine.port;

import java.util.function.BooleanSupplier;

/** Code that runs on the loop's turn, and can stop in the middle to go on in a later turn. */
public interface Coroutine {
    /** Starts the code or lets it go on. Returns when it has ended or is suspended. */
    void run();

    /**
     * Called by the code itself. Returns true once it is run again, or false at once if it cannot be suspended where it is,
     * as under a native frame.
     */
    boolean suspend();

    /** Called by the code itself. Whether to run it again up to here would take less time than to suspend it. It is only advice. */
    default boolean isCheaperToRepeat() {
        return false;
    }

    /** Whether the caller is on the thread that runs the code. May be called on any thread. */
    boolean isItsThread();

    /** One that can never be suspended, for code that starts no threads. */
    static Coroutine plain(Runnable code) {
        return plain(code, () -> true);
    }

    /** One that can never be suspended. */
    static Coroutine plain(Runnable code, BooleanSupplier isItsThread) {
        return new Coroutine() {
            @Override
            public boolean isItsThread() {
                return isItsThread.getAsBoolean();
            }

            @Override
            public void run() {
                code.run();
            }

            @Override
            public boolean suspend() {
                return false;
            }
        };
    }
}
