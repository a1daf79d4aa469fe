package dev.tidewater.adapters.runtime;

import com.sun.management.OperatingSystemMXBean;
import dev.tidewater.engine.port.ProcessorTime;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Measures the {@link ProcessorTime} of the thread that asks. A thread is denied the processor while its whole process stands still, and
 * while it is ready and others have the cores. Only Linux tells the second. A thread that sleeps or waits for a lock is denied nothing.
 */
final class ProcessorMeter implements AutoCloseable {
    private static final Path SCHEDULER_FIGURES = Path.of("/proc/thread-self/schedstat");

    /** A process's time is counted in steps of 10 ms. */
    private static final long IDLE_CORE_PERIOD_NANOS = 250_000_000;

    private static final double MIN_IDLE_CORES = 0.4;

    /** A thread that waits longer than this for a core shows that other processes have the ones that seem idle. */
    private static final double MAX_QUEUED_SHARE = 0.15;

    private record Sample(long nanos, long usedNanos, long queuedNanos) {}

    private final PauseMeter pauses = new PauseMeter(System::nanoTime);
    private final StealMeter steal = new StealMeter(Path.of("/proc/stat"), System.nanoTime());
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final boolean hasSchedulerFigures = Files.isReadable(SCHEDULER_FIGURES);
    private long pausedNanos;
    private long queuedNanos;
    private long deniedNanos;
    private long withheldNanos;

    /** By this process's other threads. */
    private long usedBesideNanos;

    private Sample lastSample = new Sample(System.nanoTime(), system.getProcessCpuTime(), 0);
    private boolean hasIdleCore;

    ProcessorTime read() {
        long paused = pauses.read().pausedNanos();
        long queued = hasSchedulerFigures ? readQueuedNanos() : 0;
        // A long wait for a core shows in both.
        long denied = Math.max(paused - pausedNanos, queued - queuedNanos);
        long used = system.getProcessCpuTime();
        long usedBeside = used - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        deniedNanos += denied;
        withheldNanos += Math.max(steal.takeNanos(System.nanoTime()), denied - (usedBeside - usedBesideNanos));
        usedBesideNanos = usedBeside;
        pausedNanos = paused;
        queuedNanos = queued;
        return new ProcessorTime(deniedNanos, used, withheldNanos);
    }

    boolean hasIdleCore() {
        long nowNanos = System.nanoTime();
        double elapsedNanos = (double) (nowNanos - lastSample.nanos());
        if (hasSchedulerFigures && elapsedNanos >= IDLE_CORE_PERIOD_NANOS) {
            Sample sample = new Sample(nowNanos, system.getProcessCpuTime(), readQueuedNanos());
            double usedCores = (sample.usedNanos() - lastSample.usedNanos()) / elapsedNanos;
            hasIdleCore = Runtime.getRuntime().availableProcessors() - usedCores >= MIN_IDLE_CORES
                    && sample.queuedNanos() - lastSample.queuedNanos() < MAX_QUEUED_SHARE * elapsedNanos;
            lastSample = sample;
        }
        return hasIdleCore;
    }

    @Override
    public void close() {
        pauses.close();
    }

    private long readQueuedNanos() {
        try {
            return Long.parseLong(Files.readString(SCHEDULER_FIGURES).split(" ", -1)[1]);
        } catch (IOException _) {
            // As when the process has no file descriptor left. The next reading makes up for it.
            return queuedNanos;
        }
    }
}
