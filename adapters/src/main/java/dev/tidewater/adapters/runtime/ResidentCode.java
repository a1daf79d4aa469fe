package dev.tidewater.adapters.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the JVM's own libraries in memory. On a small machine, gigabytes of runs pass through the page cache and push out
 * whatever is seldom used, such as the code that deoptimises or runs a rare collection. It is then read back from a busy
 * disk, in the first second of a move, while every thread waits.
 */
public final class ResidentCode {
    private static final Logger LOG = LoggerFactory.getLogger(ResidentCode.class);

    private ResidentCode() {}

    /** Locks about 30 MB, if the system is Linux and {@code ulimit -l} allows. */
    @SuppressWarnings("restricted")
    public static void lock() {
        try {
            Linker linker = Linker.nativeLinker();
            MethodHandle mlock = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("mlock"), FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG));
            for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
                String[] fields = mapping.split("[- ]", 3);
                if (mapping.matches(".* r.* /.*\\.(so[.0-9]*|jsa|aot)")) {
                    long start = Long.parseUnsignedLong(fields[0], 16);
                    if ((int) mlock.invokeExact(start, Long.parseUnsignedLong(fields[1], 16) - start) != 0) {
                        LOG.info("The JVM's code may be paged out; raise ulimit -l to 64 MiB to prevent that");
                        return;
                    }
                }
            }
        } catch (Throwable e) {
            LOG.debug("The JVM's code may be paged out: {}", e.toString());
        }
    }
}
