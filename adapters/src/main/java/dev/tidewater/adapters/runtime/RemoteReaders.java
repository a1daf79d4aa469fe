package dev.tidewater.adapters.runtime;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;

/**
 * Runs the reads that events wait for, oldest first. A few threads have normal priority, so that events go on when the cores are full.
 * The rest have a low one, since so many would starve the loop of a small machine until it missed its heartbeats.
 */
final class RemoteReaders implements Executor, AutoCloseable {
    private static final int ONE_IN = 4;

    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final Semaphore freeNormal;
    private final ExecutorService normal;
    private final ExecutorService low;

    /** Starting a thread waits until that has run, and a failover starts hundreds just when the cores are full. The loop must not. */
    private final ExecutorService starter;

    RemoteReaders(int maxThreads, ThreadFactory threads) {
        this.freeNormal = new Semaphore(maxThreads / ONE_IN);
        this.normal = new GrowingPool(maxThreads / ONE_IN, threads);
        this.low = new GrowingPool(maxThreads - maxThreads / ONE_IN, LowPriority.of(threads));
        this.starter = new GrowingPool(1, threads);
    }

    @Override
    public void execute(Runnable read) {
        waiting.add(read);
        if (freeNormal.tryAcquire()) {
            starter.execute(() -> normal.execute(this::runAll));
        } else {
            starter.execute(() -> low.execute(this::runOldest));
        }
    }

    @Override
    public void close() {
        waiting.clear();
        starter.shutdownNow();
        normal.shutdownNow();
        low.shutdownNow();
    }

    private void runAll() {
        while (!waiting.isEmpty()) {
            runOldest();
        }
        freeNormal.release();
    }

    private void runOldest() {
        Runnable read = waiting.poll();
        if (read != null) {
            read.run();
        }
    }
}
