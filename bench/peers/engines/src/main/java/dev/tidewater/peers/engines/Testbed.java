package dev.tidewater.peers.engines;

import dev.tidewater.bench.engine.BenchException;
import dev.tidewater.bench.engine.Engine;
import dev.tidewater.bench.engine.EngineSpec;
import dev.tidewater.bench.engine.Processes;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;

/** What both peers run on: the same broker as Tidewater's, the job's topics, and JVMs with a directory and a log each. */
final class Testbed {
    static final String HOST = "127.0.0.1";

    private static final String BROKER = "broker";
    private static final String BROKER_SETTING = "broker.";
    private static final Duration START_PATIENCE = Duration.ofMinutes(2);
    private static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=50",
            "-XX:+PerfDisableSharedMem",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "--add-opens=java.base/java.lang=ALL-UNNAMED",
            "--add-opens=java.base/java.nio=ALL-UNNAMED",
            "--add-opens=java.base/java.util=ALL-UNNAMED",
            "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED");

    private final EngineSpec spec;
    private final String module;
    private final Set<Integer> ports = new HashSet<>();
    private final Map<String, Process> processes = new LinkedHashMap<>();
    private final List<ProcessHandle> workers = new ArrayList<>();
    private final Set<String> dismissed = new HashSet<>();
    private final int brokerPort;
    private boolean stopped;

    /** Something to wait for. While it cannot be asked, it does not hold. */
    interface Condition {
        boolean holds() throws IOException, InterruptedException;
    }

    /** @param module the directory under {@code bench/peers} whose jars the JVMs get */
    Testbed(EngineSpec spec, String module) {
        if (spec.url().isPresent() || spec.store().isPresent()) {
            throw new BenchException("the peers run on this machine and its disk only; leave out --url and --store");
        }
        this.spec = spec;
        this.module = module;
        this.brokerPort = freePort();
    }

    boolean hasAccounts() { return spec.job().hasAccounts(); }

