package dev.tidewater.verify.chaos.cluster;

import static java.util.stream.Collectors.joining;

import dev.tidewater.adapters.transport.FreePorts;
import dev.tidewater.verify.chaos.clients.Credentials;
import dev.tidewater.verify.chaos.clients.Kafka;
import dev.tidewater.verify.chaos.clients.Routine;
import dev.tidewater.verify.chaos.record.Recorder;
import dev.tidewater.verify.chaos.record.Resource;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three brokers, an S3 server, controllers and workers, all started as an operator would start them. */
public final class Cluster implements AutoCloseable {
    /** So small that eviction, snapshots, merges and collection never stop, and a move takes many steps. */
    private static final List<String> SETTINGS = List.of(
            "cache-bytes=1MiB",
            "commit-bytes=128KiB",
            "snapshot-journal-bytes=256KiB",
            "snapshot-age=2s",
            "block-bytes=1024",
            "transfer-chunk-bytes=8KiB",
            "move-deadline=10s",
            "collection-interval=1s");

    private static final int BROKERS = 3;

    /** Processes are restarted all the time and share few cores, so they start fast and stay small. */
    private static final String JVM =
            "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -ea:dev.tidewater...";

    /**
     * What to run.
     *
     * @param job the options that name it
     * @param settings {@code name=value}, each overriding one of the small settings above
     * @param kafka the brokers' version
     */
    public record Shape(
            List<String> job,
            int controllers,
            int workers,
            int partitions,
            List<String> settings,
            boolean tls,
            String kafka) {}

    private record Place(String name, Endpoint endpoint, Endpoint second) {}

    final Optional<Sandbox> sandbox;
    final StoreServer store;
    final List<Node> brokers = new ArrayList<>();
    final List<Node> controllers = new ArrayList<>();
    final List<Node> workers = new ArrayList<>();

    private final Path launcher;
    private final Path directory;
    private final Shape shape;
    private final Recorder recorder;
    private final List<String> urls = new ArrayList<>();
    private final Set<String> hosts = new TreeSet<>();
    private final Optional<Secrets> secrets;
    private final Routine supervisor;

