package dev.tidewater.node.local;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/**
 * When a running process started. On Linux this reads the kernel's own record: the JDK's figure shifts when the clock is
 * set, and it counts as alive a dead process that nobody has reaped, which is usual in a container.
 */
final class StartTimes {
    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    // Fields of /proc/PID/stat, counted from the one after the command's name.
    private static final int STATE = 0;
    private static final int THREADS = 17;
    private static final int START_TICKS = 19;

    private StartTimes() {}

    /** Empty if no such process is running. */
    static Optional<String> of(long pid) {
        if (!Files.exists(BOOT_ID)) {
            return ProcessHandle.of(pid)
                    .flatMap(process -> process.info().startInstant())
                    .map(Instant::toString);
        }
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            // Until its last thread has gone, a zombie still holds its ports and locks.
            boolean ended = fields[STATE].equals("Z") && fields[THREADS].equals("1");
            return ended
                    ? Optional.empty()
                    : Optional.of(Files.readString(BOOT_ID).strip() + "+" + fields[START_TICKS]);
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
