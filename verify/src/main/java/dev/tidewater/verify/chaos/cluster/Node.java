package dev.tidewater.verify.chaos.cluster;

import dev.tidewater.verify.chaos.record.Entry;
import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A place for one process, which is started again when it exits, as an init system would. Thread-safe. */
final class Node {
    private static final int ENDED_BY_SIGTERM = 143;

    private final String name;
    private final Endpoint endpoint;
    private final Path directory;
    private final ProcessBuilder launch;
    private final List<String> command;
    private final Recorder recorder;
    private final AtomicBoolean claimed = new AtomicBoolean();
    private @Nullable Process process;
    private @Nullable Process terminated;
    private boolean retired;

    Node(String name, Endpoint endpoint, Path directory, ProcessBuilder launch, Recorder recorder) {
        this.name = name;
        this.endpoint = endpoint;
        this.directory = directory;
        this.launch = launch;
        this.command = List.copyOf(launch.command());
        this.recorder = recorder;
    }

    String name() {
        return name;
    }

    Endpoint endpoint() {
        return endpoint;
    }

    Path directory() {
        return directory;
    }

    /** One fault at a time has a node, so that one's repair cannot undo another. */
    boolean claim() {
        return claimed.compareAndSet(false, true);
    }

    void release() {
        claimed.set(false);
    }

    /** Says which job it runs from its next start on. */
    synchronized void assign(List<String> job) {
        launch.command(Stream.concat(command.stream(), job.stream()).toList());
    }

    synchronized void start() throws IOException {
        if (!retired) {
            process = launch.start();
        }
    }

    /** A worker that was released exits with 0, and comes back as a spare. */
    synchronized void supervise() throws IOException {
        if (process != null && !process.isAlive()) {
            int code = process.exitValue();
            recorder.note(name + " exited with " + code);
            boolean asked = process.equals(terminated) && (code == 0 || code == ENDED_BY_SIGTERM);
            if (!asked && (code != 0 || !name.startsWith("worker"))) {
                recorder.add(new Entry.Crash(recorder.nanos(), name, code));
            }
            start();
        }
    }

    synchronized void kill() throws IOException {
        supervise();
        dismiss();
    }

    /** Sends SIGTERM to its process, if it has one, and returns that. */
    synchronized Optional<Process> terminate() throws IOException {
        terminated = process;
        signal("TERM");
        return Optional.ofNullable(process);
    }

    /** Kills it, and takes no exit for a crash. */
    synchronized void dismiss() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
            process = null;
        }
    }

    synchronized void retire() throws IOException {
        retired = true;
        kill();
    }

    /** A process may exit at any moment, and then there is nothing to signal. */
    synchronized void signal(String signal) throws IOException {
        if (process != null && process.isAlive()) {
            Shell.run("kill -s \"$1\" \"$2\" || ! kill -0 \"$2\"", signal, process.pid());
        }
    }

    /** Zero if it is not running, or where there is no /proc. */
    synchronized long residentBytes() {
        try {
            List<String> lines =
                    process == null ? List.of() : Files.readAllLines(Path.of("/proc/" + process.pid(), "status"));
            return lines.stream()
                    .filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")) << 10)
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
