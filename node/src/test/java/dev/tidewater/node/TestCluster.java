package dev.tidewater.node;

import static org.awaitility.Awaitility.await;

import dev.tidewater.node.document.Json;
import dev.tidewater.node.document.Status;
import dev.tidewater.node.local.ClusterRecord;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Member;
import dev.tidewater.node.remote.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A local cluster, driven through the launcher as an operator would. */
record TestCluster(Path directory) implements AutoCloseable {
    Run run(Object... arguments) {
        return Run.tidewater(Stream.concat(withInput(arguments[0], Stream.of(arguments)), Stream.of("--dir", directory))
                .toArray());
    }

    Run upCold(Object... arguments) {
        return runCold("up", arguments);
    }

    /** Starts workers with no warm-up, for a test that is not about latency. */
    Run runCold(String name, Object... arguments) {
        Stream<Object> command =
                Stream.of("TIDEWATER_WARM_UP=0", Run.HOME.resolve("tidewater"), name, "--dir", directory);
        return new Run(
                Path.of("env"),
                withInput(name, Stream.concat(command, Stream.of(arguments))).toArray());
    }

    /** Most tests leave it to {@code up} to create the job's input, on any Kafka. */
    private static Stream<Object> withInput(Object name, Stream<Object> command) {
        return name.equals("up") ? Stream.concat(command, Stream.of("--create-input")) : command;
    }

    /** Asks over HTTP, which is much quicker than starting a JVM. */
    Status status() {
        return new LocalCluster(directory).job().status(Run.PATIENCE);
    }

    Status awaitStatus(Predicate<Status> condition) {
        return await().atMost(Run.PATIENCE)
                .ignoreException(UnavailableException.class)
                .until(this::status, condition);
    }

    ClusterRecord record() throws IOException {
        return Json.read(Files.readAllBytes(directory.resolve("cluster.json")), ClusterRecord.class);
    }

    /** The ids of its processes that the operating system still runs. A zombie has no command. */
    List<String> running() throws IOException {
        return record().processes().stream()
                .filter(member -> ProcessHandle.of(member.pid())
                        .flatMap(process -> process.info().command())
                        .isPresent())
                .map(Member::id)
                .toList();
    }

    void kill(String id) throws IOException {
        Member victim = record().processes().stream()
                .filter(member -> member.id().equals(id))
                .findFirst()
                .orElseThrow();
        ProcessHandle.of(victim.pid()).orElseThrow().destroyForcibly();
        await().until(() -> !running().contains(id));
    }

    void wipe(String subdirectory) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve(subdirectory))) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(file);
            }
        }
    }

    /** Otherwise {@code down} would take seconds to have their last results published. */
    private void killWorkers() {
        try {
            for (Member member : record().processes()) {
                if (member.kind().equals("worker")) {
                    // The pid of one that has ended may be a stranger's by now.
                    ProcessHandle.of(member.pid())
                            .filter(process ->
                                    process.info().commandLine().orElse("").contains(directory.toString()))
                            .ifPresent(ProcessHandle::destroyForcibly);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        if (Files.exists(directory.resolve("cluster.json"))) {
            killWorkers();
            run("down").succeeds();
        }
    }
}