    public Cluster(Path launcher, Path directory, Shape shape, Recorder recorder) throws IOException {
        this.launcher = launcher;
        this.directory = directory;
        this.shape = shape;
        this.recorder = recorder;
        sandbox = Sandbox.isInside() ? Optional.of(new Sandbox()) : Optional.empty();
        store = new StoreServer(directory.resolve("store"), sandbox.isPresent() ? Sandbox.STORE_HOST : "127.0.0.1");
        secrets = shape.tls() ? Optional.of(new Secrets(directory.resolve("secrets"))) : Optional.empty();
        layOutBrokers();
        layOutJob();
        assign(shape.job());
        if (secrets.isPresent()) {
            secrets.get().issue(launcher, hosts, kafka());
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
        for (Node node : nodes()) {
            node.start();
        }
        supervisor = new Routine("supervisor", () -> {
            Routine.sleep(200);
            for (Node node : nodes()) {
                node.supervise();
            }
        });
    }

    public Kafka kafka() {
        String bootstrap =
                brokers.stream().map(broker -> broker.endpoint().toString()).collect(joining(","));
        return new Kafka(bootstrap, secrets.map(Secrets::first));
    }

    public Optional<Secrets> secrets() {
        return secrets;
    }

    /** What callers begin with. */
    public Optional<Credentials> credentials() throws IOException {
        return secrets.isEmpty() ? Optional.empty() : Optional.of(secrets.get().old());
    }

    public List<String> urls() {
        return urls;
    }

    public Map<Resource, Long> resourceUse() {
        // Savepoints are the user's to delete.
        List<File> stored = LiveFiles.under(store.objects().toFile())
                .filter(file -> !file.getName().startsWith("savepoint"))
                .toList();
        List<File> local = workers.stream()
                .flatMap(worker -> LiveFiles.under(worker.directory().toFile()))
                .toList();
        long memory = Stream.concat(workers.stream(), controllers.stream())
                .mapToLong(Node::residentBytes)
                .reduce(0, Math::max);
        return Map.of(
                Resource.STORE_FILES,
                (long) stored.size(),
                Resource.STORE_BYTES,
                stored.stream().mapToLong(File::length).sum(),
                Resource.DISK_FILES,
                (long) local.size(),
                Resource.DISK_BYTES,
                local.stream().mapToLong(File::length).sum(),
                Resource.MEMORY_BYTES,
                memory);
    }

    /** Kills the job's nodes, and empties their disks. */
    public void stopJob() throws IOException {
        for (Node node : jobNodes()) {
            node.kill();
        }
        for (Node worker : workers) {
            Shell.run("find \"$1\" -mindepth 1 -delete; rm -rf \"$1.older\"", worker.directory());
        }
    }

    public void startJob(List<String> job) throws IOException {
        assign(job);
        startJob();
    }

    void startJob() throws IOException {
        for (Node node : jobNodes()) {
            node.start();
        }
    }

    @Override
    public void close() throws IOException {
        try (store) {
            supervisor.close();
            killAll();
            if (sandbox.isPresent()) {
                for (Node worker : workers) {
                    sandbox.get().unmountDisk(worker.directory());
                }
            }
        }
    }

    /** Says which job the nodes run from their next start on. */
    void assign(List<String> job) {
        jobNodes().forEach(node -> node.assign(job));
    }

    Path logOf(String name) {
        return directory.resolve("logs").resolve(name + ".log");
    }

    List<Node> jobNodes() {
        return Stream.concat(workers.stream(), controllers.stream()).toList();
    }

    List<Node> nodes() {
        return Stream.of(brokers, controllers, workers)
                .flatMap(Collection::stream)
                .toList();
    }

    private void killAll() {
        try {
            for (Node node : nodes().reversed()) {
                node.retire();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void layOutBrokers() throws IOException {
        List<Place> places = places("broker", BROKERS);
        String voters = IntStream.range(0, BROKERS)
                .mapToObj(i -> (i + 1) + "@" + places.get(i).second())
                .collect(joining(","));
        for (Place place : places) {
            List<String> arguments = new ArrayList<>(List.of(
                    "broker",
                    "--dir=" + directory.resolve(place.name()),
                    "--host=" + place.endpoint().host(),
                    "--port=" + place.endpoint().port(),
                    "--controller-port=" + place.second().port(),
                    "--id=" + (brokers.size() + 1),
                    "--voters=" + voters));
            secrets.ifPresent(own -> arguments.addAll(own.brokerArguments(place.endpoint(), place.second())));
            brokers.add(node(place, arguments));
        }
    }

    private void layOutJob() throws IOException {
        List<Place> controllerPlaces = places("control", shape.controllers());
        List<String> shared = new ArrayList<>(List.of(
                "--bootstrap=" + kafka().bootstrap(),
                "--store=" + store.location(),
                "--controllers="
                        + controllerPlaces.stream()
                                .map(place -> place.endpoint().toString())
                                .collect(joining(","))));
        shared.addAll(secrets.map(Secrets::nodeArguments).orElse(List.of("--insecure")));
        Stream.concat(SETTINGS.stream(), shape.settings().stream()).forEach(setting -> shared.add("--set=" + setting));
        for (Place place : controllerPlaces) {
            controllers.add(jobNode(place, List.of("controller", "--partitions=" + shape.partitions()), shared));
        }
        for (Place place : places("worker", shape.workers())) {
            Path disk = Files.createDirectories(directory.resolve(place.name()));
            if (sandbox.isPresent()) {
                sandbox.get().mountDisk(disk);
            }
            workers.add(jobNode(place, List.of("worker", "--id=" + place.name(), "--dir=" + disk), shared));
        }
    }

    private Node jobNode(Place place, List<String> own, List<String> shared) throws IOException {
        urls.add((secrets.isPresent() ? "https://" : "http://") + place.second());
        List<String> addresses = List.of("--listen=" + place.endpoint(), "--http=" + place.second());
        return node(
                place,
                Stream.of(own, addresses, shared).flatMap(Collection::stream).toList());
    }

    private Node node(Place place, List<String> arguments) throws IOException {
        List<String> line = new ArrayList<>();
        sandbox.ifPresent(box -> line.addAll(box.prefixToRunOn(place.name())));
        line.add(launcher.toString());
        line.addAll(arguments);
        Path log = logOf(place.name());
        Files.createDirectories(log.getParent());
        ProcessBuilder launch = new ProcessBuilder(line)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
        Map<String, String> environment = launch.environment();
        environment.putIfAbsent("TIDEWATER_BROKER_OPTS", JVM + " -Xms256m -Xmx512m");
        environment.putIfAbsent("TIDEWATER_CONTROLLER_OPTS", JVM + " -Xms64m -Xmx192m");
        environment.putIfAbsent("TIDEWATER_WORKER_OPTS", JVM + " -Xms128m -Xmx384m");
        environment.put("TIDEWATER_KAFKA", shape.kafka());
        environment.put("AWS_ACCESS_KEY_ID", StoreServer.KEY);
        environment.put("AWS_SECRET_ACCESS_KEY", StoreServer.KEY);
        return new Node(place.name(), place.endpoint(), directory.resolve(place.name()), launch, recorder);
    }

    private List<Place> places(String kind, int count) throws IOException {
        List<Place> places = new ArrayList<>();
        for (int number = 1; number <= count; number++) {
            String name = kind + number;
            String host = sandbox.isPresent() ? sandbox.get().addHost(name) : "127.0.0.1";
            hosts.add(host);
            places.add(
                    new Place(name, new Endpoint(host, FreePorts.reserve()), new Endpoint(host, FreePorts.reserve())));
        }
        return places;
    }
}
