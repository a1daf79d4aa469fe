package dev.tidewater.broker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.common.utils.Time;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * One Kafka node, both broker and KRaft controller, in this process. Prints one line once it serves clients.
 *
 * <p>With several voters, a node whose disk is empty, or may be old, catches up before it votes or leads: see {@link CarefulStart}. So a new
 * cluster starts only once all its voters have been started, and so does one whose machines have all been rebooted.
 */
@Command(name = "tidewater broker", description = "Runs one Kafka node, alone or as one of a few.", sortOptions = false)
public final class Broker implements Callable<Integer> {
    /** The default is fixed, so that nodes formatted apart from each other form one cluster. */
    @Option(names = "--cluster-id", description = "Kafka's cluster id, if the directory is new.")
    private String clusterId = "dGlkZXdhdGVyLWxvY2FsIQ";

    @Option(names = "--dir", required = true, description = "Holds the data. Start on it again to go on.")
    private Path directory;

    @Option(names = "--port", required = true, description = "Where clients connect.")
    private int port;

    @Option(names = "--controller-port", required = true, description = "Where Kafka's own quorum meets.")
    private int controllerPort;

    @Option(names = "--host", description = "The address to listen on and advertise. Default: ${DEFAULT-VALUE}.")
    private String host = "127.0.0.1";

    @Option(names = "--id", description = "This node's number among the voters. Default: ${DEFAULT-VALUE}.")
    private int id = 1;

    @Option(
            names = "--voters",
            split = ",",
            paramLabel = "ID@HOST:PORT",
            description = "The controller ports of the quorum. A node that is not among them is only a broker.")
    private List<String> voters = new ArrayList<>();

    // Lets the brokers start without one that they would wait for. Off by default, since that one may have the only
    // copy of acknowledged records. Turn it on for one start, when a broker is gone for good. No gain was measured.
    // See journal/bugs/bug-B1-emptied-last-leader.md and journal/bugs/bug-D4-give-up-left-in-a-script.md.
    @Option(
            names = "--give-up",
            split = ",",
            paramLabel = "ID",
            description = "Does not wait for this broker, which is gone for good. What only it had is lost."
                    + " Give it to all the others, for one start.")
    private Set<Integer> givenUp = new TreeSet<>();

    // Keeps a stranger from copying logs while a broker is down. Off by default, since it needs a file that every
    // broker has. Turn it on whenever several brokers use TLS, SASL or an authorizer; they refuse to start without
    // it. No gain was measured. See journal/bugs/bug-Z1-stranger-copies-a-log.md.
    @Option(
            names = "--peer-secret",
            paramLabel = "FILE",
            description = "A secret that all the brokers have, and with which they copy logs from each other."
                    + " Several voters need it if their clients must authenticate.")
    private Optional<Path> peerSecret = Optional.empty();

    // Lets a Kafka 3.9 voter start with no data. Off by default, since such a broker can be elected and make the
    // others erase their records. Turn it on for a new cluster's first start, or while the others serve every
    // partition. No gain was measured. See journal/bugs/bug-K51-kafka-3-9-and-lost-disks.md.
    @Option(
            names = "--trust-empty-disk",
            description = "On Kafka 3.9, starts on an empty disk although there are several voters. Only for a new"
                    + " cluster, or while the others serve every partition without this broker.")
    private boolean trustsEmptyDisk;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a Kafka broker setting.")
    private Map<String, String> overrides = new LinkedHashMap<>();

    @Option(names = "--help", usageHelp = true, description = "Shows this text.")
    boolean help;

    private Broker() {}

