package dev.tidewater.engine.port;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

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

    /** Begins so many operations together, repeats each until it works, and gives their values in order. */
    public static <T> void persistAll(
            Loop loop, int count, BiConsumer<Integer, Consumer<Result<T>>> operation, Consumer<List<T>> then) {
        if (count == 0) {
            then.accept(List.of());
        }
        Map<Integer, T> values = new TreeMap<>();
        IntStream.range(0, count)
                .forEach(index -> new Backoff(loop).<T>persist(answer -> operation.accept(index, answer), value -> {
                    values.put(index, value);
                    if (values.size() == count) {
                        then.accept(List.copyOf(values.values()));
                    }
                }));
    }

    /** The latest failure, once there have been several in a row. */
    public Optional<String> problem() {
        return delayNanos > 4 * FIRST_NANOS ? Optional.of(failure) : Optional.empty();
    }
}
