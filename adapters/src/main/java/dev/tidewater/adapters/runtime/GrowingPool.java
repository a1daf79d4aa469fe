package dev.tidewater.adapters.runtime;

import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Gives a task to an idle thread, or else to a new one, and queues it only at the limit. The JDK's pools either start
 * threads while others are idle or queue before they grow.
 */
final class GrowingPool extends ThreadPoolExecutor {
    private static final long IDLE_SECONDS = 60;

    GrowingPool(int maxThreads, ThreadFactory threads) {
        this(maxThreads, threads, new HandOff());
    }

    // One thread never retires, so a task that is queued just as the others do is not stranded.
    private GrowingPool(int maxThreads, ThreadFactory threads, HandOff queue) {
        super(1, maxThreads, IDLE_SECONDS, TimeUnit.SECONDS, queue, threads, (task, _) -> queue.put(task));
    }

    /** Looks full unless a thread is waiting, which makes the pool grow. */
    private static final class HandOff extends LinkedTransferQueue<Runnable> {
        @Override
        public boolean offer(Runnable task) {
            return tryTransfer(task);
        }
    }
}
