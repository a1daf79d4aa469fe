package dev.tidewater.adapters.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes threads that give way to others on a busy core. Linux ignores Java's own thread priorities. */
final class LowPriority {
    private static final Logger LOG = LoggerFactory.getLogger(LowPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    /** About a tenth of a contended core. The lowest priority gets a seventieth, and merging would fall behind. */
    private static final int NICENESS = 10;

    private LowPriority() {}

    static ThreadFactory of(ThreadFactory threads) {
        // Elsewhere the call would slow the whole process: only Linux keeps a niceness for each thread.
        if (!"Linux".equals(System.getProperty("os.name"))) {
            return threads;
        }
        return work -> threads.newThread(() -> {
            lowerCurrentThread();
            work.run();
        });
    }

    @SuppressWarnings("restricted")
    private static void lowerCurrentThread() {
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, CALLER, NICENESS) != 0) {
                LOG.info("Background work runs at normal priority: the system refused to change it");
            }
        } catch (Throwable e) {
            LOG.info("Background work runs at normal priority: {}", e.toString());
        }
    }
}
