package dev.tidewater.adapters.kafka;

import static org.awaitility.Awaitility.await;

import dev.tidewater.adapters.transport.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;

/** A Kafka node in a process of its own. */
final class BrokerProcess implements AutoCloseable {
    /** Makes a broker go on answering when it has lost the quorum, as one that Tidewater did not start does. */
    static final String WITHOUT_LEASE =
            "principal.builder.class=org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder";

    private final Path directory;
    private final int port;
    private final List<String> arguments;
    private Process process;

    private BrokerProcess(Path directory, int port, List<String> arguments) {
        this.directory = directory;
        this.port = port;
        this.arguments = arguments;
    }

    /** Starts a cluster whose nodes are numbered from 1, and waits until all serve. In a setting, {id} stands for that number. */
    static List<BrokerProcess> startCluster(Path directory, int size, String... settings) throws IOException {
        List<Integer> ports = freePorts(2 * size);
        String voters = IntStream.range(0, size)
                .mapToObj(index -> (index + 1) + "@127.0.0.1:" + ports.get(size + index))
                .collect(Collectors.joining(","));
        List<BrokerProcess> brokers = new ArrayList<>();
        for (int index = 0; index < size; index++) {
            List<String> arguments = new ArrayList<>(List.of(
                    "--id=" + (index + 1), "--controller-port=" + ports.get(size + index), "--voters=" + voters));
            for (String setting : settings) {
                arguments.add("--set=" + setting.replace("{id}", Integer.toString(index + 1)));
            }
            brokers.add(new BrokerProcess(directory.resolve("broker-" + index), ports.get(index), arguments));
        }
        return startAll(brokers);
    }

    /** Starts a cluster whose only controller is node 1, which all reach through a proxy. */
    static List<BrokerProcess> startWithControllerBehind(
            Path directory, int size, int proxyPort, int controllerPort, String... settings) throws IOException {
        List<BrokerProcess> brokers = new ArrayList<>();
        for (int port : freePorts(size)) {
            List<String> arguments = new ArrayList<>(List.of(
                    "--id=" + (brokers.size() + 1),
                    "--controller-port=" + controllerPort,
                    "--voters=1@127.0.0.1:" + proxyPort));
            Stream.of(settings).forEach(setting -> arguments.add("--set=" + setting));
            if (brokers.isEmpty()) {
                arguments.add("--set=advertised.listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d"
                        .formatted(port, proxyPort));
            }
            brokers.add(new BrokerProcess(directory.resolve("broker-" + brokers.size()), port, arguments));
        }
        return startAll(brokers);
    }

    private static List<BrokerProcess> startAll(List<BrokerProcess> brokers) throws IOException {
        try {
            for (BrokerProcess broker : brokers) {
                broker.launch(isKafka39() ? new String[] {"--trust-empty-disk"} : new String[0]);
            }
            brokers.forEach(BrokerProcess::awaitServing);
            return brokers;
        } catch (IOException | RuntimeException e) {
            brokers.forEach(BrokerProcess::close);
            throw e;
        }
    }

    /** Starts a lone node on ports that the caller chose, and waits until it serves. */
    static BrokerProcess startAlone(Path directory, int port, int controllerPort, String... settings)
            throws IOException {
        List<String> arguments = new ArrayList<>(List.of("--controller-port=" + controllerPort));
        Stream.of(settings).forEach(setting -> arguments.add("--set=" + setting));
        BrokerProcess broker = new BrokerProcess(directory, port, arguments);
        try {
            broker.restart();
            return broker;
        } catch (IOException | RuntimeException e) {
            broker.close();
            throw e;
        }
    }

    /** Chosen by {@code TIDEWATER_KAFKA=3.9}, or by the system property {@code tidewater.kafka} in one test's JVM. */
    static boolean isKafka39() {
        return "3.9".equals(System.getProperty("tidewater.kafka", System.getenv("TIDEWATER_KAFKA")));
    }

    static List<Integer> freePorts(int count) {
        return Stream.generate(FreePorts::reserve).limit(count).toList();
    }

    String address() {
        return "127.0.0.1:" + port;
    }

    void kill() {
        process.destroyForcibly().onExit().join();
    }

    void stop() {
        process.destroy();
        process.onExit().join();
    }

    void loseDisk() throws IOException {
        Utils.delete(directory.toFile());
    }

    Path file(String name) {
        return directory.resolve(name);
    }

    /** As a snapshot would, this copies the disk as it is at one moment. */
    void copyDiskTo(Path copy) throws IOException {
        signal("STOP");
        run("cp", "-a", directory.toString(), copy.toString());
        signal("CONT");
    }

    void restoreDisk(Path copy) throws IOException {
        loseDisk();
        Files.move(copy, directory);
    }

    boolean hasPrinted(String text) throws IOException {
        return Files.readString(output()).contains(text);
    }

    void restart() throws IOException {
        launch();
        awaitServing();
    }

    void signal(String name) throws IOException {
        run("bash", "-c", "kill -" + name + " " + process.pid());
    }

    private static void run(String... command) throws IOException {
        new ProcessBuilder(command).start().onExit().join();
    }

    @Override
    public void close() {
        if (process != null) {
            kill();
        }
    }

    void launch(String... options) throws IOException {
        Path target = Path.of(System.getProperty("tidewater.home"), "broker", "target");
        Path libraries = isKafka39() ? target.resolveSibling("kafka-3.9/target") : target;
        String classpath = target.resolve("classes")
                + File.pathSeparator
                + Files.readString(libraries.resolve("classpath.txt")).strip();
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(java, "-Xmx768m", "-XX:TieredStopAtLevel=1", "-cp", classpath));
        command.addAll(List.of("dev.tidewater.broker.Broker", "--dir=" + directory, "--port=" + port));
        command.addAll(arguments);
        command.addAll(List.of(options));
        Files.createDirectories(directory);
        process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output().toFile())
                .start();
    }

    void awaitServing() {
        await().atMost(Duration.ofSeconds(90)).until(this::isServing);
    }

    boolean isServing() throws IOException {
        String printed = Files.readString(output());
        if (!process.isAlive()) {
            throw new IllegalStateException("The broker exited:\n" + printed);
        }
        return printed.contains("Kafka is listening");
    }

    private Path output() {
        return directory.resolve("output.log");
    }
}
