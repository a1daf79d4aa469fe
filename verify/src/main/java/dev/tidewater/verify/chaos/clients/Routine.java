package dev.tidewater.verify.chaos.clients;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A thread that repeats a step. If a step throws, the run means nothing, and {@link #close} says so. */
public final class Routine implements AutoCloseable {
    /** One turn. */
    public interface Step {
        void run() throws Exception;
    }

    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private volatile boolean stopping;

    public Routine(String name, Step step) {
        Thread.ofPlatform().name(name).daemon().start(() -> {
            try {
                while (!stopping) {
                    step.run();
                }
                ended.complete(true);
            } catch (Exception | Error e) {
                ended.completeExceptionally(new IllegalStateException("the checker's " + name + " failed: " + e, e));
            }
        });
    }

    /** Rests this long after each step. */
    public static Routine every(int millis, String name, Runnable step) {
        return new Routine(name, () -> {
            step.run();
            sleep(millis);
        });
    }

    public static void sleep(long millis) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
        for (long left = deadline - System.nanoTime(); left > 0; left = deadline - System.nanoTime()) {
            LockSupport.parkNanos(left);
        }
    }

    public boolean isRunning() {
        return !ended.isDone();
    }

    /** Lets the present step be the last. */
    public void stop() {
        stopping = true;
    }

    @Override
    public void close() {
        stop();
        ended.join();
    }
}