    public static void main(String[] args) {
        System.exit(new CommandLine(new Broker())
                .setExecutionExceptionHandler((failure, command, parsed) -> {
                    command.getErr().println("The broker stopped: " + rootCause(failure));
                    return 1;
                })
                .execute(args));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        BrokerSettings node = new BrokerSettings(
                directory,
                id,
                host,
                port,
                controllerPort,
                voters.stream().map(Voter::parse).toList());
        CommaPaths.check(node.disk().logs(), Optional.ofNullable(overrides.get("log.dirs")));
        if (!givenUp.isEmpty() && (!node.hasDynamicQuorum() || givenUp.contains(id))) {
            throw new IllegalArgumentException(
                    "--give-up is for a cluster of several voters on Kafka 4, and names another broker");
        }
        if (voters.size() > 1 && !node.hasDynamicQuorum() && node.disk().isEmpty() && !trustsEmptyDisk) {
            throw new IllegalArgumentException(
                    "this disk is empty, and on Kafka 3.9 nothing keeps it from making the other brokers erase their"
                            + " records. If the cluster is new, or the others serve every partition without this"
                            + " broker, give --trust-empty-disk for this start. Otherwise see docs/brokers.md");
        }
        Properties settings = node.toProperties();
        settings.putAll(overrides);
        if (node.hasDynamicQuorum() && peerSecret.isEmpty() && PeerSecret.isNeededFor(settings)) {
            throw new IllegalArgumentException(
                    "these brokers guard their records, and would copy them to any stranger who"
                            + " poses as one of them. Give them all --peer-secret FILE, with the same random text in it");
        }
        if (!Files.isDirectory(directory)) {
            // The journal holds a job's state, which is not for the machine's other users.
            Files.setPosixFilePermissions(
                    Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
        }
        // Kafka locks its logs too, but only after they have been checked, and perhaps replaced.
        try (FileChannel lock = FileChannel.open(directory.resolve("broker.lock"), CREATE, WRITE)) {
            if (lock.tryLock() == null) {
                throw new IOException("another broker is using " + directory);
            }
            KafkaRaftServer server =
                    voters.isEmpty() ? startAlone(node, new Launch(settings)) : startAmongOthers(node, settings);
            System.out.println("Kafka is listening on " + host + ":" + port);
            server.awaitShutdown();
        }
        return 0;
    }

    /** A node that is the whole quorum needs no lease, but may succeed a broker that has no vote. */
    private KafkaRaftServer startAmongOthers(BrokerSettings node, Properties settings)
            throws IOException, InterruptedException {
        PeerSecret secret = peerSecret.isPresent() ? PeerSecret.readFrom(peerSecret.get()) : PeerSecret.NONE;
        Pledger pledger = new Pledger(id, Pledges.TERM);
        Pledges pledges = new Pledges(id, Pledges.TERM, System::nanoTime);
        if (!node.mayBeDeposed()) {
            KafkaRaftServer server = start(node, secret, new KafkaNode(pledger), new Launch(settings));
            PledgePort.open(node, secret, pledger, pledges, () -> false);
            return server;
        }
        Duration term = leaseTerm(settings);
        // The quorum's own listeners are always open, since it is through them that the lease comes back.
        Set<String> ofQuorum = Stream.of(
                        settings.getProperty("controller.listener.names", "").split(",", -1))
                .map(name -> name.strip().toUpperCase(Locale.ROOT))
                .collect(Collectors.toSet());
        LeaseGate.openOnly(ofQuorum::contains);
        KafkaRaftServer server = start(node, secret, new KafkaNode(pledger), new Launch(settings));
        Lease lease = KafkaNode.startLease(server, term, pledges);
        PledgePort.open(node, secret, pledger, pledges, lease::isRunningOut);
        BooleanSupplier mayServe = () -> lease.isHeld() || pledges.areHeld();
        LeaseGate.openOnly(listener -> mayServe.getAsBoolean() || ofQuorum.contains(listener));
        while (!mayServe.getAsBoolean()) {
            Waiting.pause();
        }
        return server;
    }

    private static Duration leaseTerm(Properties settings) {
        // The last heartbeat that arrived may be one interval older than the last metadata.
        Duration term =
                millis(settings, "broker.session.timeout.ms").minus(millis(settings, "broker.heartbeat.interval.ms"));
        Duration renewal = millis(settings, "metadata.max.idle.interval.ms");
        if (!renewal.isPositive() || renewal.multipliedBy(4).compareTo(term) > 0) {
            throw new IllegalArgumentException("metadata.max.idle.interval.ms must be above 0, and at most a quarter of"
                    + " broker.session.timeout.ms less broker.heartbeat.interval.ms, or this broker could not tell"
                    + " that it is in touch with the quorum");
        }
        return term;
    }

    private static Duration millis(Properties settings, String name) {
        return Duration.ofMillis(Long.parseLong(settings.getProperty(name, "").strip()));
    }

    private KafkaRaftServer start(BrokerSettings node, PeerSecret secret, KafkaNode kafka, Launch launch)
            throws IOException, InterruptedException {
        if (node.hasDynamicQuorum()) {
            return new CarefulStart(node, clusterId, givenUp, secret, kafka, launch).start();
        }
        KafkaRaftServer server = createUnchecked(node, launch);
        kafka.joinQuorum(server);
        server.startup();
        return server;
    }

    private static KafkaRaftServer startAlone(BrokerSettings node, Launch launch) throws IOException {
        KafkaRaftServer server = createUnchecked(node, launch);
        server.startup();
        return server;
    }

    private static KafkaRaftServer createUnchecked(BrokerSettings node, Launch launch) throws IOException {
        if (node.disk().isEmpty()) {
            launch.format();
        }
        return launch.createServer();
    }

    private final class Launch implements CarefulStart.Steps {
        private final Properties settings;
        private final Path file = directory.resolve("server.properties");

        Launch(Properties settings) throws IOException {
            this.settings = settings;
            try (Writer out = Files.newBufferedWriter(file)) {
                settings.store(out, "Written at every start. Change a setting with --set.");
            }
        }

        @Override
        public void format(String... options) throws IOException {
            List<String> format = new ArrayList<>(
                    List.of("format", "--ignore-formatted", "--cluster-id", clusterId, "--config", file.toString()));
            format.addAll(List.of(options));
            PrintStream silence = new PrintStream(OutputStream.nullOutputStream(), false, StandardCharsets.UTF_8);
            if (StorageTool.execute(format.toArray(String[]::new), silence) != 0) {
                throw new IOException("Kafka could not format " + directory + "; check that it is writable");
            }
        }

        @Override
        public KafkaRaftServer createServer() {
            KafkaRaftServer server = new KafkaRaftServer(KafkaConfig.fromProps(settings, false), Time.SYSTEM);
            Runtime.getRuntime().addShutdownHook(new Thread(server::shutdown, "broker-shutdown"));
            return server;
        }
    }

    private static Throwable rootCause(Throwable failure) {
        Throwable cause = failure.getCause();
        return cause == null ? failure : rootCause(cause);
    }
}
