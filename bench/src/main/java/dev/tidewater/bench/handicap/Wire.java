package dev.tidewater.bench.handicap;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** One direction of a link. Its thread spends processor time on each message, holds it back, and then delivers it, in order. */
final class Wire {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    /** A thread inherits the niceness of the one that starts it, and the first to send is a warm-up's, which is low. */
    private static final ExecutorService STARTER = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("wire-starter").factory());

    private final BlockingQueue<Message> queue = new LinkedBlockingQueue<>();
    private final long delayNanos;
    private final long cpuNanosPerByte;
    private final long bytesPerSecond;
    private long freeAtNanos = System.nanoTime();

    private record Message(int bytes, long sentNanos, Runnable delivery) {}

    private Wire(long delayNanos, long cpuNanosPerByte, long bytesPerSecond) {
        this.delayNanos = delayNanos;
        this.cpuNanosPerByte = cpuNanosPerByte;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Wires will have the priority of the thread that calls this. */
    static void prepare() {
        STARTER.execute(() -> {});
    }

    /** @param bytesPerSecond 0 for no limit */
    static Wire start(String name, long delayNanos, long cpuNanosPerByte, long bytesPerSecond) {
        Wire wire = new Wire(delayNanos, cpuNanosPerByte, bytesPerSecond);
        STARTER.execute(() -> Thread.ofPlatform().daemon().name("wire-" + name).start(wire::run));
        return wire;
    }

    /** Any thread may call this. */
    void carry(int bytes, Runnable delivery) {
        queue.add(new Message(bytes, System.nanoTime(), delivery));
    }

    private void run() {
        try {
            while (true) {
                deliver(queue.take());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void deliver(Message message) {
        spend(message.bytes() * cpuNanosPerByte);
        long sendingNanos = bytesPerSecond == 0 ? 0 : TimeUnit.SECONDS.toNanos(message.bytes()) / bytesPerSecond;
        freeAtNanos = Math.max(freeAtNanos, message.sentNanos()) + sendingNanos;
        long dueNanos = freeAtNanos + delayNanos;
        while (System.nanoTime() < dueNanos) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        message.delivery().run();
    }

    /** By the thread's own clock, so that time in which others have the core pays for nothing. */
    private static void spend(long cpuNanos) {
        long until = THREADS.getCurrentThreadCpuTime() + cpuNanos;
        while (THREADS.getCurrentThreadCpuTime() < until) {
            Thread.onSpinWait();
        }
    }
}
