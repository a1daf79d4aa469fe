package dev.tidewater.node.importing;

import dev.tidewater.node.problem.ProblemException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Threads that each work through a bounded queue of their own. After the first failure, no more work is done. */
public final class Lanes implements AutoCloseable {
    /** What a lane does. */
    public interface Work {
        void run() throws IOException;
    }

    private static final Work END = () -> {};

    private final List<BlockingQueue<Work>> queues = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private volatile boolean abandoned;
    private int toldToEnd;

    public Lanes(String name, int count, int queueLength) {
        this(name, count, () -> new ArrayBlockingQueue<>(queueLength));
    }

    private Lanes(String name, int count, Supplier<BlockingQueue<Work>> nextQueue) {
        for (int lane = 0; lane < count; lane++) {
            BlockingQueue<Work> queue = nextQueue.get();
            queues.add(queue);
            threads.add(Thread.ofPlatform().name(name + "-" + lane).daemon().start(() -> serve(queue)));
        }
    }

    /** Threads with no queues. Work that is submitted to any of them goes to the first that is free. */
    static Lanes pooled(String name, int count) {
        BlockingQueue<Work> handOver = new SynchronousQueue<>(true);
        return new Lanes(name, count, () -> handOver);
    }

    /** Waits for room. Throws what any earlier work has thrown. */
    public void submit(int lane, Work work) {
        throwFailure();
        try {
            queues.get(lane).put(work);
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    /** Waits until all work is done, and throws what any of it has thrown. */
    public void finish() {
        stop();
        throwFailure();
    }

    /** Drops the work that has not begun, and waits for the rest. */
    @Override
    public void close() {
        abandoned = true;
        stop();
    }

    private void stop() {
        try {
            for (; toldToEnd < queues.size(); toldToEnd++) {
                queues.get(toldToEnd).put(END);
            }
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    @SuppressWarnings("ReferenceEquality") // The end is one object.
    private void serve(BlockingQueue<Work> queue) {
        try {
            for (Work work = queue.take(); work != END; work = queue.take()) {
                if (!abandoned && failure.get() == null) {
                    attempt(work);
                }
            }
        } catch (InterruptedException e) {
            failure.compareAndSet(null, e);
        }
    }

    private void attempt(Work work) {
        try {
            work.run();
        } catch (IOException | RuntimeException | Error e) {
            failure.compareAndSet(null, e);
        }
    }

    private void throwFailure() {
        switch (failure.get()) {
            case null -> {}
            case ProblemException problem -> throw problem;
            case Throwable other -> throw new ProblemException("the import failed: " + other, other);
        }
    }

    private static ProblemException interrupted(InterruptedException e) {
        Thread.currentThread().interrupt();
        return new ProblemException("the import was interrupted", e);
    }
}
