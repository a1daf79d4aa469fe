package dev.tidewater.bench.engine;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** What the bench does to processes and their files. */
public final class Processes {
    private Processes() {}

    /** Runs a command to its end. If it fails, its last line is the error. */
    public static String run(List<String> command) throws InterruptedException {
        return run(command, Map.of());
    }

    static String run(List<String> command, Map<String, String> environment) throws InterruptedException {
        try {
            ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
            // Those size this process, and would not fit a command's small heap.
            builder.environment().remove("TIDEWATER_TOOL_OPTS");
            builder.environment().putAll(environment);
            Process process = builder.start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
            if (process.waitFor() != 0) {
                String lastLine = output.substring(output.lastIndexOf('\n') + 1);
                throw new BenchException("'" + String.join(" ", command) + "' failed: " + lastLine);
            }
            return output;
        } catch (IOException e) {
            throw new BenchException("cannot run " + command.getFirst() + ": " + e.getMessage(), e);
        }
    }

    public static void fail(ProcessHandle process, Engine.Failure failure) throws InterruptedException {
        switch (failure) {
            case KILLED -> process.destroyForcibly();
            case SILENT -> run(List.of("sh", "-c", "kill -STOP " + process.pid()));
        }
    }

    /** Whether it has yet to exit. One that has exited but was never reaped, as in many containers, has no command. */
    public static boolean running(ProcessHandle process) {
        return process.isAlive() && process.info().command().isPresent();
    }

    public static void deleteTree(Path root) throws InterruptedException {
        run(List.of("rm", "-rf", "--", root.toString()));
    }
}
