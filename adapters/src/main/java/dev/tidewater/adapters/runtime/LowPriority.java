package dev.tidewater.adapters.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes threads that give way to others on a busy core. Linux ignores Java's own thread priorities. */
public final class LowPriority {
    private static final Logger LOG = LoggerFactory.getLogger(LowPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int CALLER = 0;

    /** About a tenth of a contended core. The lowest priority gets a seventieth, and merging would fall behind. */
    private static final int NICENESS = 10;

    /** About a fifth. */
    private static final int COMPILER_NICENESS = 6;

    private static final int LOWEST_NICENESS = 19;

    private static final ThreadLocal<Boolean> IS_LOW = new InheritableThreadLocal<>();

    private LowPriority() {}

    static boolean isThisThread() {
        return IS_LOW.get() != null;
    }

    public static ThreadFactory of(ThreadFactory threads) {
        return work -> threads.newThread(() -> {
            forThisThread();
            work.run();
        });
    }

    /** The threads that it starts afterwards inherit this. */
    public static void forThisThread() {
        IS_LOW.set(true);
        // Elsewhere the call would slow the whole process: only Linux keeps a niceness for each thread.
        if ("Linux".equals(System.getProperty("os.name"))) {
            lower(CALLER, NICENESS);
        }
    }

    /**
     * New traffic makes the JVM compile some methods again, for seconds. On one core that would take half the time from
     * the events, which can do with the first tier's code meanwhile. The collector's marking takes a whole core for seconds
     * too, and is in no hurry either.
     */
    public static void forJvmBackgroundWork() {
        lowerAll("C2 Compiler", COMPILER_NICENESS);
        lowerAll("G1 Conc#", COMPILER_NICENESS);
    }

    /** For a thread that may spin for ever. Its name must be its own, and no longer than the 15 characters that Linux keeps. */
    public static void forAbandoned(Thread thread) {
        lowerAll(thread.getName(), LOWEST_NICENESS);
    }

    private static void lowerAll(String name, int niceness) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                if (nameOf(thread).startsWith(name)) {
                    lower(Integer.parseInt(thread.getFileName().toString()), niceness);
                }
            }
        } catch (IOException e) {
            LOG.debug("Thread {} runs at normal priority: {}", name, e.toString());
        }
    }

    private static String nameOf(Path thread) {
        try {
            return Files.readString(thread.resolve("comm"));
        } catch (IOException ended) {
            return "";
        }
    }

    @SuppressWarnings("restricted")
    private static void lower(int thread, int niceness) {
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle setPriority = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("setpriority"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, thread, niceness) != 0) {
                LOG.info("Background work runs at normal priority: the system refused to change it");
            }
        } catch (Throwable e) {
            LOG.info("Background work runs at normal priority: {}", e.toString());
        }
    }
}