String bootstrap() {
        return spec.bootstrap().orElse(HOST + ":" + brokerPort);
    }

    Path directory(String name) throws IOException {
        return Files.createDirectories(spec.directory().resolve(name));
    }

    /** Those of these resources, and over them those of the command line. */
    Map<String, String> settings(String... resources) throws IOException {
        Map<String, String> settings = read(resources);
        settings.keySet().removeIf(name -> name.startsWith(BROKER_SETTING));
        return settings;
    }

    /** Below the ports that the system gives to outgoing connections, one of which could take it before it is bound. */
    int freePort() {
        while (true) {
            int port = RandomGenerator.getDefault().nextInt(10_000, 30_000);
            try (ServerSocket _ = new ServerSocket(port)) {
                if (ports.add(port)) {
                    return port;
                }
            } catch (IOException _) {
                // It is in use; draw another.
            }
        }
    }

    void startKafka() throws IOException, InterruptedException {
        if (spec.bootstrap().isEmpty()) {
            List<String> command = new ArrayList<>(List.of(
                    spec.launcher().toString(),
                    BROKER,
                    "--dir=" + directory(BROKER),
                    "--port=" + brokerPort,
                    "--controller-port=" + freePort(),
                    // As Tidewater's is started. A flush for each of a transaction's markers would cost the peers most.
                    "--set=log.flush.interval.messages=" + Long.MAX_VALUE));
            read("broker.properties").forEach((name, value) -> {
                if (name.startsWith(BROKER_SETTING)) {
                    command.add("--set=" + name.substring(BROKER_SETTING.length()) + "=" + value);
                }
            });
            spawn(BROKER, command);
            await("the broker", () -> {
                new Socket(InetAddress.getLoopbackAddress(), brokerPort).close();
                return createsTopics();
            });
        }
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
            List<NewTopic> topics = Stream.concat(Stream.of("readings", "usage", "notices", "rejects"), hasAccounts() ? Stream.of("charges", "accounts", "hours") : Stream.empty())
                    .map(name -> new NewTopic(name, Optional.of(spec.partitions()), Optional.empty()))
                    .toList();
            admin.createTopics(topics).all().get();
        } catch (ExecutionException e) {
            throw new BenchException("cannot create the job's topics at " + bootstrap() + ": " + e.getCause(), e);
        }
    }

    /** A broker that has just begun to listen may not offer that yet, and a client remembers what it was first offered. */
    private boolean createsTopics() throws IOException, InterruptedException {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap()))) {
            admin.createTopics(
                            List.of(new NewTopic("probe", Optional.empty(), Optional.empty())),
                            new CreateTopicsOptions().validateOnly(true))
                    .all()
                    .get();
            return true;
        } catch (ExecutionException e) {
            throw new IOException(e);
        }
    }

    /** Its heap is that of a Tidewater worker, and its CPU time is the peer's cost. */
    void startWorker(String name, String mainClass, String... arguments) throws IOException {
        List<String> options =
                new ArrayList<>(List.of("-Xmx" + spec.workerHeap().orElse("2g")));
        options.addAll(spec.workerJvmOptions());
        workers.add(java(name, options, mainClass, arguments).toHandle());
    }

    /** Like Tidewater's controller, it is not counted as a worker. */
    void startController(String name, String mainClass, String... arguments) throws IOException {
        java(name, List.of("-Xmx1g"), mainClass, arguments);
    }

    /** Asks it to exit, with SIGTERM. */
    void release(String name) {
        dismissed.add(name);
        process(name).destroy();
    }

    void fail(String name, Engine.Failure failure) throws InterruptedException {
        dismissed.add(name);
        Processes.fail(process(name).toHandle(), failure);
        Processes.deleteTree(spec.directory().resolve(name));
    }

    boolean isAlive(String name) {
        return process(name).isAlive();
    }

    /** A peer that has lost a process by accident would be measured unfairly, so the run ends. */
    void requireHealthy() {
        processes.forEach((name, process) -> {
            if (!process.isAlive() && !dismissed.contains(name)) {
                throw new BenchException(name + " exited with code " + process.exitValue() + "; see its log");
            }
        });
    }

    void await(String what, Condition condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(START_PATIENCE);
        String lastAnswer = "not ready";
        while (Instant.now().isBefore(deadline)) {
            requireHealthy();
            try {
                if (condition.holds()) {
                    return;
                }
            } catch (IOException e) {
                lastAnswer = e.toString();
            }
            Thread.sleep(100);
        }
        throw new BenchException("waited two minutes in vain for " + what + " (" + lastAnswer + "); see the logs");
    }

    List<ProcessHandle> workers() {
        return List.copyOf(workers);
    }

    List<ProcessHandle> brokers() {
        return Stream.ofNullable(processes.get(BROKER)).map(Process::toHandle).toList();
    }

    synchronized void stop() throws InterruptedException {
        stopped = true;
        processes.values().forEach(Process::destroyForcibly);
        for (Process process : processes.values()) {
            process.waitFor();
        }
    }

    private Process java(String name, List<String> options, String mainClass, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_OPTIONS);
        command.addAll(options);
        // Flink keeps its local state there, and both peers unpack their native libraries there.
        command.add("-Djava.io.tmpdir=" + directory(name));
        command.addAll(List.of("-cp", classpath(), mainClass));
        command.addAll(List.of(arguments));
        return spawn(name, command);
    }

    private synchronized Process spawn(String name, List<String> command) throws IOException {
        if (stopped) {
            throw new BenchException("the run was stopped before " + name + " could start");
        }
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory("logs").resolve(name + ".log").toFile())
                .start();
        processes.put(name, process);
        return process;
    }

    private String classpath() throws IOException {
        Path target = spec.launcher().resolveSibling("bench/peers/" + module + "/target");
        return target.resolve("classes") + File.pathSeparator + Files.readString(target.resolve("classpath.txt"));
    }

    private Map<String, String> read(String... resources) throws IOException {
        Properties properties = new Properties();
        for (String resource : resources) {
            try (InputStream in = Testbed.class.getResourceAsStream("/" + resource)) {
                properties.load(in);
            }
        }
        properties.load(new StringReader(String.join("\n", spec.settings())));
        Map<String, String> settings = new TreeMap<>();
        properties.stringPropertyNames().forEach(name -> settings.put(name, properties.getProperty(name)));
        return settings;
    }

    private Process process(String name) {
        return Objects.requireNonNull(processes.get(name), name);
    }
}
