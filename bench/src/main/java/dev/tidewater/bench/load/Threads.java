package dev.tidewater.bench.load;

import dev.tidewater.bench.engine.BenchException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The threads of a load. Each repeats one step until told to stop; the first failure is kept for the caller. */
final class Threads {
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean stopping;

    /** Must return within a fraction of a second while all is well. */
    interface Step {
        void run() throws InterruptedException;
    }

    void repeat(String name, Step step) {
        threads.add(Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, e) -> fail(e))
                .start(() -> {
                    try {
                        while (!stopping) {
                            step.run();
                        }
                    } catch (InterruptedException e) {
                        fail(e);
                    }
                }));
    }

    void fail(Throwable cause) {
        if (!stopping) {
            failure.compareAndSet(null, cause);
        }
    }

    Optional<Throwable> failure() {
        return Optional.ofNullable(failure.get());
    }

    void requireHealthy() {
        Throwable cause = failure.get();
        if (cause instanceof BenchException explained) {
            throw explained;
        }
        if (cause != null) {
            throw new BenchException("the load generator failed: " + cause, cause);
        }
    }

    void stop() throws InterruptedException {
        stopping = true;
        for (Thread thread : threads) {
            if (!thread.join(Duration.ofSeconds(1))) {
                thread.interrupt();
                thread.join();
            }
        }
    }
}
