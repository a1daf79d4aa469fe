package dev.tidewater.node.host;

import dev.tidewater.engine.worker.CallWatch;
import dev.tidewater.engine.worker.Worker;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Gives a worker's {@link CallWatch} its thread, its clock and its way to end the process. */
final class CallWatchThread {
    /** EX_TEMPFAIL: whatever started this worker should start it again. */
    private static final int EXIT_HUNG = 75;

    private CallWatchThread() {}

    /** Must be called on the engine's thread. */
    static CallWatch start(Worker worker, Duration interval) {
        Thread engine = Thread.currentThread();
        CallWatch watch = worker.watchCalls(() -> List.of(engine.getStackTrace()), CallWatchThread::exit);
        Thread.ofPlatform().name("call-watch").daemon().start(() -> {
            // The beans of a concurrent collector's cycles count time in which the engine runs.
            List<GarbageCollectorMXBean> pauses = ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .filter(bean -> !bean.getName().endsWith("Cycles"))
                    .toList();
            while (true) {
                LockSupport.parkNanos(interval.toNanos());
                long pausedMillis = pauses.stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum();
                watch.look(System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(pausedMillis));
            }
        });
        return watch;
    }

    /** It runs no shutdown hook, since a drain needs the engine's thread. */
    private static void exit() {
        Logs.flush();
        System.err.println("tidewater: this worker has given up on a call that hangs, and exits; start it again");
        Runtime.getRuntime().halt(EXIT_HUNG);
    }
}
