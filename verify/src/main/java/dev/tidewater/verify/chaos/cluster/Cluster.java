package dev.tidewater.verify.chaos.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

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
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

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

    /**
     * Kafka's cleaner and retention come by at once. As with Kafka's defaults, a slow follower stays in sync, and a deposed
     * broker goes on answering.
     */
    private static final List<String> SETTINGS_FOR_OPERATIONS = List.of(
            "--set=principal.builder.class=org.apache.kafka.common.security.authenticator.DefaultKafkaPrincipalBuilder",
            "--set=log.cleaner.backoff.ms=500",
            "--set=log.retention.check.interval.ms=1000",
            "--set=producer.id.expiration.check.interval.ms=1000",
            "--set=replica.socket.timeout.ms=10000",
            "--set=replica.lag.time.max.ms=10000");

    /**
     * What to run.
     *
     * @param job the options that name it
     * @param settings {@code name=value}, each overriding one of the small settings above
     * @param kafka the brokers' version
     * @param operations whether there will be any {@link Operation}
     */
    public record Shape(
            List<String> job,
            int controllers,
            int workers,
            int partitions,
            List<String> settings,
            boolean tls,
            String kafka,
            boolean operations) {}

    /** What a command printed, and its exit code. */
    public record Reply(int code, String text) {}

    private record Place(String name, Endpoint endpoint, Endpoint second) {}

    final Optional<Sandbox> sandbox;
    final StoreServer store;
    final List<Node> brokers = new ArrayList<>();
    final List<Node> controllers = new ArrayList<>();
    final List<Node> workers = new ArrayList<>();

    private final Launcher launcher;
    private final Path directory;
    private final Shape shape;
    private final Recorder recorder;
    private final List<Endpoint> quorum = new ArrayList<>();
    private final List<String> urls = new ArrayList<>();
    private final Set<String> hosts = new TreeSet<>();
    private final Optional<Secrets> secrets;
    private final Routine supervisor;

    /** A worker that has the wrong store. Nothing restarts it. */
    private Optional<Node> stranger = Optional.empty();

    /** @param preparation is done to Kafka before the job's nodes start */
    public Cluster(Path script, Path directory, Shape shape, Optional<Consumer<Kafka>> preparation, Recorder recorder)
            throws IOException {
        this.directory = directory;
        this.shape = shape;
        this.recorder = recorder;
        sandbox = Sandbox.isInside() ? Optional.of(new Sandbox()) : Optional.empty();
        launcher = new Launcher(script, directory, shape.kafka(), sandbox, recorder);
        store = new StoreServer(directory.resolve("store"), sandbox.isPresent() ? Sandbox.STORE_HOST : "127.0.0.1");
        secrets = shape.tls() ? Optional.of(new Secrets(directory.resolve("secrets"))) : Optional.empty();
        layOutBrokers();
        layOutJob();
        assign(shape.job());
        if (secrets.isPresent()) {
            secrets.get().issue(script, hosts, kafka());
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
        for (Node broker : brokers) {
            broker.start();
        }
        preparation.ifPresent(step -> step.accept(kafka()));
        startJob();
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

    /** Kills the job's nodes, and leaves their disks. */
    public void killJob() throws IOException {
        killTogether(jobNodes());
    }

    /** Kills the job's nodes, and empties their disks. */
    public void stopJob() throws IOException {
        killJob();
        for (Node worker : workers) {
            Shell.run("find \"$1\" -mindepth 1 -delete; rm -rf \"$1.older\"", worker.directory());
        }
    }

    public void startJob(List<String> job) throws IOException {
        assign(job);
        startJob();
    }

    public void startJob() throws IOException {
        for (Node node : jobNodes()) {
            node.start();
        }
    }

    /** Runs one of the operator's commands against the job. */
    public Reply command(List<String> arguments) {
        List<String> line = new ArrayList<>(arguments);
        line.add("--url=" + String.join(",", urls));
        secrets.ifPresent(own -> line.add("--secrets=" + own.ofNodes()));
        Reply reply = launcher.run(line);
        recorder.note("command " + arguments + ": " + reply);
        return reply;
    }

    /** Starts a worker called {@code stranger1}, whose store is an empty directory, and returns what kills it. */
    public Repair startWorkerWithWrongStore() throws IOException {
        Node node = stranger.orElseThrow();
        node.start();
        return node::dismiss;
    }

    /** Kills a worker, and starts it again at once. */
    public void restartWorker(String name) {
        Node worker = workers.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow();
        try {
            worker.kill();
            worker.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public Repair killBroker(int id) throws IOException {
        Node broker = brokers.get(id - 1);
        broker.kill();
        return broker::start;
    }

    /** One broker gets no records from another. Both stay in the quorum. */
    public Repair stopFetches(int follower, int leader) throws IOException {
        List<Endpoint> source = List.of(brokers.get(leader - 1).endpoint());
        return sandbox.orElseThrow().cut(brokers.get(follower - 1), source, Sandbox.Direction.DIALLING);
    }

    /** What the controllers have logged of fences, oldest first. A term that is fenced at once shows in no status. */
    public List<String> fences() throws IOException {
        List<String> lines = new ArrayList<>();
        for (Node controller : controllers) {
            lines.addAll(Files.readAllLines(logOf(controller.name()), ISO_8859_1));
        }
        return lines.stream().filter(line -> line.contains("Fencing ")).sorted().toList();
    }

    /** The store takes connections and answers nothing. */
    public Repair freezeStore() {
        return store.relay().freeze();
    }

    /** Deletes every run from the store. The condition holds once it has again each that a worker still keeps. */
    public Supplier<Optional<String>> loseRuns() {
        List<File> lost = LiveFiles.under(store.objects().toFile())
                .filter(file ->
                        file.getName().endsWith(".run") && !file.getName().startsWith("savepoint"))
                .filter(File::delete)
                .toList();
        recorder.note("the store loses " + lost.size() + " runs");
        return () -> {
            Set<String> kept = workers.stream()
                    .flatMap(worker -> LiveFiles.under(worker.directory().toFile()))
                    .map(File::getName)
                    .collect(toSet());
            return lost.stream()
                    .filter(file -> kept.contains(file.getName()) && !file.exists())
                    .findFirst()
                    .map(file -> file.getName() + " is only on a worker's disk");
        };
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
        stranger.ifPresent(node -> node.assign(job));
    }

    /** All are frozen first, so that none does anything about the death of another. */
    static void killTogether(List<Node> victims) throws IOException {
        for (Node victim : victims) {
            victim.signal("STOP");
        }
        for (Node victim : victims) {
            victim.kill();
        }
    }

    /** Its clients and its followers still reach it. */
    Repair cutFromQuorum(Node broker) throws IOException {
        Endpoint own = quorum.get(brokers.indexOf(broker));
        List<Repair> repairs = new ArrayList<>();
        for (Node each : brokers) {
            List<Endpoint> unreachable = each.equals(broker)
                    ? quorum.stream().filter(voter -> !voter.equals(own)).toList()
                    : List.of(own);
            repairs.add(sandbox.orElseThrow().cut(each, unreachable, Sandbox.Direction.DIALLING));
        }
        return Repair.ofAll(repairs);
    }

    /** The offset after a producer's last batch, in the copy of a partition that has the least of them, or 0 if that has none. */
    public long endOfLastBatch(TopicPartition partition, long producerId) {
        return brokers.stream()
                .map(broker -> broker.directory().resolve("log").resolve(partition.toString()))
                .filter(Files::isDirectory)
                .mapToLong(copy -> Segments.endOfLastBatch(copy, producerId))
                .min()
                .orElse(0);
    }

    Path logOf(String name) {
        return launcher.logOf(name);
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
        stranger.ifPresent(Node::dismiss);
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
            if (launcher.kafka().equals("3.9")) {
                arguments.add("--trust-empty-disk");
            }
            secrets.ifPresent(own -> arguments.addAll(own.brokerArguments(place.endpoint(), place.second())));
            if (shape.operations()) {
                arguments.addAll(SETTINGS_FOR_OPERATIONS);
            }
            brokers.add(launcher.node(place.name(), place.endpoint(), arguments));
            quorum.add(place.second());
        }
    }

    private void layOutJob() throws IOException {
        List<Place> controllerPlaces = places("control", shape.controllers());
        List<String> shared = new ArrayList<>(List.of(
                "--bootstrap=" + kafka().bootstrap(),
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
        if (shape.operations()) {
            Place place = places("stranger", 1).getFirst();
            Path elsewhere = Files.createDirectories(directory.resolve("wrong-store"));
            List<String> own = List.of(
                    "worker",
                    "--id=" + place.name(),
                    "--dir=" + directory.resolve(place.name()),
                    "--store=" + elsewhere);
            stranger = Optional.of(node(place, own, shared));
        }
    }

    private Node jobNode(Place place, List<String> own, List<String> shared) throws IOException {
        urls.add((secrets.isPresent() ? "https://" : "http://") + place.second());
        return node(
                place,
                Stream.concat(own.stream(), Stream.of("--store=" + store.location()))
                        .toList(),
                shared);
    }

    private Node node(Place place, List<String> own, List<String> shared) throws IOException {
        List<String> addresses = List.of("--listen=" + place.endpoint(), "--http=" + place.second());
        return launcher.node(
                place.name(),
                place.endpoint(),
                Stream.of(own, addresses, shared).flatMap(Collection::stream).toList());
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
