package dev.tidewater.node.drill;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Tells when the JVM has nearly run out of things to compile. */
final class CompilerWatch {
    private static final Duration PERIOD = Duration.ofSeconds(3);
    private static final int QUIET_PERCENT = 15;

    private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private long periodStartNanos = System.nanoTime();
    private long compilingMillis = compiler != null && compiler.isCompilationTimeMonitoringSupported()
            ? compiler.getTotalCompilationTime()
            : 0;
    private boolean quiet;

    boolean isQuiet() {
        if (compiler == null || !compiler.isCompilationTimeMonitoringSupported()) {
            return true;
        }
        if (System.nanoTime() - periodStartNanos >= PERIOD.toNanos()) {
            long total = compiler.getTotalCompilationTime();
            quiet = 100 * (total - compilingMillis) < QUIET_PERCENT * PERIOD.toMillis();
            compilingMillis = total;
            periodStartNanos = System.nanoTime();
        }
        return quiet;
    }
}
