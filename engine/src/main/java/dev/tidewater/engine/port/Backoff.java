package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Spaces out the attempts at one operation, and remembers why the last one failed. */
public final class Backoff {
    private static final long FIRST_NANOS = Duration.ofMillis(10).toNanos();
    private static final long LONGEST_NANOS = Duration.ofMillis(400).toNanos();

    private final Loop loop;
    private long delayNanos = FIRST_NANOS;
    private String failure = "";

    public Backoff(Loop loop) {
        this.loop = loop;
    }

    public void retry(String why, Runnable attempt) {
        failure = why;
        loop.schedule(delayNanos, attempt);
        delayNanos = Math.min(2 * delayNanos, LONGEST_NANOS);
    }

    public void succeeded() {
        delayNanos = FIRST_NANOS;
    }

    /** Repeats an operation until it works. */
    public <T> void persist(Consumer<Consumer<Result<T>>> operation, Consumer<T> then) {
        operation.accept(result -> {
            switch (result) {
                case Result.Ok<T>(T value) -> {
                    succeeded();
                    then.accept(value);
                }
                case Result.Failed<T> failed -> retry(failed.detail(), () -> persist(operation, then));
            }
        });
    }

    /** The latest failure, once there have been several in a row. */
    public Optional<String> problem() {
        return delayNanos > 4 * FIRST_NANOS ? Optional.of(failure) : Optional.empty();
    }
}
