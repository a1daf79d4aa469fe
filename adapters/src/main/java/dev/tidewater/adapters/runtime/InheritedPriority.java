package dev.tidewater.adapters.runtime;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;

/**
 * Runs each task at the priority of the thread that hands it over. A thread has its creator's priority and can never raise it, so that
 * takes two pools.
 */
public final class InheritedPriority implements Executor, AutoCloseable {
    private final ExecutorService normal;
    private final ExecutorService low;

    public InheritedPriority(Supplier<ExecutorService> pools) {
        this.normal = pools.get();
        this.low = pools.get();
    }

    @Override
    public void execute(Runnable task) {
        (LowPriority.isThisThread() ? low : normal).execute(task);
    }

    @Override
    public void close() {
        normal.shutdownNow();
        low.shutdownNow();
    }
}
