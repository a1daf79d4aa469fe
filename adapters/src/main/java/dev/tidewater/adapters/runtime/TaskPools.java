package dev.tidewater.adapters.runtime;

import dev.tidewater.engine.port.Result;
import dev.tidewater.engine.port.ServiceReply;
import dev.tidewater.engine.port.Tasks;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A pool of threads for each kind of task, so that no kind waits behind another. The sizes follow from how many tasks
 * may be blocked at once. They are platform threads because file I/O would pin a virtual
 * thread's carrier, of which a one-core worker has one.
 */
public final class TaskPools implements Tasks, AutoCloseable {
    /** A request to the store takes about a thirtieth of its time on a core, so more threads would only be in the way. */
    private static final int REMOTE_READERS =
            Math.min(256, 32 * Runtime.getRuntime().availableProcessors());

    /** Two even on one core, since a merge spends most of its time in a paced upload. */
    private static final int LONG_MERGERS = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);

    /** One can wait for the disk while another works. On a small machine more would only stand in the run queue with the engine's thread. */
    private static final int COPIERS = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8);

    private final Executor loop;
    private final ExecutorService localReads;
    private final RemoteReaders remoteReads;
    private final InheritedPriority layerReads;
    private final ExecutorService recovery;
    private final ExecutorService localWork;
    private final ExecutorService upkeep;
    private final ExecutorService copies;
    private final ExecutorService checkups;
    private final ExecutorService merges;
    private final ExecutorService longMerges;
    private final PauseMeter pauses;
    private volatile boolean closed;

    public TaskPools(Executor loop) {
        this(loop, "");
    }

    public TaskPools(Executor loop, String threadPrefix) {
        this(loop, threadPrefix, System::nanoTime);
    }

    TaskPools(Executor loop, String threadPrefix, LongSupplier clock) {
        this.loop = loop;
        this.pauses = new PauseMeter(clock);
        this.localReads = new GrowingPool(32, threads(threadPrefix + "local-read-"));
        this.remoteReads = new RemoteReaders(REMOTE_READERS, threads(threadPrefix + "remote-read-"));
        ThreadFactory layerReaders = threads(threadPrefix + "layer-read-");
        this.layerReads = new InheritedPriority(() -> new GrowingPool(REMOTE_READERS, layerReaders));
        this.recovery = new GrowingPool(16, threads(threadPrefix + "recovery-"));
        this.localWork = new GrowingPool(16, threads(threadPrefix + "local-work-"));
        this.upkeep = new GrowingPool(16, LowPriority.of(threads(threadPrefix + "upkeep-")));
        this.copies = new GrowingPool(COPIERS, LowPriority.of(threads(threadPrefix + "copy-")));
        this.checkups = new GrowingPool(1, threads(threadPrefix + "checkup-"));
        this.merges = new GrowingPool(1, LowPriority.of(threads(threadPrefix + "merge-")));
        this.longMerges = new GrowingPool(LONG_MERGERS, LowPriority.of(threads(threadPrefix + "long-merge-")));
    }

    @Override
    public <T> void submit(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        pool(kind).execute(() -> {
            Runnable answer = run(kind, task, then);
            if (!closed) {
                loop.execute(answer);
            }
        });
    }

    @Override
    public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then) {
        startRequest(request, timeout, then, () -> {});
    }

    @Override
    public void callService(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable onEnded) {
        startRequest(request, timeout, then, () -> post(onEnded));
    }

    /**
     * Each request has a virtual thread, which inherits the job's class loader from the loop. Its time starts when that thread
     * does, since others may hold every carrier. A failure that follows a pause says so, since the handler may have a timeout too.
     */
    private void startRequest(Callable<?> request, Duration timeout, Consumer<ServiceReply> then, Runnable last) {
        Thread.ofVirtual().name("service").start(() -> {
            Thread thread = Thread.currentThread();
            PauseMeter.Reading begun = pauses.read();
            CompletableFuture<ServiceReply> reply = new CompletableFuture<>();
            CompletableFuture<Void> posted = reply.orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .exceptionally(_ -> {
                        thread.interrupt();
                        return ServiceReply.failed(new TimeoutException("no answer in " + timeout.toMillis() + " ms"));
                    })
                    .thenApply(ending -> pauses.read().wasMuchPausedSince(begun) ? ending.afterAPause() : ending)
                    .thenAccept(ending -> post(() -> then.accept(ending)));
            reply.complete(ServiceReply.of(request));
            var _ = posted.thenRun(last);
        });
    }

    private void post(Runnable answer) {
        if (!closed) {
            loop.execute(answer);
        }
    }

    @Override
    public void pause(long nanos) throws IOException {
        try {
            Thread.sleep(Duration.ofNanos(nanos));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the pools are closed");
        }
    }

    @Override
    public void runSideBySide(List<Runnable> reads) throws IOException {
        try {
            List<FutureTask<Boolean>> begun =
                    reads.stream().map(read -> new FutureTask<>(read, true)).toList();
            begun.forEach(layerReads::execute);
            for (Future<Boolean> read : begun) {
                read.get();
            }
        } catch (InterruptedException | RejectedExecutionException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the pools are closed");
        } catch (ExecutionException bug) {
            throw new IllegalStateException(bug);
        }
    }

    /** Interrupts running tasks and drops waiting ones. Neither kind is answered. */
    @Override
    public void close() {
        closed = true;
        pauses.close();
        remoteReads.close();
        layerReads.close();
        List.of(localReads, recovery, localWork, upkeep, copies, checkups, merges, longMerges)
                .forEach(ExecutorService::shutdownNow);
    }

    private Executor pool(Kind kind) {
        return switch (kind) {
            case LOCAL_READ -> localReads;
            case REMOTE_READ -> remoteReads;
            case RECOVERY -> recovery;
            case LOCAL_WORK -> localWork;
            case UPKEEP -> upkeep;
            case COPY -> copies;
            case CHECKUP -> checkups;
            case MERGE -> merges;
            case LONG_MERGE -> longMerges;
        };
    }

    private static <T> Runnable run(Kind kind, Task<T> task, Consumer<Result<T>> then) {
        try {
            T value = task.run();
            return () -> then.accept(Result.ok(value));
        } catch (IOException e) {
            return () -> then.accept(Result.failed(Result.Fault.UNAVAILABLE, e.toString()));
        } catch (RuntimeException | Error bug) {
            return () -> {
                throw new IllegalStateException("a task of kind " + kind + " threw " + bug, bug);
            };
        }
    }

    /** They are started from the loop, whose class loader is the job's, and our libraries must not look in that. */
    private static ThreadFactory threads(String prefix) {
        ThreadFactory plain = Thread.ofPlatform().name(prefix, 0).daemon().factory();
        return task -> {
            Thread thread = plain.newThread(task);
            thread.setContextClassLoader(TaskPools.class.getClassLoader());
            return thread;
        };
    }
}
