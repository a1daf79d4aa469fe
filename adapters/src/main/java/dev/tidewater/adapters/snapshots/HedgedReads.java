package dev.tidewater.adapters.snapshots;

import dev.tidewater.adapters.runtime.InheritedPriority;
import dev.tidewater.engine.port.Tasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Asks a second time when a read takes longer than most do, and takes the first answer. An object store's slow answers are mostly chance,
 * and a lookup that needs ten would meet one often. Thread-safe.
 */
final class HedgedReads implements AutoCloseable {
    private static final double FIRST_GUESS_NANOS = 100e6;

    /** Below this, a late answer more likely means a busy processor, which a second request would make worse. */
    private static final double MIN_DELAY_NANOS = 20e6;

    /** The estimate rests where one read in twenty is slower. */
    private static final double RISE = 1.1;

    private static final double FALL = Math.pow(RISE, -1.0 / 19);
    private static final double MARGIN = 1.25;
    private static final double NANOS_PER_BYTE = 20;

    /** A store that is slow for everyone gets at most a tenth more requests. */
    private static final int READS_PER_HEDGE = 10;

    private static final int MAX_CREDIT = 10 * READS_PER_HEDGE;

    private final InheritedPriority threads;
    private double usualNanos = FIRST_GUESS_NANOS;
    private int credit = MAX_CREDIT;

    HedgedReads(ThreadFactory factory) {
        this.threads = new InheritedPriority(() -> Executors.newCachedThreadPool(factory));
    }

    /** The slower request is left to end by itself, since cutting it short would cost its connection. */
    <T> T read(int length, BooleanSupplier mayHedge, Tasks.Task<T> request) throws IOException {
        CompletionService<T> answers = new ExecutorCompletionService<>(threads);
        long startNanos = System.nanoTime();
        try {
            var _ = answers.submit(request::run);
            Future<T> answer = answers.poll(delayNanos(length), TimeUnit.NANOSECONDS);
            if (answer == null && mayHedge.getAsBoolean() && takeCredit()) {
                var _ = answers.submit(request::run);
                Future<T> first = answers.take();
                answer = first.state() == Future.State.SUCCESS ? first : null;
            }
            T value = (answer == null ? answers.take() : answer).get();
            learn(System.nanoTime() - startNanos - length * NANOS_PER_BYTE);
            return value;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("a read was interrupted");
        } catch (RejectedExecutionException e) {
            throw new IOException("the store is closed", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        threads.close();
    }

    private synchronized long delayNanos(int length) {
        return (long) (MARGIN * usualNanos + length * NANOS_PER_BYTE);
    }

    private synchronized boolean takeCredit() {
        if (credit < READS_PER_HEDGE) {
            return false;
        }
        credit -= READS_PER_HEDGE;
        return true;
    }

    private synchronized void learn(double nanos) {
        usualNanos = Math.max(MIN_DELAY_NANOS, usualNanos * (nanos > usualNanos ? RISE : FALL));
        credit = Math.min(MAX_CREDIT, credit + 1);
    }
}
