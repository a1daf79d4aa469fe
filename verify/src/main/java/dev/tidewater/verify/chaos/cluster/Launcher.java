package dev.tidewater.verify.chaos.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.verify.chaos.record.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns arguments of the {@code tidewater} script into processes.
 *
 * @param kafka the brokers' version
 */
record Launcher(Path script, Path directory, String kafka, Optional<Sandbox> sandbox, Recorder recorder) {
    /** Processes are restarted all the time and share few cores, so they start fast and stay small. */
    private static final String JVM =
            "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -ea:dev.tidewater...";

    /** A node on the host of its name, which is not started yet. */
    Node node(String name, Endpoint endpoint, List<String> arguments) throws IOException {
        List<String> line = new ArrayList<>();
        sandbox.ifPresent(box -> line.addAll(box.prefixToRunOn(name)));
        line.add(script.toString());
        line.addAll(arguments);
        Path log = logOf(name);
        Files.createDirectories(log.getParent());
        ProcessBuilder launch = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        Map<String, String> environment = launch.environment();
        environment.putIfAbsent("TIDEWATER_BROKER_OPTS", JVM + " -Xms256m -Xmx512m");
        environment.putIfAbsent("TIDEWATER_CONTROLLER_OPTS", JVM + " -Xms64m -Xmx192m");
        environment.putIfAbsent("TIDEWATER_WORKER_OPTS", JVM + " -Xms128m -Xmx384m");
        environment.put("TIDEWATER_KAFKA", kafka);
        environment.put("AWS_ACCESS_KEY_ID", StoreServer.KEY);
        environment.put("AWS_SECRET_ACCESS_KEY", StoreServer.KEY);
        return new Node(name, endpoint, directory.resolve(name), launch, recorder);
    }

    /** Runs a command to its end. */
    Cluster.Reply run(List<String> arguments) {
        List<String> line = new ArrayList<>(List.of(script.toString()));
        line.addAll(arguments);
        try {
            ProcessBuilder builder = new ProcessBuilder(line).redirectErrorStream(true);
            // Those size this process, and would not fit a command's small heap.
            builder.environment().remove("TIDEWATER_TOOL_OPTS");
            Process process = builder.start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            return new Cluster.Reply(process.onExit().join().exitValue(), output);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run " + line, e);
        }
    }

    Path logOf(String name) {
        return directory.resolve("logs").resolve(name + ".log");
    }
}
