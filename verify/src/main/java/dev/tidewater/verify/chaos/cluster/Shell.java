package dev.tidewater.verify.chaos.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the system's own tools. */
final class Shell {
    private Shell() {}

    /** The arguments are the script's {@code $1}, {@code $2} and so on, and need no quoting. */
    static void run(String script, Object... arguments) throws IOException {
        ProcessBuilder builder = new ProcessBuilder("sh", "-ec", script, "sh").redirectErrorStream(true);
        for (Object argument : arguments) {
            builder.command().add(argument.toString());
        }
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(builder.command() + " failed: " + output.strip());
        }
    }
}
