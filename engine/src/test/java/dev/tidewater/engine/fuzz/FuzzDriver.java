package dev.tidewater.engine.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;

/** Jazzer's entry points. They pass each input to one {@link FuzzTarget}, and weigh what it allocates. */
public final class FuzzDriver {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static FuzzTarget target;

    private FuzzDriver() {}

    public static void fuzzerInitialize(String[] arguments) throws Exception {
        Constructor<?> constructor = Class.forName(arguments[0]).getDeclaredConstructor();
        constructor.setAccessible(true);
        target = (FuzzTarget) constructor.newInstance();
        // Loading and instrumenting classes would otherwise use up a short run's time.
        target.itsSeedsAreWellFormed();
    }

    public static void fuzzerTestOneInput(byte[] input) throws Exception {
        // Instrumenting a class allocates a lot too, but not the second time.
        if (allocatedBy(input) > target.mostAllocatedBytes()) {
            long bytes = allocatedBy(input);
            if (bytes > target.mostAllocatedBytes()) {
                throw new AssertionError("decoding " + input.length + " bytes allocated " + bytes);
            }
        }
    }

    private static long allocatedBy(byte[] input) throws Exception {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        target.decode(input.clone());
        return THREADS.getCurrentThreadAllocatedBytes() - before;
    }
}
