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

    private final PauseMeter pauses = new PauseMeter(System::nanoTime);
    private final StealMeter steal = new StealMeter(Path.of("/proc/stat"), System.nanoTime());
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final boolean hasSchedulerFigures = Files.isReadable(SCHEDULER_FIGURES);
    private long pausedNanos;
    private long queuedNanos;
    private long deniedNanos;
    private long withheldNanos;
    private long outsideNanos;

    /** By this process's other threads. */
    private long usedBesideNanos;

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

    long readOutsideNanos() {
        steal.usedNanos().ifPresent(nanos -> outsideNanos = nanos - system.getProcessCpuTime());
        return outsideNanos;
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
