package dev.tidewater.node.metrics;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Asks the engine's loop questions from other threads, and knows how long it has left one unanswered. Thread-safe. */
final class LoopWatch {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Executor loop;
    private final LongSupplier nanos;
    private boolean waiting;
    private long askedNanos;

    LoopWatch(Executor loop, LongSupplier nanos) {
        this.loop = loop;
        this.nanos = nanos;
    }

    /** Never blocks: it says how long the last call's question has been waiting, and asks again if that was answered. */
    synchronized Duration stall() {
        if (waiting) {
            return Duration.ofNanos(nanos.getAsLong() - askedNanos);
        }
        waiting = true;
        askedNanos = nanos.getAsLong();
        loop.execute(this::answered);
        return Duration.ZERO;
    }

    /** Empty also if the loop is stuck, in which case no more questions pile up behind it. */
    <T> Optional<T> ask(Supplier<Optional<T>> question) {
        if (stall().compareTo(PATIENCE) > 0) {
            return Optional.empty();
        }
        CompletableFuture<Optional<T>> answer = new CompletableFuture<>();
        loop.execute(() -> answer.complete(question.get()));
        return answer.completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private synchronized void answered() {
        waiting = false;
    }
}
